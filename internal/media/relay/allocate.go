package relay

import (
	"cmp"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/netip"

	"stayline/internal/base/ident"
	"stayline/internal/media"
	"stayline/internal/media/latch"
)

const (
	// An address's holders take turns at these shares of its ports. The ends of a holder that died may go on
	// sending to its anchors, and its successor does not know which those were.
	shares = 4
	// pickyProbes is how many ports of one share are tried before those of the next.
	pickyProbes = 256
)

// Allocate implements media.Relay. Ports are drawn at random, so that nobody can aim at the next one.
func (r *Relay) Allocate(ip netip.Addr, call ident.CallID) (netip.AddrPort, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.tenures[ip].held {
		return netip.AddrPort{}, fmt.Errorf("%s: %w", ip, media.ErrNotHeld)
	}
	l, err := r.fillLine(ip)
	if len(l.ports) == 0 {
		return netip.AddrPort{}, cmp.Or(err, media.ErrFull)
	}
	next := l.next()
	shunned := *cmp.Or(r.speakers.Get(next.at), &latch.Speakers{})
	if s := next.stray.Load(); s != nil {
		shunned = shunned.With(s.from, s.ssrc)
	}
	a := r.reserve(next.at)
	a.allocated, a.promisedTo = true, call
	a.mu.Lock()
	defer a.mu.Unlock()
	a.latch.Shun(shunned)
	return a.at, nil
}

// lastAnchors suffice for an emergency call that tries several hosts.
const lastAnchors = 8

// FreePercent returns how many of an address's anchors could still be allocated. The last few count as none, so that any reserve has them.
func (r *Relay) FreePercent(ip netip.Addr) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	all := anchorsIn(r.config.Media)
	left := all - r.busy[ip].count()
	if left <= min(lastAnchors, all/3) {
		return 0
	}
	free := 100 * left / all
	if limited, is := r.engine.(interface{ FreePercent() int }); is {
		return min(free, limited.FreePercent())
	}
	return free
}

// shareOrder returns how far ahead of its own lie the shares that a holder uses, best first. The first two are none of the
// last holder's first two, and the last is that holder's own. A fixed address comes home two epochs after it was lost.
func shareOrder(fixed bool) [shares]int {
	if fixed {
		return [shares]int{0, 1, 3, 2}
	}
	return [shares]int{0, 2, 1, 3}
}

// candidates yields some free anchors of each share in turn, and then all that are free or resting.
func (r *Relay) candidates(ip netip.Addr) iter.Seq[netip.AddrPort] {
	first, count := firstAnchor(r.config.Media), anchorsIn(r.config.Media)
	return func(yield func(netip.AddrPort) bool) {
		size, share := count/shares, int(r.view.Addresses[ip].Epoch%shares)
		for _, ahead := range shareOrder(r.view.Addresses[ip].Fixed) {
			low, taken := first+2*((share+ahead)%shares)*size, r.taken[ip]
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
