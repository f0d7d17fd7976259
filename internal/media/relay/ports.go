package relay

import (
	"iter"
	"math/bits"
	"net/netip"
)

// busyPorts holds, for each address, a bit for every anchor that cannot be had.
type busyPorts map[netip.Addr]*evenPorts

type evenPorts [1 << 16 / 2 / 64]uint64

func (b busyPorts) set(at netip.AddrPort, busy bool) {
	if b[at.Addr()] == nil {
		b[at.Addr()] = new(evenPorts)
	}
	word, bit := &b[at.Addr()][at.Port()/2/64], uint64(1)<<(at.Port()/2%64)
	if *word &^= bit; busy {
		*word |= bit
	}
}

// has may be called on nil.
func (p *evenPorts) has(port int) bool { return p != nil && p[port/2/64]>>(port/2%64)&1 != 0 }

// count may be called on nil.
func (p *evenPorts) count() (n int) {
	if p != nil {
		for _, word := range p {
			n += bits.OnesCount64(word)
		}
	}
	return n
}

// anyIdle reports whether idle would yield a port.
func (b busyPorts) anyIdle(ip netip.Addr, first, end int) bool {
	for range b.idle(ip, first, end) {
		return true
	}
	return false
}

// idle yields the even ports from first up to end that are not busy.
func (b busyPorts) idle(ip netip.Addr, first, end int) iter.Seq[int] {
	return func(yield func(int) bool) {
		words := b[ip]
		for port := first; port < end; {
			busy := 0
			if words != nil {
				busy = bits.TrailingZeros64(^(words[port/2/64] >> (port / 2 % 64)))
			}
			if busy == 0 && !yield(port) {
				return
			}
			port += 2 * max(1, busy)
		}
	}
}
