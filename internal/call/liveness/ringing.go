package liveness

import (
	"slices"
	"time"

	"stayline/internal/call/path"
	"stayline/internal/call/wiretime"
	"stayline/internal/sip/txn"
)

// ringChecks is how often a callee is asked after one lapse. Some ignore copies of an INVITE.
const ringChecks = 3

// ringing is what has been done to learn whether a callee still rings after a lapse, in which its 200 may have been lost.
type ringing struct {
	askedAt time.Time
	asked   int // Since the last lapse.
	// streamedAt rises. A provisional response came on a connection then, though it may have been of any age.
	streamedAt   time.Time
	goneBy       time.Time // When it accepted a BYE or knew no dialog, though its answer never came.
	cancelHeld   bool      // Our CANCEL waits for a provisional response (RFC 3261 §9.1).
	cancelUnsent bool      // It may be waiting for the store.
	undescribed  bool      // Only its 200 had its description, so it had no reason to send audio before that.
}

// RingCheckAt returns when a ringing callee is to be sent a copy of its INVITE, or zero for never.
func (e *Evidence) RingCheckAt() time.Time {
	back, r := e.Back(), &e.ringing
	if !back.After(e.RangAt) || r.streamedAt.Sub(back) > strayTime || r.askedAt.After(back) && r.asked >= ringChecks {
		return time.Time{}
	}
	return txn.Latest(back.Add(strayTime+closeEnough), r.askedAt.Add(txn.T1))
}

// RingChecked notes that it has been.
func (e *Evidence) RingChecked(now time.Time) {
	r := &e.ringing
	if !r.askedAt.After(e.Back()) {
		r.asked = 0
	}
	r.askedAt, r.asked = now, r.asked+1
}

// flushed reports whether a 200 came too late to have waited in a connection through the outage. What did wait follows
// the response before it within a round trip. One that comes at once shows nothing: a new holder may have repeated it.
func (r *ringing) flushed(o Outage, answer *Arrival) bool {
	return answer.Stream && r.streamedAt.Sub(o.To) > strayTime && answer.At.Sub(r.streamedAt) > txn.T1
}

// MayHaveAnswered reports whether a 200 that a callee gave in a lapse may still be on its way to the call.
func (e *Evidence) MayHaveAnswered(now time.Time) bool {
	back := e.Back()
	return back.After(e.RangAt) && now.Sub(back) < min(back.Sub(e.RangAt)+txn.T1, byeCopies)
}

// Cancel is Leave for a callee that has been sent its INVITE, and is not known to have answered.
func (w *Watch) Cancel(now time.Time) {
	w.CancelledAt, w.ringing.cancelHeld, w.ringing.cancelUnsent = now, true, true
}

// CancelLeaves notes that it is being sent a CANCEL.
func (w *Watch) CancelLeaves(now time.Time) {
	if w.Cancelled() && w.ringing.cancelHeld {
		w.CancelledAt, w.ringing.cancelHeld, w.ringing.cancelUnsent = now, false, true
	}
}

// Cancelled reports whether SettleCancel has yet to decide.
func (w *Watch) Cancelled() bool { return !w.CancelledAt.IsZero() && w.ToldAt.IsZero() }

// AnsweredTooLate reports whether a callee answered after our CANCEL had left, or just before and was cleared at once. It is
// billed nothing.
func (e *Evidence) AnsweredTooLate() bool {
	start := e.start().Earliest
	return !e.CancelledAt.IsZero() && (!start.Before(e.CancelledAt) || txn.Latest(e.CancelledAt, e.Seen).Sub(start) <= txn.T1)
}

// Declined takes a callee's refusal of its INVITE.
func (w *Watch) Declined() { w.findings |= declined }

// ClearedUnanswered takes its 200 or 481 to the BYE that follows if there is no refusal.
func (w *Watch) ClearedUnanswered(came wiretime.Time) { lower(&w.ringing.goneBy, came.Earliest()) }

// SettleCancel opens the bill of a callee that has answered after all. Pending says that it has a request to answer yet. Once
// it has none or has had its time, the result is the doubt of its leg: it may have answered unheard, and stayed until it had our
// BYE or had given up our ACK. A refusal disproves that, unless a fault lasted until it may have forgotten its first answer.
// So does its ignoring us with no fault.
func (w *Watch) SettleCancel(pending bool, now time.Time, backlog time.Duration) (doubt time.Duration) {
	if !w.Cancelled() {
		return 0
	}
	switch forgot := slices.ContainsFunc(w.signal, func(l lapse) bool { return l.To.Sub(l.From) > txn.Timeout-txn.T2 }); {
	case w.Answered():
		w.Leave(now)
		return 0
	case w.found(declined) && !forgot:
	case pending && now.Add(-backlog).Before(w.cancelDue()):
		return 0
	case forgot || !w.ringing.cancelHeld || w.Back().After(w.RangAt) || w.outwaited():
		left := txn.Earliest(w.ringing.goneBy, w.RangAt.Add(txn.Timeout))
		doubt = Bill{Exactly(w.RangAt), Moment{w.RangAt, w.RangAt, left}}.Doubt()
	}
	w.CancelledAt, w.ringing.cancelUnsent = time.Time{}, false
	return doubt
}

func (w *Watch) cancelDue() time.Time {
	if !w.Cancelled() {
		return time.Time{}
	}
	wait := byeCopies
	// A connection that lives backs off for as long again as it was cut, and a cut is found some seconds late.
	if cut := w.Back().Sub(w.lost().at); cut > 0 && cut <= path.LongestCut {
		wait += cut
	}
	if w.outwaited() {
		return txn.Latest(w.CancelledAt.Add(txn.Timeout), w.Back().Add(wait))
	}
	return txn.Latest(w.CancelledAt, w.Back(), w.probes.postponedAt).Add(wait)
}

// outwaited reports whether a fault that is not over has kept a callee's final response away for as long as an answer lasts
// without our ACK.
func (w *Watch) outwaited() bool { return w.probes.postponedAt.Sub(w.CancelledAt) > txn.Timeout }
