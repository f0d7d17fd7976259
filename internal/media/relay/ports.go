package relay

import (
	"iter"
	"math/bits"
	"net/netip"
)

// busyPorts holds, for each address, a bit for every anchor that is neither free nor resting.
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
