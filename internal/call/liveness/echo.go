package liveness

import (
	"cmp"
	"time"

	"stayline/internal/call/wiretime"
	"stayline/internal/sip/txn"
)

// Some stacks accept OPTIONS for any dialog, and a proxy may refuse it for an end that is there or gone. So a response
// to OPTIONS shows only that the way is open, and a 200 is an echo rather than proof:
//
//   - It does not bring back an end that is missing or unresponsive. That takes its audio, or a re-INVITE. After a short
//     outage it does, since a copy of any BYE is still to come. It also does for a phone that is local to its heir,
//     once that copy would have come.
//   - It counts towards a bill unless the stack is caught out. If a bill rests on an echo when the dialog is over, one
//     more OPTIONS tests whether that gets a 200 too.
//   - Where probes stand in for an end's BYE, that would be too late. Its stack is then asked at once about a dialog that
//     it never had, and if it accepts that, each probe is a re-INVITE.
//
// A 200 to an empty INFO that is sent in place of OPTIONS is an echo too.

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
	switch {
	case echo == Unknown:
		w.prove(w.echo())
	case echo == Accepted && b != nil && b.over:
		w.findings |= echoesAlways
	case echo == Accepted && !b.gone():
		raise(&w.echoed, q.at)
		w.pulse.overdue = 0
	}
	copiesOver := w.Back().Add(byeCopies)
	spared := w.probes.spared && echo == Accepted && w.Touch() == Interrupted && !due && copiesOver.Sub(w.lost().at) < txn.Timeout
	switch there := w.audio.flowing() || q.at.Sub(w.Seen) < closeEnough || !w.Answered(); {
	case b != nil && b.over:
		b.over = false
	case b != nil && (echo == Unknown || echo == Unreached):
		w.Disowned(came)
	case b != nil && !q.at.Before(w.Back()):
		b.advance(clearing)
	case b != nil:
	case echo == Unknown || echo == Unreached:
		if w.Insist(); seq == w.pulse.seq {
			w.miss(came)
		}
		return true
	case there || echo == Accepted && (w.Touch() == InTouch || w.Touch() == Interrupted && !w.Missing() && !due), spared && !q.at.Before(copiesOver):
		q.answered = true
		w.cross(q.at)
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

// wantsTest reports whether the open bill waits to learn what the end's stack says about a dialog that is over.
func (w *Watch) wantsTest(now time.Time) bool {
	b := w.inquiry
	b.over = b.over && !txn.Due(b.testDue, now)
	if !b.over || w.echo().IsZero() || txn.Earliest(w.echo(), w.GoneBy).Sub(w.knownWithoutEcho()) < txn.T1 {
		b.testDue = time.Time{}
		return false
	}
	b.testDue = cmp.Or(b.testDue, now.Add(endPatience))
	return true
}

// TestsStack reports whether the probe that is due should name a dialog that the end never had. It does so once.
func (w *Watch) TestsStack() bool {
	tests := w.Rerouted && !w.audio.flowing() && !w.probes.tested && w.echo().After(w.Seen)
	w.probes.tested = w.probes.tested || tests
	return tests
}

// Tested takes the final response to that. The probe is still due.
func (w *Watch) Tested(accepted bool) {
	w.probes.last, w.probes.acceptsAny = w.probes.previous, accepted
}
