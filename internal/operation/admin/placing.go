package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
	"net/http"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/call/order"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/operation/admin/api"
)

const (
	// placeAgain is how long a server has to save a placed call before another is asked too. The ledger admits only one.
	placeAgain = time.Second
	placedPoll = 5 * time.Millisecond
)

func controlRoutes(r router, s *callsAPI) {
	handle(r, route{pattern: "POST /v1/calls", summary: "Ring a phone, and dial a number for it once it answers", access: tenants}, s.place)
	handle(r, route{pattern: "POST /v1/calls/{id}/transfer", summary: "Begin a blind transfer for one of a call's phones", access: tenants}, s.transfer)
}

type newCallInput struct {
	Keyed
	Body api.NewCall
}

func (s *callsAPI) place(ctx context.Context, in *newCallInput) (placed api.PlacedCall, _ error) {
	tenant, err := scope(ctx, in.Body.Tenant)
	if err = cmp.Or(err, checkDialled(in.Body.To), s.provisioning.upgrade.needsLevelTwo(ctx, "placing a call")); err != nil {
		return placed, err
	}
	dir, err := s.provisioning.latest(ctx)
	if err != nil {
		return placed, err
	}
	given := order.Order{Key: cmp.Or(in.Key, rand.Text()), Tenant: tenant, Action: order.Place, Party: in.Body.From, To: in.Body.To}
	placed.ID = given.CallID(notes.TenantOf(dir, tenant))
	if done, err := s.isPlaced(ctx, placed.ID, given); done || err != nil {
		return placed, err
	}
	if _, exists := dir.Phone(tenant, given.Party); !exists {
		return placed, refuse(http.StatusUnprocessableEntity, "`from` must be a phone, and tenant %.80q has none with the extension %.80q", tenant, given.Party)
	}
	if !call.MayBeOrdered(dir, tenant, given.To) {
		return placed, refuse(http.StatusUnprocessableEntity, "%s", order.NoWay)
	}
	for asked, wait := (time.Time{}), placedPoll; ; wait = min(2*wait, retryEvery) {
		if time.Since(asked) > placeAgain && s.askToPlace(ctx, placed.ID, given) {
			asked, wait = time.Now(), placedPoll
		}
		if !clock.Pause(ctx, wait) {
			return placed, refuse(http.StatusServiceUnavailable, "no server has confirmed the call; repeat the request with the same Idempotency-Key")
		}
		if done, err := s.isPlaced(ctx, placed.ID, given); done || err != nil {
			return placed, err
		}
	}
}

func (s *callsAPI) isPlaced(ctx context.Context, id ident.CallID, given order.Order) (bool, error) {
	key := order.PlacedPrefix + string(id)
	page, err := ledger.Notebook{Log: s.Ledger}.Find(ctx, notes.Named(key))
	refusal, used := given.FindPlaced(page.Value(key))
	if refusal != "" {
		err = refuse(http.StatusUnprocessableEntity, "%s", refusal)
	}
	return used, err
}

// askToPlace reports whether one of the servers has begun the call.
func (s *callsAPI) askToPlace(ctx context.Context, id ident.CallID, given order.Order) bool {
	ctx, cancel := context.WithTimeout(ctx, placeAgain)
	defer cancel()
	servers := slices.DeleteFunc(s.View().SortedServers(), func(server cluster.Server) bool { return !server.Sound() })
	return len(servers) > 0 && s.peers.tell(ctx, servers[mathrand.IntN(len(servers))], orderRequest(id, given)) == nil
}

type transferInput struct {
	OrderTo
	Body api.BlindTransfer
}

func (s *callsAPI) transfer(ctx context.Context, in *transferInput) (none, error) {
	if err := checkDialled(in.Body.Party, in.Body.To); err != nil {
		return none{}, err
	}
	return none{}, s.order(ctx, in.OrderTo, order.Order{Action: order.Transfer, Party: in.Body.Party, To: in.Body.To})
}

func checkDialled(numbers ...string) error {
	const most = 255
	if slices.ContainsFunc(numbers, func(number string) bool { return len(number) > most }) {
		return refuse(http.StatusUnprocessableEntity, "an extension or a number has at most %d bytes", most)
	}
	return nil
}
