package address

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
)

// watchEvery is well within the shortest absence of which calls are told.
const watchEvery = 100 * time.Millisecond

// fixed serves addresses that the operator keeps on the machine. It puts none back, but knows when one was missing.
type fixed struct {
	bound
	mu      sync.Mutex
	watches map[netip.Addr]*watch // The latest of each address.
}

type watch struct {
	presence
	ctx context.Context
	end context.CancelFunc
}

func newFixed(link *Link) *fixed {
	return &fixed{bound: bound{link: link}, watches: map[netip.Addr]*watch{}}
}

func (f *fixed) Hold(ip netip.Addr, epoch ident.Epoch) error {
	if err := f.bound.Hold(ip, epoch); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if w := f.watches[ip]; w == nil || w.ctx.Err() != nil {
		w = &watch{}
		w.ctx, w.end = context.WithCancel(context.Background())
		f.watches[ip] = w
		go w.run(ip)
	}
	return nil
}

func (w *watch) run(ip netip.Addr) {
	for ; w.ctx.Err() == nil; clock.Pause(w.ctx, watchEvery) {
		began := clock.Now()
		switch local, err := lookUpLocal(ip); {
		case local:
			w.found(began, clock.Now())
		case err == nil:
			w.foundGone()
		}
	}
	w.presence.end(clock.Now())
}

func (f *fixed) Missing(ip netip.Addr) (from, to time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if w := f.watches[ip]; w != nil {
		return w.missing()
	}
	return from, to
}

func (f *fixed) Release(ip netip.Addr) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if w := f.watches[ip]; w != nil {
		w.end()
	}
}

func (f *fixed) Close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, w := range f.watches {
		w.end()
	}
}
