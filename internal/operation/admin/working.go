package admin

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/operation/admin/api"
)

// The view cannot say that a server works: it is fenced by the survivors, and there may be none.

// beatPatience is three of a server's heartbeats.
const beatPatience = 3 * time.Second

// beating returns the servers that have stored a heartbeat lately, which one does only while it has its lease. It takes
// one read, since every node is scraped: one for each server would grow with the square of the cluster.
func (s *peers) beating(ctx context.Context, view *cluster.View) map[ident.Incarnation]bool {
	servers, beats := slices.Collect(maps.Keys(view.Servers)), map[ident.Incarnation]bool{}
	if len(servers) == 0 {
		return beats
	}
	queries := make([]ledger.Query[ledger.Share], len(servers))
	for i, inc := range servers {
		queries[i] = &ledger.ListShare{Of: inc}
	}
	shares, err := ledger.GetAll(ctx, s.Ledger, queries)
	for i, inc := range servers {
		beats[inc] = err == nil && clock.Now().Sub(shares[i].LastAlive) < beatPatience
	}
	return beats
}

// working returns the servers that show that they work, by a heartbeat or by their own word.
func (s *peers) working(ctx context.Context, view *cluster.View) map[ident.Incarnation]bool {
	var (
		mu     sync.Mutex
		asking sync.WaitGroup
	)
	found, beats := map[ident.Incarnation]bool{}, s.beating(ctx, view)
	for inc, server := range view.Servers {
		asking.Go(func() {
			if !server.Fenced && (beats[inc] || s.saysItServes(ctx, server)) {
				mu.Lock()
				defer mu.Unlock()
				found[inc] = true
			}
		})
	}
	asking.Wait()
	return found
}

func (s *peers) saysItServes(ctx context.Context, server cluster.Server) bool {
	ctx, cancel := context.WithTimeout(ctx, serverPatience)
	defer cancel()
	self, err := api.Fetch[api.Self](ctx, s.at(server.Endpoint), api.Request{Path: "/v1/self"})
	return err == nil && self.Serving
}

// service tells a tenant as much of the cluster's state as concerns it.
func (s *statusAPI) service(ctx context.Context, _ *none) (api.Service, error) {
	ctx, cancel := s.Members.Patiently(ctx, storePatience)
	defer cancel()
	view, err := s.peers.freshView(ctx)
	if err == nil {
		_, err = ledger.Get(ctx, s.Ledger, &ledger.GetStatus{})
	}
	return api.Service{Majority: err == nil, Serving: err == nil && len(s.peers.working(ctx, view)) > 0}, nil
}
