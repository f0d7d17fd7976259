package admin

import (
	"context"
	"sync"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/operation/admin/api"
	"stayline/internal/store"
)

// peers is the way to the other nodes.
type peers struct {
	Store store.Client
	View  func() *cluster.View
	nodes *api.Client // Reaches each, through At.
}

func (s *peers) at(endpoint ident.Endpoint) *api.Client {
	return s.nodes.At(endpoint.For(ident.Admin).String())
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
