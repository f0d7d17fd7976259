package liveness

import (
	"time"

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
	cancelUnsent bool // Our CANCEL may be waiting for the store.
	undescribed  bool // Only its 200 had its description, so it had no reason to send audio before that.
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

// Cancel is Leave for a callee that is not known to have answered.
func (w *Watch) Cancel(now time.Time) { w.CancelledAt, w.ringing.cancelUnsent = now, true }

// Cancelled reports whether SettleCancel has yet to decide.
func (w *Watch) Cancelled() bool { return !w.CancelledAt.IsZero() }

// SettleCancel opens a bill after all if the callee may have answered well before our CANCEL left. Pending says that its
// INVITE has no final response.
func (w *Watch) SettleCancel(pending bool, now time.Time) {
	if !w.Cancelled() || pending && now.Before(w.cancelDue()) {
		return
	}
	if w.Answered() && w.CancelledAt.Sub(w.start().Earliest) > txn.T1 {
		w.Leave(now)
	}
	w.CancelledAt, w.ringing.cancelUnsent = time.Time{}, false
}

func (w *Watch) cancelDue() time.Time {
	if !w.Cancelled() {
		return time.Time{}
	}
	wait := byeCopies
	if lost := w.lost().at; !lost.IsZero() { // A connection backs off for as long again as it was cut, and a cut is found some seconds late.
		wait += max(0, w.Back().Sub(lost))
	}
	return txn.Latest(w.CancelledAt, w.Back(), w.probes.postponedAt).Add(wait)
}
