package latch

import (
	"net/netip"
	"time"
)

// Checked takes the source of an ICE check that had our password. It may be on any address, such as a TURN server's.
// A check can be replayed, so even one that nominates does not take the latch from a source that is talking: the end's
// next packet on the new path does that.
func (l *Latch) Checked(from netip.AddrPort, nominates bool, now time.Duration) {
	if !l.source.IsValid() || nominates && now-l.heard >= yieldTime {
		l.latch(from, l.stream)
	}
	if !l.fitsSignalling(from) {
		copy(l.aliases[1:], l.aliases[:])
		l.aliases[0] = from.Addr()
	}
}
