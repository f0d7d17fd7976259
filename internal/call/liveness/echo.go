package liveness

import (
	"cmp"
	"time"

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
func (e *End) Probed(seq uint32, echo Echo, due bool) (reinvite bool) {
	q, b := &e.probes.last, e.Bill
	if q.seq != seq { // An earlier owner asked.
		return false
	}
	if b != nil {
		b.Spoke = true
	}
	switch {
	case echo == Unknown:
		e.prove(e.Echoed)
	case echo == Accepted && b != nil && b.Over:
		e.Echoed = time.Time{}
	case echo == Accepted && !b.gone():
		e.Echoed = q.at
	}
	copiesOver := e.Back.Add(byeCopies)
	spared := e.probes.spared && echo == Accepted && e.Touch == Interrupted && !due && copiesOver.Sub(e.LostAt) < txn.Timeout
	switch there := e.Flowing || q.at.Sub(e.Seen) < closeEnough || !e.Answered(); {
	case b != nil && b.Over:
		b.Over = false
	case b != nil && (echo == Unknown || echo == Unreached):
		e.Disowned()
	case b != nil && !q.at.Before(e.Back):
		b.advance(Clearing)
	case b != nil:
	case echo == Unknown || echo == Unreached:
		e.Insist()
		return true
	case there || echo == Accepted && (e.Touch == InTouch || e.Touch == Interrupted && !e.Missing && !due), spared && !q.at.Before(copiesOver):
		q.answered = true
		e.regainTouch(q.at)
	case spared:
		e.probes.againAt, e.probes.openAt = copiesOver, q.at
	default:
		e.probes.insisting, e.probes.openAt = true, q.at
		return true
	}
	return false
}

// wantsTest reports whether the open bill waits to learn what the end's stack says about a dialog that is over.
func (e *End) wantsTest(now time.Time) bool {
	b := e.Bill
	b.Over = b.Over && !txn.Due(b.testDue, now)
	if !b.Over || e.Echoed.IsZero() || txn.Earliest(e.Echoed, b.Until).Sub(e.knownWithoutEcho()) < txn.T1 {
		b.testDue = time.Time{}
		return false
	}
	b.testDue = cmp.Or(b.testDue, now.Add(endPatience))
	return true
}

// TestsStack reports whether the probe that is due should name a dialog that the end never had. It does so once.
func (e *End) TestsStack() bool {
	tests := e.Rerouted && !e.Flowing && !e.probes.tested && e.Echoed.After(e.Seen)
	e.probes.tested = e.probes.tested || tests
	return tests
}

// Tested takes the final response to that. The probe is still due.
func (e *End) Tested(accepted bool) {
	e.probes.last, e.probes.acceptsAny = e.probes.previous, accepted
}
