package relay

import (
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/netip"

	"golang.org/x/sys/unix"

	"stayline/internal/ident"
	"stayline/internal/media"
)

const (
	// An address's holders take turns at these shares of its ports. The ends of a holder that died may go on
	// sending to its anchors, and its successor does not know which those were.
	shares = 4
	// pickyProbes is how many ports of its share Allocate tries before it takes any, even one that rests.
	pickyProbes = 256
)

// Allocate implements media.Relay. Ports are drawn at random, so that nobody can aim at the next one.
func (r *Relay) Allocate(ip netip.Addr) (netip.AddrPort, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.tenures[ip].held {
		return netip.AddrPort{}, fmt.Errorf("%s: %w", ip, media.ErrNotHeld)
	}
	for n, picky := range candidates(anchorsIn(r.config.Media), r.view.Addresses[ip].Epoch) {
		at := netip.AddrPortFrom(ip, uint16(firstAnchor(r.config.Media)+2*n))
		if a := r.anchors.Get(at); a != nil && (a.state != resting || picky) {
			continue
		}
		err := r.engine.Open(at)
		if errors.Is(err, unix.EADDRINUSE) {
			continue
		}
		if err != nil {
			return netip.AddrPort{}, err
		}
		a := r.reserve(at)
		a.allocated = true
		if last := r.speakers.Get(at); last != nil {
			a.mu.Lock()
			a.latch.Shun(*last)
			a.mu.Unlock()
		}
		return at, nil
	}
	return netip.AddrPort{}, media.ErrFull
}

// candidates yields the numbers of anchors: some from the epoch's share, marked as picky, and then all.
func candidates(count int, epoch ident.Epoch) iter.Seq2[int, bool] {
	return func(yield func(int, bool) bool) {
		size := count / shares
		for range min(pickyProbes, 4*size) {
			if !yield(int(epoch%shares)*size+rand.IntN(size), true) {
				return
			}
		}
		start := rand.IntN(count)
		for n := range count {
			if !yield((start+n)%count, false) {
				return
			}
		}
	}
}
