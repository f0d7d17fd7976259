package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/call/order"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/operation/admin/api"
	"stayline/internal/records"
	"stayline/internal/store/replica"
)

type callsInput struct {
	Paging
	Tenant string `query:"tenant"`
	Node   string `query:"node" doc:"The owner."`
	All    bool   `query:"all" doc:"Answer with one page that shows one moment, so that a call which changes owner is neither missed nor repeated."`
	Search search `query:"q" doc:"Part of any party. Unless it is a number, also part of the id, the SIP Call-ID or the tenant."`
}

type callInput struct {
	ID ident.CallID `path:"id"`
}

func callOf(view *cluster.View, working map[ident.Incarnation]bool, owned cluster.Owned) api.Call {
	summary := owned.Summary
	return api.Call{
		ID: owned.ID, Tenant: summary.Tenant, Owner: view.Servers[owned.Owner].Name, Epoch: owned.Epoch, From: summary.From,
		To: summary.To, SIPCallID: summary.SIPCallID, StartedAt: summary.StartedAt.UTC(), Answered: summary.Answered,
		Parties: summary.Parties, Stranded: !working[owned.Owner],
	}
}

// liveFor returns a call as a tenant sees it, or whole for "". It reports false if that has no part in it, or none since a time.
func liveFor(owned cluster.Owned, tenant string, since time.Time) (cluster.Owned, bool) {
	takesPart := true
	if tenant != "" {
		owned.Summary, takesPart = owned.Summary.For(tenant)
		owned.Summary.Others = nil
	}
	return owned, takesPart && !owned.Summary.Ended && !owned.Summary.StartedAt.Before(since)
}

// callsAPI lists, traces and ends live calls.
type callsAPI struct {
	Ledger       replica.Log
	View         func() *cluster.View
	Records      records.Reader
	peers        *peers
	provisioning *provisioningAPI
}

func (s *callsAPI) listCalls(ctx context.Context, in *callsInput) (api.Page[api.Call], error) {
	tenant, err := scope(ctx, in.Tenant)
	if err != nil {
		return api.Page[api.Call]{}, err
	}
	view, err := s.peers.freshView(ctx)
	if err != nil {
		return api.Page[api.Call]{}, err
	}
	since, err := s.provisioning.tenantSince(ctx)
	if err != nil {
		return api.Page[api.Call]{}, err
	}
	working := s.peers.working(ctx, view)
	pick := func(owned cluster.Owned) (api.Call, bool) {
		owned, live := liveFor(owned, tenant, since)
		call := callOf(view, working, owned)
		return call, live && (in.Node == "" || string(call.Owner) == in.Node) &&
			(in.Search.inSummary(owned.Summary) || in.Search.inLabels(string(call.ID)))
	}
	return s.scanCalls(ctx, in, pick)
}

// scanCalls returns a page of the calls that pick accepts.
func (s *callsAPI) scanCalls(ctx context.Context, in *callsInput, pick func(cluster.Owned) (api.Call, bool)) (api.Page[api.Call], error) {
	page := api.Page[api.Call]{Items: []api.Call{}}
	after, err := in.after()
	if err != nil {
		return page, err
	}
	query := ledger.ListCalls{After: ident.CallID(after)}
	for scanned, began := 0, time.Now(); scanned < maxScanned && time.Since(began) < pageTime; {
		if query.Limit = min(in.Limit+4*scanned, api.MaxPage); in.All {
			query = ledger.ListCalls{}
		}
		found, err := ledger.Get(ctx, s.Ledger, &query)
		if err != nil {
			return page, err
		}
		for i := range found.Calls {
			owned, err := found.Calls[i].Owned()
			if err != nil {
				return page, err
			}
			if call, wanted := pick(owned); wanted {
				page.Items = append(page.Items, call)
			}
			query.After, scanned = owned.ID, scanned+1
			if !in.All && len(page.Items) == in.Limit && (found.More || i+1 < len(found.Calls)) {
				page.Next = cursorAfter(string(query.After))
				return page, nil
			}
		}
		if !found.More {
			return page, nil
		}
	}
	page.Next = cursorAfter(string(query.After))
	return page, nil
}

func noSuchCall(id ident.CallID) error {
	return refuse(http.StatusNotFound, "no live call has the id %q", id)
}

// owned finds a live call that the caller's token may see.
func (s *callsAPI) owned(ctx context.Context, id ident.CallID) (cluster.Owned, error) {
	found, err := ledger.Get(ctx, s.Ledger, &ledger.GetCall{ID: id})
	if err != nil {
		return cluster.Owned{}, err
	}
	if len(found.Calls) == 0 {
		return cluster.Owned{}, noSuchCall(id)
	}
	since, err := s.provisioning.tenantSince(ctx)
	if err != nil {
		return cluster.Owned{}, err
	}
	owned, err := found.Calls[0].Owned()
	owned, live := liveFor(owned, grantOf(ctx).Tenant, since)
	if err == nil && !live {
		return owned, noSuchCall(id)
	}
	return owned, err
}

func (s *callsAPI) getCall(ctx context.Context, in *callInput) (api.Call, error) {
	owned, err := s.owned(ctx, in.ID)
	view := s.View()
	return callOf(view, s.peers.working(ctx, view), owned), err
}

type hangUpInput struct {
	ID ident.CallID `path:"id"`
	Keyed
}

// hasRecord reports whether a call that the caller's token may see has ended.
func (s *callsAPI) hasRecord(ctx context.Context, id ident.CallID) bool {
	since, err := s.provisioning.tenantSince(ctx)
	found, _ := s.Records.List(ctx, records.Query{ID: id, Tenant: grantOf(ctx).Tenant})
	return err == nil && len(found.Records) > 0 && !found.Records[0].StartedAt.Before(since)
}

// hangUp follows the call if it changes hands meanwhile.
func (s *callsAPI) hangUp(ctx context.Context, in *hangUpInput) (none, error) {
	key := cmp.Or(in.Key, rand.Text())
	for told := false; ; told = true {
		owned, err := s.owned(ctx, in.ID)
		if refusal, refused := errors.AsType[*api.Error](err); refused && refusal.Status == http.StatusNotFound && (told || in.Key != "" && s.hasRecord(ctx, in.ID)) {
			return none{}, nil // The call ended before its owner answered, or the answer was lost.
		} else if err != nil {
			return none{}, err
		}
		if owner, known := s.View().Servers[owned.Owner]; known {
			err := s.peers.tell(ctx, owner, s.hangUpRequest(ctx, in, key, owned))
			if err == nil || refusesOrder(err) {
				return none{}, err
			}
		}
		if !clock.Pause(ctx, retryEvery) {
			return none{}, refuse(http.StatusServiceUnavailable, "the call's owner does not answer")
		}
	}
}

// hangUpRequest is an order if the call must know the tenant or the key.
func (s *callsAPI) hangUpRequest(ctx context.Context, in *hangUpInput, key string, owned cluster.Owned) api.Request {
	switch tenant := grantOf(ctx).Tenant; {
	case s.View().Level < level.Three || tenant == "" && in.Key == "":
		return api.Request{Method: http.MethodDelete, Path: "/v1/self/calls/" + string(in.ID)}
	case tenant == "":
		return orderRequest(in.ID, order.Order{Key: key, Tenant: owned.Summary.Tenant, Action: order.End})
	default:
		return orderRequest(in.ID, order.Order{Key: key, Tenant: tenant, Action: order.HangUp})
	}
}

func (s *selfAPI) hangUpHere(ctx context.Context, in *callInput) (none, error) {
	if s.Local == nil || !s.Local.HangUp(ctx, in.ID) {
		return none{}, noSuchCall(in.ID)
	}
	return none{}, nil
}
