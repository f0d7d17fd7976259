// Package nat is the filter of a NAT that depends on address and port (RFC 4787 §5).
package nat

import (
	"net/netip"
	"time"

	"stayline/internal/lab/trace"
)

// Filter guards one inside port. With no Timeout there is no NAT, and it admits everything.
// It is not copied once it is in use.
type Filter struct {
	Timeout time.Duration
	holes   []hole
	room    [1]hole // For the first of them, which is then in the same piece of memory.
}

type hole struct {
	peer  netip.AddrPort
	until trace.Time
}

// Sent opens the filter to peer for the timeout. Only outgoing packets do that (RFC 4787 §4.3).
func (f *Filter) Sent(peer netip.AddrPort, now trace.Time) {
	if f.Timeout == 0 {
		return
	}
	opened := hole{peer, now.Add(f.Timeout)}
	for i, h := range f.holes {
		if h.peer == peer || h.until < now {
			f.holes[i] = opened
			return
		}
	}
	if f.holes == nil {
		f.holes = f.room[:0]
	}
	f.holes = append(f.holes, opened)
}

// Admits says whether a packet from peer gets in.
func (f *Filter) Admits(peer netip.AddrPort, now trace.Time) bool {
	for _, h := range f.holes {
		if h.peer == peer && now <= h.until {
			return true
		}
	}
	return f.Timeout == 0
}
