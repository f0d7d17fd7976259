package admin

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/operation/admin/api"
	"stayline/internal/store"
)

type callsInput struct {
	Paging
	Tenant string `query:"tenant"`
	Node   string `query:"node" doc:"The owner."`
	All    bool   `query:"all" doc:"Answer with one page that shows one moment, so that a call which changes owner is neither missed nor repeated."`
	Search search `query:"q" doc:"Part of the id, the SIP Call-ID, the tenant or either party."`
}

type callInput struct {
	ID ident.CallID `path:"id"`
}

func callOf(view *cluster.View, owned cluster.Owned) api.Call {
	summary := owned.Summary
	return api.Call{
		ID: owned.ID, Tenant: summary.Tenant, Owner: view.Servers[owned.Owner].Name, Epoch: owned.Epoch, From: summary.From,
		To: summary.To, SIPCallID: summary.SIPCallID, StartedAt: summary.StartedAt.UTC(), Answered: summary.Answered,
	}
}

func (s *service) listCalls(ctx context.Context, in *callsInput) (api.Page[api.Call], error) {
	tenant, err := scope(ctx, in.Tenant)
	if err != nil {
		return api.Page[api.Call]{}, err
	}
	view, err := s.freshView(ctx)
	if err != nil {
		return api.Page[api.Call]{}, err
	}
	pick := func(owned cluster.Owned) (api.Call, bool) {
		call := callOf(view, owned)
		return call, !owned.Summary.Ended && (tenant == "" || call.Tenant == tenant) && (in.Node == "" || string(call.Owner) == in.Node) &&
			in.Search.in(string(call.ID), call.SIPCallID, call.Tenant, call.From, call.To)
	}
	if in.All {
		return readAll(ctx, s, cluster.OwnedPrefix, pick)
	}
	var owners []string
	for _, server := range view.SortedServers() {
		if in.Node == "" || string(server.Name) == in.Node {
			owners = append(owners, cluster.OwnedBy(server.Incarnation))
		}
	}
	return scanStore(ctx, s, owners, in.Paging, pick)
}

func noSuchCall(id ident.CallID) error {
	return refuse(http.StatusNotFound, "no live call has the id %q", id)
}

// owned finds a live call that the caller's token may see.
func (s *service) owned(ctx context.Context, id ident.CallID) (cluster.Owned, error) {
	var owner ident.Incarnation
	for {
		pages, err := s.read(ctx, store.Query{Key: cluster.HeadKey(id)}, store.Query{Key: cluster.OwnedBy(owner), Prefix: true})
		if err != nil {
			return cluster.Owned{}, err
		}
		if len(pages[0].Entries) == 0 {
			return cluster.Owned{}, noSuchCall(id)
		}
		head, err := codec.Decode[cluster.Head](pages[0].Entries[0].Value)
		if err != nil {
			return cluster.Owned{}, err
		}
		if head.Owner != owner {
			owner = head.Owner
			continue
		}
		i := slices.IndexFunc(pages[1].Entries, func(entry store.Entry) bool { return strings.HasSuffix(entry.Key, "/"+string(id)) })
		if i < 0 {
			return cluster.Owned{}, noSuchCall(id)
		}
		owned, err := codec.Decode[cluster.Owned](pages[1].Entries[i].Value)
		if err != nil {
			return owned, err
		}
		if bound := grantOf(ctx).Tenant; owned.Summary.Ended || bound != "" && bound != owned.Summary.Tenant {
			return owned, noSuchCall(id)
		}
		return owned, nil
	}
}

func (s *service) getCall(ctx context.Context, in *callInput) (api.Call, error) {
	owned, err := s.owned(ctx, in.ID)
	return callOf(s.View(), owned), err
}

// hangUp follows the call if it changes hands meanwhile.
func (s *service) hangUp(ctx context.Context, in *callInput) (none, error) {
	request := api.Request{Method: http.MethodDelete, Path: "/v1/self/calls/" + string(in.ID)}
	for {
		owned, err := s.owned(ctx, in.ID)
		if err != nil {
			return none{}, err
		}
		if owner, known := s.View().Servers[owned.Owner]; known && s.tell(ctx, owner, request) == nil {
			return none{}, nil
		}
		if !clock.Pause(ctx, retryEvery) {
			return none{}, refuse(http.StatusServiceUnavailable, "the call's owner does not answer")
		}
	}
}

func (s *service) hangUpHere(_ context.Context, in *callInput) (none, error) {
	if s.Local == nil || !s.Local.HangUp(in.ID) {
		return none{}, noSuchCall(in.ID)
	}
	return none{}, nil
}
