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

const (
	// poolBits is how many leading bits an address must share with the signalling's to count as of the same NAT's pool.
	poolBits = 22
	// startTime is how soon after the call connects or resumes a stream must begin, to displace another as the end's own.
	startTime = 3 * time.Second
)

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
	named := l.source.IsValid() && !l.unnamed()
	if l.stream.continuedBy(p) {
		return !named || now-l.heard >= yieldTime
	}
	waited := now - l.vetting.waiting.note(from, p, false, now).began
	return (!named || l.mayHaveRestartedAt(from)) && (l.translated == media.FromAnyPort || l.hasSDPsPort(from) || waited >= patience)
}

func (l *Latch) inPool(from netip.AddrPort) bool {
	return l.signal.Is4() && netip.PrefixFrom(l.signal, poolBits).Contains(from.Addr())
}

// startedInPool reports whether a phone's pool has begun a stream just after the given time. A stranger has to hit that moment.
func (l *Latch) startedInPool(from netip.AddrPort, since time.Duration) bool {
	return !l.carrier && l.inPool(from) && slices.ContainsFunc(l.vetting.waiting[:], func(c challenger) bool {
		return c.from == from && c.began > since-earlyBy && c.began < since+startTime
	})
}

// mayHaveRestartedAt reports whether a phone has been silent at its named source since it resumed, and the stream may be its new one.
func (l *Latch) mayHaveRestartedAt(from netip.AddrPort) bool {
	return !l.final && l.heard < l.changed && l.startedInPool(from, l.changed)
}

// isQuietEnd reports whether a source of the end's pool has waited out its patience with a stream too slow to be steady.
func (l *Latch) isQuietEnd(from netip.AddrPort, now time.Duration) bool {
	return l.inPool(from) && slices.ContainsFunc(l.vetting.waiting[:], func(c challenger) bool {
		return c.from == from && c.stream.run > 1 && !c.stream.steady() && now-c.began >= patience
	})
}

// lacksEvidence reports whether nothing speaks for a carrier's unnamed source, and its SDP reaches it. That source is then heard,
// as a gateway's second interface must be, but is sent nothing.
func (l *Latch) lacksEvidence() bool {
	return l.carrier && l.translated == media.FromSamePort && l.unnamed() && !l.inPool(l.source) && !l.hasSDPsPort(l.source) && l.ifPlausible(l.remote).IsValid()
}
