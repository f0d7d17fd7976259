package relay

import (
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/netip"

	"golang.org/x/sys/unix"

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
	for at := range r.candidates(ip) {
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

// FreePercent returns how many of an address's anchors could still be allocated.
func (r *Relay) FreePercent(ip netip.Addr) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	all := anchorsIn(r.config.Media)
	free := 100 * max(0, all-r.busy[ip].count()) / all
	if limited, is := r.engine.(interface{ FreePercent() int }); is {
		return min(free, limited.FreePercent())
	}
	return free
}

// candidates yields some free anchors of the address's present share, then of the opposite one, which neither the last
// holder nor the next prefers, and then all that are free or resting.
func (r *Relay) candidates(ip netip.Addr) iter.Seq[netip.AddrPort] {
	first, count := firstAnchor(r.config.Media), anchorsIn(r.config.Media)
	return func(yield func(netip.AddrPort) bool) {
		size, share := count/shares, int(r.view.Addresses[ip].Epoch%shares)
		for _, share := range [...]int{share, (share + shares/2) % shares} {
			low, taken := first+2*share*size, r.taken[ip]
			if !r.taken.anyIdle(ip, low, low+2*size) {
				continue
			}
			for range min(pickyProbes, 4*size) {
				if port := low + 2*rand.IntN(size); !taken.has(port) && !yield(netip.AddrPortFrom(ip, uint16(port))) {
					return
				}
			}
		}
		start := first + 2*rand.IntN(count)
		for _, part := range [...][2]int{{start, first + 2*count}, {first, start}} {
			for port := range r.busy.idle(ip, part[0], part[1]) {
				if !yield(netip.AddrPortFrom(ip, uint16(port))) {
					return
				}
			}
		}
	}
}
