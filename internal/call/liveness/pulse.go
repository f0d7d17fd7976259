package liveness

import (
	"time"

	"stayline/internal/media"
)

// The network can hold a connection up for any time, and a BYE that waited in it looks like one that did not. An end's audio
// tells the two apart. A silent phone on a connection gets a pulse in its place: OPTIONS every probeOften, for as long as it
// replies. A pulse decides nothing about the end, so no re-INVITE follows one that is ignored.
type pulse struct {
	allowed bool
	replies bool      // It has replied to a pulse.
	sentAt  time.Time // Of the one that has had no reply; zero if there is none.
	seq     uint32
}

// AllowPulses says whether the end is a phone on a connection.
func (w *Watch) AllowPulses(allowed bool) { w.pulse.allowed = allowed }

// pulses reports whether the next probe is a pulse. A pause in speech is too common to draw one.
func (w *Watch) pulses(sparing bool) bool {
	a := &w.audio
	silent := !a.expected && !a.flowing() || a.quiet() && a.reportedAt().Sub(a.latest.last) > media.ReportEvery
	return w.pulse.allowed && w.pulse.sentAt.IsZero() && silent && !sparing && !w.Rerouted && w.Touch() == InTouch
}

// replied takes any response. On a connection none overtakes that to an earlier request.
func (p *pulse) replied(seq uint32) {
	if p.replies = p.replies || seq == p.seq; p.replies && seq >= p.seq {
		p.sentAt = time.Time{}
	}
}

// missedAt returns when a pulse was sent whose reply is overdue, or zero.
func (p *pulse) missedAt(now time.Time) time.Time {
	if p.replies && now.Sub(p.sentAt) > tryingTime {
		return p.sentAt
	}
	return time.Time{}
}
