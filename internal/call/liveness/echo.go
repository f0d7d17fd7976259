package liveness

import (
	"stayline/internal/call/wiretime"
	"stayline/internal/sip/txn"
)

// A proxy may refuse a probe for an end that is there or gone, and a 200 may be worthless too: see stack.go. So a response to
// OPTIONS, or to an empty INFO in its place, shows only that the way is open. It does not bring back an end that is missing or
// unresponsive. That takes its audio, or a re-INVITE. After a short outage it does, since a copy of any BYE is still to come.
// It also does for a phone that is local to its heir, once that copy would have come.

// Echo is what became of OPTIONS.
type Echo uint8

// The final responses to it.
const (
	Accepted  Echo = iota
	Unknown        // 481: the stack tells dialogs apart.
	Unreached      // The end could not be found.
	Declined       // Any other refusal, by the end or by a proxy.
)

// Probed takes the final response to OPTIONS, and reports whether a re-INVITE must decide if the end is there. One that
// is due anyway always does.
func (w *Watch) Probed(seq uint32, echo Echo, due bool, came wiretime.Time) (reinvite bool) {
	q, b := &w.probes.last, w.inquiry
	if q.seq != seq { // An earlier owner asked.
		return false
	}
	if b != nil {
		b.spoke = true
	}
	switch echoes := &w.stack[q.by]; {
	case echo == Unknown && echoes.Verdict != caughtOut:
		echoes.find(discerning)
		w.prove(w.echoTo(q.by))
	case echo == Accepted && b != nil && b.over:
		echoes.find(caughtOut)
	case echo == Accepted && !b.gone():
		raise(&echoes.At, q.at)
		if w.pulse.overdue = 0; seq == w.pulse.seq && echoes.worthless() {
			w.pulse.fail()
		}
	}
	copiesOver := w.Back().Add(byeCopies)
	spared := w.probes.spared && echo == Accepted && w.Touch() == Interrupted && !due && copiesOver.Sub(w.lost().at) < txn.Timeout
	switch there := w.audio.flowing() || q.at.Sub(w.Seen) < closeEnough || !w.Answered(); {
	case b != nil && b.over:
		b.closeTest(q.by)
	case b != nil && (echo == Unknown || echo == Unreached):
		w.Disowned(came)
	case b != nil && !q.at.Before(w.Back()):
		b.advance(clearing)
	case b != nil:
	case echo == Unknown || echo == Unreached:
		if w.Insist(); seq == w.pulse.seq { // An end that stays must not get a re-INVITE for each pulse.
			w.pulse.fail()
			raise(&w.bye.missedAt, came.Earliest())
		}
		return true
	case there || echo == Accepted && (w.Touch() == InTouch || w.Touch() == Interrupted && !w.Missing() && !due), spared && !q.at.Before(copiesOver):
		q.answered = true
		w.crossBy(q.by, q.at)
	case seq == w.pulse.seq && w.Touch() == InTouch: // It refuses OPTIONS, and so gains nothing from more.
		w.pulse.fail()
	case spared:
		w.probes.againAt, w.probes.openAt = copiesOver, q.at
	default:
		w.probes.insisting, w.probes.openAt = true, q.at
		return true
	}
	return false
}
