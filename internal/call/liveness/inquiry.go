package liveness

import (
	"cmp"
	"time"

	"stayline/internal/call/wiretime"
	"stayline/internal/sip/txn"
)

const (
	// billPatience is the longest that a bill stays open, not counting outages.
	billPatience = txn.Timeout
	// endPatience allows for two lost copies of a probe, or of the end's BYE. Our own BYE may be waiting.
	endPatience = 4 * txn.T1
	// byePatience outlasts a stalled holder or a broken link between servers, after which the end's own BYE may yet come.
	byePatience = 2 * txn.T2
	// twoCopies of a BYE come within so long, one of which may be lost.
	twoCopies = 2*txn.T2 + txn.T1
	// A presumption that adds less than presumedFreely to a bill is not worth a wait. The bill's start takes the rest of Precision.
	presumedFreely = Precision - answerTrip
	// askAgain is when a question to an anchor is taken for lost.
	askAgain = time.Second
	// copyQueued is how long a copy of a BYE may wait for its call, since all calls save at once after an outage.
	copyQueued = time.Second
)

// stage says what an inquiry still hopes to hear from the end itself.
type stage uint8

// The stages follow one another in this order, and any may be left out.
const (
	// asking is for an end that is out of touch. It is probed before our BYE, after which it could show nothing.
	asking stage = iota
	// clearing waits for the answer to our BYE. That comes the same way as the end's own BYE would, so it shows that
	// none is still on its way. It is the weakest proof, since an end may accept a BYE for a dialog that it is ending
	// itself, and so stands in for a probe only if the end does not take that.
	clearing
	// denied waits for a copy of the end's BYE, since it was in touch and yet knows no dialog.
	denied
	// gone hopes for nothing more.
	gone
)

// inquiry is the search for more evidence of an end that has left its call.
type inquiry struct {
	stage stage
	// over says that the dialog is over at the end's side, so that its stack can be tested.
	over bool
	// tested says by which methods it has been.
	tested [methods]bool
	// reinvited says that the end has been asked by re-INVITE.
	reinvited bool
	// ignoresOptions says that the end has been probed before, and that no echo has come of it.
	ignoresOptions bool
	// spoke says that the end, or a proxy for it, has said anything since it left.
	spoke bool
	// disowned says that it knew no dialog while it was in touch, so that any fault came after it had gone.
	disowned bool
	// cleared says that it may have accepted the BYE of an owner that was lost, and then sends none.
	cleared bool
	// sentAt is when the last request left.
	sentAt time.Time
	// steppedAt is the time of the last step. What came during its save, if that was slow, has been read by readBy.
	steppedAt, readBy time.Time

	due     time.Time // When all waiting stops.
	endDue  time.Time // When the stage ends.
	askAt   time.Time // When to ask the anchor again.
	testDue time.Time // When the test of its stack is given up.
	byeDue  time.Time // Until when a BYE is waited for.
	copyDue time.Time // Until when its BYE is left unanswered, to draw a copy.
}

func (q *inquiry) gone() bool { return q != nil && q.stage >= denied }

func (q *inquiry) advance(to stage) {
	if to > q.stage {
		q.stage, q.endDue, q.askAt = to, time.Time{}, time.Time{}
	}
}

// goneBy takes a time at which the end's dialog was over. The first replaces the time that stood in for it, unless a round trip
// explains the difference.
func (w *Watch) goneBy(at time.Time) {
	if (!w.inquiry.gone() || w.untold) && at.Sub(w.ToldAt) > answerTrip {
		w.GoneBy = at
	}
	w.untold = false
	lower(&w.GoneBy, at)
}

// part notes that the dialog is over at the end's side.
func (q *inquiry) part(next stage) {
	q.over, q.spoke = true, true
	q.advance(next)
}

// Leave opens the bill of an answered end that is being taken out of its call.
func (w *Watch) Leave(now time.Time) {
	w.ToldAt, w.GoneBy, w.inquiry = now, now, &inquiry{due: now.Add(billPatience)}
	if last := &w.probes.last; w.Touch() == InTouch && w.stack[ByOptions] == (echoes{}) {
		w.inquiry.ignoresOptions = w.pauses() || last.light && !last.closed && !last.replied && last.by == ByOptions && txn.Due(last.at, now.Add(-tryingTime))
	}
	if w.stoppedBefore(now) && !w.probes.overdueAt.IsZero() {
		w.bye.stalledAt = w.probes.overdueAt.Add(-probePatience)
	}
	w.probes.overdueAt = time.Time{}
	if !w.Confirmed() {
		w.inquiry.stage = gone // It would answer a probe in an early dialog too.
	}
}

// Leaving reports whether the end has left its call, and its bill is still open.
func (w *Watch) Leaving() bool { return w.inquiry != nil }

// HoldsBye reports whether our BYE must wait, because the end may still be asked whether it is there.
func (w *Watch) HoldsBye() bool { return w.inquiry != nil && w.inquiry.stage == asking }

// HungUp takes the end's BYE, after Leave.
func (w *Watch) HungUp(a Arrival, now time.Time) {
	if q := w.inquiry; q != nil {
		lower(&w.bye.stalledAt, w.heldUpAt(&a))
		if w.bye.first() == nil {
			w.bye.severed = w.Severed
			w.bye.unwatched = w.audio.absent() && a.At.Sub(txn.Latest(w.Seen, w.probes.last.at, w.probes.repliedAt)) > Precision
		}
		w.goneBy(a.At)
		w.addBye(a, now)
		w.findings |= saidBye
		q.part(gone)
		q.copyDue = w.copyDue()
	}
}

// HungUpAgain takes a further copy of that.
func (w *Watch) HungUpAgain(a Arrival, now time.Time) {
	if w.inquiry != nil && w.bye.first() != nil {
		w.addBye(a, now)
	}
}

func (e *Evidence) addBye(a Arrival, now time.Time) {
	lower(&e.GoneBy, a.At)
	lower(&e.ByeAt, a.At)
	e.bye.add(a, now)
}

// copyDue returns until when to wait for a copy of a BYE that nothing else dates, or zero if that would add little to the bill.
func (w *Watch) copyDue() time.Time {
	if w.undated() {
		return w.datingCopyDue()
	}
	a := w.bye.first()
	if a == nil || w.bye.prompt || !w.countsCopies(a) || w.dates(a) && !a.MayBeThird {
		return time.Time{}
	}
	talked, _ := w.flowedUntil()
	least := txn.Latest(w.Seen, talked, w.presumed()).Add(presumedFreely)
	if w.GoneBy.Before(least) {
		return time.Time{}
	}
	if last := w.bye.lastTelling(least); !last.IsZero() {
		return txn.Latest(last, txn.Latest(w.bye.takenAt, w.probes.postponedAt).Add(copyQueued))
	}
	return time.Time{}
}

// DrawsCopy reports whether the answer to the end's BYE must still wait for such a copy.
func (w *Watch) DrawsCopy() bool { return w.inquiry != nil && !w.inquiry.copyDue.IsZero() }

func (w *Watch) awaitsCopy(now time.Time) bool {
	if q := w.inquiry; w.DrawsCopy() {
		q.copyDue = w.copyDue()
		txn.Expired(&q.copyDue, now)
	}
	return w.DrawsCopy()
}

// awaitsBye reports whether the bill must wait for a BYE of the end's, and otherwise concludes what the lack of one shows. An end
// that hung up unheard still repeats its BYE, over UDP or on a connection that has lasted. Until that would have come,
//
//   - its 200 to our BYE and its ACK for a late re-INVITE prove nothing, since it gives both as it hangs up (RFC 5407 §3.2.1);
//   - it may as well have gone without a word before the fault as have hung up in that;
//   - a stop of its audio may turn out to have been a mute.
func (w *Watch) awaitsBye(now time.Time, ways Ways) bool {
	q, lost, stop := w.inquiry, w.lost(), w.lastStop()
	if q.stage != gone || w.found(saidBye) {
		return false
	}
	from, asked := txn.Latest(w.Back(), w.Reinvited, w.bye.disownedAt), txn.Earliest(w.Reinvited, w.GoneBy)
	mayCome := ways.Direct && !w.Rerouted
	repeated := func(sent time.Time) bool { return mayCome && from.Add(twoCopies).Sub(sent) < txn.Timeout }
	vouched := w.Vouched && !w.EchoesAny(ByBye)
	crossing := vouched && w.ToldAt.Sub(w.Known()) >= txn.T1
	reinvited := !w.Reinvited.IsZero() && repeated(asked) && asked.Sub(w.Known()) >= txn.T1
	unheard := lost.presumed && q.spoke && !w.Vouched
	presumed := unheard && !q.cleared && lost.at.Sub(txn.Latest(w.proved(), w.echo())) >= presumedFreely
	testable := repeated(lost.at) && (lost.at.Before(w.GoneBy) || q.disowned)
	muted := unheard && !stop.IsZero() && txn.Earliest(w.Back(), w.GoneBy).Sub(stop) > Precision && !w.audio.paused() && w.audio.witnessedStop(cutNoticed)

	var due time.Time
	switch {
	case reinvited, presumed && (testable || w.Silence == Unwatched), crossing && w.Back().Sub(lost.at) >= txn.T2:
		due = from.Add(twoCopies)
	case crossing, muted:
		due = w.Back().Add(byeCopies)
	}
	if !due.IsZero() && mayCome && now.Before(txn.Latest(due, q.readBy)) {
		q.byeDue = txn.Latest(due, q.readBy)
		return true
	}
	switch {
	case crossing && !stop.IsZero() && !repeated(stop): // It has either muted or gone.
		w.findings |= pauses
	case vouched:
		w.acceptBye()
	case presumed && testable:
		w.findings |= wordless
	}
	if w.Vouched = false; reinvited {
		w.prove(asked)
	}
	return false
}

// Cleared takes the 200 to our BYE.
func (w *Watch) Cleared() {
	q := w.inquiry
	if q == nil || q.stage != clearing {
		return
	}
	if sent := txn.Latest(w.probes.last.at, q.sentAt); sent.Sub(w.ToldAt) > closeEnough {
		w.ToldAt, w.GoneBy = sent, sent
	}
	w.goneBy(txn.Latest(w.ToldAt, cmp.Or(w.probes.last.cameAt, w.probes.repliedAt))) // An heir knows only of the last response.
	if w.Vouched = w.Touch() != InTouch || w.Rerouted; !w.Vouched {
		w.acceptBye()
	}
	q.part(gone)
}

// Disowned notes, after Leave, that the end knows no such dialog.
func (w *Watch) Disowned(came wiretime.Time) {
	q := w.inquiry
	if q == nil {
		return
	}
	w.goneBy(came.Earliest())
	if lower(&w.bye.disownedAt, came.Earliest()); w.Touch() == InTouch && !w.Rerouted {
		w.Silence, q.disowned = Unwatched, true // No fault that follows says anything of when it went.
		q.part(denied)
	} else {
		q.part(gone)
	}
}

// RefusedBye takes any other refusal of our BYE than 481. It may be a proxy's, for an end that stays.
func (w *Watch) RefusedBye(came wiretime.Time) {
	stays := w.inquiry != nil && !w.inquiry.gone()
	w.Disowned(came)
	w.untold = stays
}

// Vanished notes, after Leave, that the end has stopped answering.
func (w *Watch) Vanished() {
	if w.inquiry != nil {
		w.inquiry.advance(gone)
	}
}

// Ways says who can be asked about an end.
type Ways struct {
	Anchor bool // Its anchor's address is in service.
	End    bool // The end has a connection, or needs none.
	Direct bool // It needs none or has kept its own, and the way to it is known.
	Absent bool // It has lost its connection, and answered on no other.
	Untold bool // Our BYE leaves with this step at the earliest.
	// Backlog is at most how long the call's other events have waited. Nothing is given up that fell due in that time.
	Backlog time.Duration
	// LateStart says that a bill of its call may begin late, which leaves no part of Precision for an early end.
	LateStart bool
}

// Inquiry says what an open bill needs now.
type Inquiry struct {
	AskAnchor bool
	// AskEnd says that some request should be in flight to the end.
	AskEnd bool
	// Reinvite says that it should be sent a re-INVITE instead, once.
	Reinvite bool
	// TestStack says that one should be, although the dialog is over.
	TestStack bool
	// By is the method of either.
	By Method
	// Save says that our BYE follows a proof which an heir could not get again.
	Save bool
	// Settled says that nothing more can be learnt, so that the Bill is final.
	Settled bool
}

// Inquire moves an open bill on.
func (w *Watch) Inquire(now time.Time, ways Ways) (next Inquiry) {
	q := w.inquiry
	q.steppedAt, q.byeDue = now, time.Time{}
	w.bye.unwatched = w.bye.unwatched && !ways.LateStart
	w.review(now, ways)
	next.Save = ways.Untold && !q.gone() && w.proven()
	drawing := w.awaitsCopy(now)
	_, testing := w.wantsTest(now) // An echo that it bears out makes every wait needless.
	awaitsBye := testing || w.awaitsBye(now, ways)
	mayDate := drawing && w.undated() && !w.audio.lastAt.IsZero() // Many ends send RTCP as they hang up.
	unreported := w.GoneBy.Sub(w.audio.reportedAt()) >= closeEnough && (w.startInDoubt() || !w.proven() || mayDate)
	wantsAnchor := ways.Anchor && (unreported || q.stage == clearing && w.audio.latest.flowing)
	if drawing { // A stack may keep the dialog until its BYE is answered.
		q.testDue = time.Time{}
	} else {
		next.By, next.TestStack = w.wantsTest(now)
	}
	if !next.TestStack {
		if next.By, _ = w.stack.trusted(); q.ignoresOptions && w.Touch() == InTouch {
			next.By = ByInfo
		}
	}
	if txn.Due(q.due, now.Add(-ways.Backlog)) || !wantsAnchor && !next.TestStack && !drawing && !awaitsBye && q.stage == gone {
		w.conclude(now, ways)
		return Inquiry{Settled: true}
	}
	anchorLate := txn.Due(q.askAt, now)
	if !wantsAnchor {
		q.askAt = time.Time{}
	} else if anchorLate || q.askAt.IsZero() {
		// An end in touch mostly proves its whole length by its answer to our BYE, so its anchor is not troubled at once.
		q.askAt, next.AskAnchor = now.Add(askAgain), anchorLate || q.stage != clearing || w.Touch() != InTouch || w.startInDoubt()
	}
	next.AskEnd = q.stage == asking && (!wantsAnchor || anchorLate || !q.endDue.IsZero())
	switch {
	case q.stage == denied && w.leftBetweenPulses():
		q.endDue = cmp.Or(q.endDue, now.Add(fourthCopy))
	case next.AskEnd || q.stage == denied:
		q.endDue = cmp.Or(q.endDue, now.Add(endPatience))
	case q.stage == clearing:
		q.endDue = txn.Latest(cmp.Or(q.endDue, now.Add(byePatience)), w.Seen.Add(byePatience))
		if w.proven() && w.audio.quiet() && !w.pauses() && !w.audio.paused() { // Its audio has ended, so its answer would add nothing.
			q.endDue = txn.Latest(w.Seen, q.sentAt, w.probes.postponedAt).Add(endPatience)
		}
	}
	if next.AskEnd && w.Touch() == InTouch && !w.Rerouted && w.onlyReinvitesTell() {
		next.AskEnd, next.Reinvite, q.reinvited = false, !q.reinvited, true
	}
	return next
}

// proven reports whether the end has shown that it was there until it had gone.
func (e *Evidence) proven() bool { return e.GoneBy.Sub(e.shown()) < closeEnough }

// review ends the stages that have nothing more to give.
func (w *Watch) review(now time.Time, ways Ways) {
	q, inTouch := w.inquiry, w.Touch() == InTouch
	if q.stage == asking && inTouch && !w.Rerouted {
		// Its answer to our BYE would be the only proof, which an heir could not get again.
		unproved := (w.Silence == Unwatched || w.Silence == NotSilent && w.audio.quiet()) && !q.spoke && w.GoneBy.Sub(w.Known()) > txn.T1
		if q.endDue = cmp.Or(q.endDue, now.Add(tryingTime)); !unproved || txn.Due(q.endDue, now) {
			q.advance(clearing)
		}
	}
	switch overdue := txn.Due(q.endDue, now.Add(-ways.Backlog)); {
	case q.stage == denied && (overdue || w.proven() || !inTouch):
		q.advance(gone)
	case q.stage == asking && w.proven():
		q.advance(clearing)
	case !overdue:
	case !ways.End && !w.proven(): // A phone may be slow to reconnect.
		q.endDue = time.Time{}
	case q.stage == asking:
		q.stage, q.endDue = clearing, now.Add(byeCopies)
	default:
		w.giveUp(now)
	}
}

// giveUp ends the wait for an end that has not said that its dialog is over, if it is one.
func (w *Watch) giveUp(now time.Time) {
	if !w.inquiry.gone() {
		w.GoneBy, w.untold = now, true
		w.inquiry.advance(gone)
	}
}

// discountLateAudio allows for an end that had our BYE and sent on. Its audio shows that it lacked the BYE only if a fault held
// that up, or if the audio stopped at one of its copies.
func (w *Watch) discountLateAudio() {
	told := txn.Latest(w.ToldAt, w.inquiry.sentAt)
	age, heldUp := w.Seen.Sub(told), w.Touch() != InTouch || txn.Latest(w.Back(), w.probes.postponedAt, w.holderBack).After(told)
	if age > Precision && !heldUp && !w.found(saidBye) && (w.untold || (age-nearestCopy(age)).Abs() > tryingTime) {
		w.Seen = told
	}
}

// conclude ends the inquiry. An end that had hung up in a fault would still be repeating its BYE, or answer, or have
// connected again.
func (w *Watch) conclude(now time.Time, ways Ways) {
	w.giveUp(now)
	w.discountLateAudio()
	lostAt, back := w.lost().at, w.Back()
	absent := ways.Absent && back.After(lostAt) && now.Sub(back) >= txn.Timeout
	if !w.inquiry.spoke && !w.Rerouted && (absent || ways.Direct && back.Sub(lostAt) < txn.Timeout) {
		w.findings |= wordless
	}
	w.inquiry = nil
}
