package latch

import (
	"net/netip"
	"time"

	"stayline/internal/media"
	"stayline/internal/media/packet"
)

// A source is unnamed if the end's signalling does not have its IP address. A NAT with a pool of addresses or a router with
// two uplinks makes one of a phone, but anybody can be one. So it has the latch only while no named source wants it.

// patience is how long a stream that has nothing in common with the SDP waits, so that an ordinary end speaks first.
const patience = 400 * time.Millisecond

// Considers reports whether the address could be the end's.
func (l *Latch) Considers(from netip.AddrPort) bool {
	return from == l.source && from.IsValid() || from.Port() != 0 && (l.translated != media.Untranslated || l.fitsSignalling(from))
}

// Expects reports whether the address is the end's source, or one that its signalling names.
func (l *Latch) Expects(from netip.AddrPort) bool { return from == l.source || l.names(from.Addr()) }

// unnamed reports whether there is a source, and it is unnamed.
func (l *Latch) unnamed() bool { return l.source.IsValid() && !l.names(l.source.Addr()) }

func (l *Latch) hasSDPsPort(from netip.AddrPort) bool {
	return from.Port() == l.remote.Port() || from.Port() == l.remoteRTCP.Port()
}

// mayClaim reports whether a packet from an unnamed source, which has no key to show, is weighed at all.
func (l *Latch) mayClaim(from netip.AddrPort, p packet.RTP, now time.Duration) bool {
	switch {
	case l.source.IsValid() && !l.unnamed():
		return l.stream.continuedBy(p) && now-l.heard >= yieldTime
	case l.translated == media.FromAnyPort, l.hasSDPsPort(from), l.stream.continuedBy(p):
		return true
	}
	return now-l.vetting.waiting.note(from, p, false, now).began >= patience
}
