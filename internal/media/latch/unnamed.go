package latch

import (
	"net/netip"
	"slices"
	"time"

	"stayline/internal/media"
	"stayline/internal/media/packet"
)

// A source is unnamed if the end's signalling does not have its IP address. A NAT with a pool of addresses or a router with
// two uplinks makes one of a phone, but anybody can be one. So it has the latch only while no named source wants it.

// patience is how long a stream that has nothing in common with the SDP waits, so that an ordinary end speaks first.
const patience = 400 * time.Millisecond

// poolBits is how many leading bits the addresses of one NAT's pool have in common at least.
const poolBits = 16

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
		if l.stream.continuedBy(p) {
			return now-l.heard >= yieldTime
		}
		if !l.mayHaveRestartedAt(from) {
			return false
		}
	case l.translated == media.FromAnyPort, l.hasSDPsPort(from), l.stream.continuedBy(p):
		return true
	}
	return now-l.vetting.waiting.note(from, p, false, now).began >= patience
}

// nearness is how many leading bits an IPv4 address shares with the signalling's, or 0 if they cannot be of one pool.
func (l *Latch) nearness(from netip.AddrPort) int {
	for bits := 32; bits >= poolBits && l.signal.Is4(); bits-- {
		if netip.PrefixFrom(l.signal, bits).Contains(from.Addr()) {
			return bits
		}
	}
	return 0
}

// mayHaveRestartedAt reports whether a phone has been silent at its named source since it resumed, and the address may be its pool's.
func (l *Latch) mayHaveRestartedAt(from netip.AddrPort) bool {
	return !l.carrier && !l.final && l.heard < l.changed && l.nearness(from) > 0
}

// isQuietEnd reports whether a source of the end's pool has waited out its patience with a stream too slow to be steady.
func (l *Latch) isQuietEnd(from netip.AddrPort, now time.Duration) bool {
	return l.nearness(from) > 0 && slices.ContainsFunc(l.vetting.waiting[:], func(c challenger) bool {
		return c.from == from && c.stream.run > 1 && !c.stream.steady() && now-c.began >= patience
	})
}

// lacksEvidence reports whether nothing speaks for an unnamed source, and the end can be reached without it. It is then heard,
// as a gateway's second interface must be, but is sent nothing.
func (l *Latch) lacksEvidence() bool {
	reachable := l.ifPlausible(l.remote).IsValid() && (l.carrier || l.remote.Addr() == l.signal)
	return reachable && l.translated == media.FromSamePort && l.unnamed() && l.nearness(l.source) == 0 && !l.hasSDPsPort(l.source)
}
