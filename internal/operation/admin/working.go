package admin

import (
	"context"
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

// beats reports whether a server has stored a heartbeat lately, which it does only while it has its lease.
func (s *peers) beats(ctx context.Context, inc ident.Incarnation) bool {
	share, err := ledger.Get(ctx, s.Ledger, &ledger.ListShare{Of: inc})
	return err == nil && clock.Now().Sub(share.LastAlive) < beatPatience
}

// working returns the servers that show that they work, by a heartbeat or by their own word.
func (s *peers) working(ctx context.Context, view *cluster.View) map[ident.Incarnation]bool {
	var (
		mu     sync.Mutex
		asking sync.WaitGroup
	)
	found := map[ident.Incarnation]bool{}
	for inc, server := range view.Servers {
		asking.Go(func() {
			if !server.Fenced && (s.beats(ctx, inc) || s.saysItServes(ctx, server)) {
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
