package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/call/order"
	"stayline/internal/operation/admin/api"
)

// Keyed is part of the input of each operation that is carried out once.
type Keyed struct {
	Key string `header:"Idempotency-Key" maxLength:"255" doc:"Any text of your own. A request that repeats it is not carried out again."`
}

// OrderTo is part of the input of each order to a live call.
type OrderTo struct {
	ID ident.CallID `path:"id"`
	Keyed
	Tenant string `query:"tenant" doc:"For which of the call's tenants an operator acts; by default the caller's."`
}

// needsLevelTwo refuses what a cluster below that level cannot do.
func (s *upgradeAPI) needsLevelTwo(ctx context.Context, what string) error {
	return s.needs(ctx, level.Two, what)
}

func (s *upgradeAPI) needs(ctx context.Context, least level.Level, what string) error {
	return s.allows(ctx, func(l level.Level) error {
		if err := l.Require(least, what); err != nil {
			return refuse(http.StatusConflict, "%v", err)
		}
		return nil
	})
}

// order returns once a call has carried an order out and saved that. It follows the call if that changes hands meanwhile.
func (s *callsAPI) order(ctx context.Context, to OrderTo, given order.Order) error {
	tenant, err := scope(ctx, to.Tenant)
	if err = cmp.Or(err, s.provisioning.upgrade.needsLevelTwo(ctx, "an order to a call")); err != nil {
		return err
	}
	for given.Key = cmp.Or(to.Key, rand.Text()); ; {
		owned, err := s.owned(ctx, to.ID)
		if err != nil {
			return err
		}
		given.Tenant = cmp.Or(tenant, owned.Summary.Tenant)
		if owner, known := s.View().Servers[owned.Owner]; known {
			err := s.peers.tell(ctx, owner, orderRequest(to.ID, given))
			if err == nil || refusesOrder(err) {
				return err
			}
		}
		if !clock.Pause(ctx, retryEvery) {
			return refuse(http.StatusServiceUnavailable, "the call's servers have not confirmed the order; repeat it with the same Idempotency-Key")
		}
	}
}

func orderRequest(id ident.CallID, given order.Order) api.Request {
	return api.Request{Method: http.MethodPost, Path: "/v1/self/calls/" + string(id) + "/orders", Body: given}
}

func refusesOrder(err error) bool {
	status := refusalFor(err).Status
	return status == http.StatusConflict || status == http.StatusUnprocessableEntity
}

type orderInput struct {
	ID   ident.CallID `path:"id"`
	Body order.Order
}

func (s *selfAPI) orderHere(ctx context.Context, in *orderInput) (none, error) {
	if s.Local == nil {
		return none{}, noSuchCall(in.ID)
	}
	switch refusal, answered := s.Local.Order(ctx, in.ID, in.Body); {
	case !answered:
		return none{}, noSuchCall(in.ID)
	case refusal == order.KeyReused:
		return none{}, refuse(http.StatusUnprocessableEntity, "%s", refusal)
	case refusal != "":
		return none{}, refuse(http.StatusConflict, "%s", refusal)
	}
	return none{}, nil
}
