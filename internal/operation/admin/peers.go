package admin

import (
	"context"
	"sync"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/operation/admin/api"
	"stayline/internal/store"
	"stayline/internal/store/replica"
)

// peers is the way to the other nodes.
type peers struct {
	Store  store.Client
	Ledger replica.Log
	View   func() *cluster.View
	nodes  *api.Client // Reaches each, through At.
}

func (s *peers) at(endpoint ident.Endpoint) *api.Client {
	return s.nodes.At(endpoint.For(ident.Admin).String())
}

// describe asks a node what it says of itself.
func (s *peers) describe(ctx context.Context, node api.Node) (self api.Self, answers bool) {
	if node.Admin == "" {
		return self, false
	}
	ctx, cancel := context.WithTimeout(ctx, memberPatience)
	defer cancel()
	self, err := api.Fetch[api.Self](ctx, s.nodes.At(node.Admin), api.Request{Path: "/v1/self"})
	return self, err == nil
}

// tell sends a server a request, and gives up as soon as the server is fenced.
func (s *peers) tell(ctx context.Context, server cluster.Server, request api.Request) error {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watcher.Go(func() {
		for clock.Pause(ctx, retryEvery) {
			if s.View().Fenced(server.Incarnation) {
				cancel()
			}
		}
	})
	return s.at(server.Endpoint).Do(ctx, request, nil)
}

// freshView reads the view from the store, for decisions that a stale one would get wrong.
func (s *peers) freshView(ctx context.Context) (*cluster.View, error) {
	result, err := s.Store.Do(ctx, store.Txn{Reads: []store.Query{{Key: cluster.Prefix, Prefix: true}}})
	if err != nil {
		return nil, err
	}
	return new(cluster.View).With(result.Rev, result.Pages[0].Entries)
}
