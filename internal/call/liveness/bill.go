package liveness

import (
	"cmp"
	"time"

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
	// A presumption that adds less than presumedFreely to a bill is not worth a wait.
	presumedFreely = 900 * time.Millisecond
	// thirdCopy and fourthCopy are how long after a request those are sent.
	thirdCopy, fourthCopy = 3 * txn.T1, 7 * txn.T1
	// copySlack is how far an end's timer and the network may shift a copy.
	copySlack = 50 * time.Millisecond
	// tryingTime allows for the 200 ms in which an end responds to an INVITE (RFC 3261 §17.2.1), and a round trip.
	tryingTime = 300 * time.Millisecond
	// askAgain is when a question to an anchor is taken for lost.
	askAgain = time.Second
)

// Stage says what an open bill still hopes to hear from the end itself.
type Stage uint8

// The stages follow one another in this order, and any may be left out.
const (
	// Asking is for an end that is out of touch. It is probed before our BYE, after which it could show nothing.
	Asking Stage = iota
	// Clearing waits for the answer to our BYE. That comes the same way as the end's own BYE would, so it shows that
	// none is still on its way. It is the weakest proof, since an end may accept a BYE for a dialog that it is ending
	// itself, and so stands in for a probe only if the end does not take that.
	Clearing
	// Denied waits for a copy of the end's BYE, since it was in touch and yet knows no dialog.
	Denied
	// Gone hopes for nothing more.
	Gone
)

// Bill is the search for the time at which an end left. That lies between End.Known and Until.
type Bill struct {
	// Until is the time of its BYE or ours.
	Until time.Time `cbor:"1,keyasint"`
	Stage Stage     `cbor:"2,keyasint,omitempty"`
	Due   time.Time `cbor:"3,keyasint"` // When all waiting stops.
	// Over says that the dialog is over at the end's side, so that OPTIONS can test its stack.
	Over bool `cbor:"4,keyasint,omitempty"`
	// Spoke says that the end, or a proxy for it, has said anything since it left.
	Spoke bool `cbor:"5,keyasint,omitempty"`

	// Bye says that a BYE of its own has come.
	Bye bool `cbor:"6,keyasint,omitempty"`
	// WasDenied says that the bill has been at that stage, so that any fault came after the end had gone.
	WasDenied bool `cbor:"7,keyasint,omitempty"`

	byeDue   time.Time // Until when one is waited for.
	direct   bool      // It would have had our requests.
	absent   bool      // It has had the time since a fault to make a new connection, and has made none.
	cleared  bool      // It may have accepted the BYE of an owner that was lost, and then sends none.
	accepted bool      // It has accepted our BYE, and an echo stands in for that.
	testDue  time.Time // When that test is given up.
	disowned bool      // It knows no dialog.
	goneBy   time.Time // When that was learnt.
	// ignoredAt is when a re-INVITE was made that has had no response, after its audio had stopped. Its connection may have stalled.
	ignoredAt time.Time
	// lateBye is the arrival of a BYE that may not be its first copy. The next may be waited for until copyDue.
	lateBye, copyDue time.Time
	readAtOnce       bool      // Its date is not that of a frozen machine's waking.
	drawsCopy        bool      // That BYE is left unanswered meanwhile.
	endDue           time.Time // When the stage ends.
	askAt            time.Time // When to ask the anchor again.
}

func (b *Bill) gone() bool { return b != nil && b.Stage >= Denied }

func (b *Bill) advance(to Stage) {
	if to > b.Stage {
		b.Stage, b.endDue, b.askAt = to, time.Time{}, time.Time{}
	}
}

// Leave opens the bill of an answered end that is being taken out of its call.
func (e *End) Leave(now time.Time) {
	e.Bill = &Bill{Until: now, Due: now.Add(billPatience)}
	if e.stoppedBefore(now) && !e.probes.overdueAt.IsZero() {
		e.Bill.ignoredAt = e.probes.overdueAt.Add(-probePatience)
	}
	e.probes.overdueAt = time.Time{}
	if !e.Confirmed() {
		e.Bill.Stage = Gone // It would answer a probe in an early dialog too.
	}
}

// HoldsBye reports whether our BYE must wait, because the end may still be asked whether it is there.
func (e *End) HoldsBye() bool { return e.Bill != nil && e.Bill.Stage == Asking }

// HungUp takes the end's BYE, after Leave.
func (e *End) HungUp(a Arrival) {
	b := e.Bill
	if b == nil {
		return
	}
	b.Until, b.Over, b.Spoke, b.Bye = txn.Earliest(b.Until, a.At), true, true, true
	denied := b.Stage == Denied
	sent := a.At
	switch stalled := a.Stream && txn.Due(b.ignoredAt, a.At); {
	case stalled && a.At.Sub(b.ignoredAt) > tryingTime:
		sent = e.StoppedAt
	case stalled || a.MayBeThird: // Or it came at once. The middle halves the error, and its audio may tell more.
		sent = sent.Add(-thirdCopy / 2)
	}
	if b.advance(Gone); e.dates(a) && !denied {
		e.prove(sent)
		return
	}
	if denied && e.Touch == InTouch && !a.Late && !a.Stream && a.At.Sub(e.Seen) < fourthCopy {
		// The 481 overtook it, so it is the second copy or the third. The middle halves the error.
		e.prove(txn.Earliest(b.Until, a.At.Add(-2*txn.T1)))
		return
	}
	if !a.Stream && !a.Detoured && !denied {
		b.lateBye, b.readAtOnce = a.At, !a.Late || a.Calm > 0
	}
	if e.Touch != InTouch && !e.Echoed.Before(e.Back) && !e.Rerouted {
		e.Echoed = time.Time{} // A stack may keep the dialog until its BYE is answered.
	}
	lostAt := txn.Earliest(b.Until, sent)
	// A connection may go on backing off long after the audio is back.
	if e.Seen.Before(a.After.To) || a.Stream && e.Crossed.Before(a.After.To) {
		lostAt = txn.Earliest(lostAt, a.After.From)
	}
	// Its audio tells more than a BYE that may be late, and one that also follows a 481 may be of any age.
	e.loseTouch(Interrupted, lostAt, !e.Rerouted && !e.talking() && (!a.Late || !denied))
}

// tellingGaps follow the first three copies of a BYE (RFC 3261 §17.1.2.2). Every later one is followed by T2.
var tellingGaps = [...]time.Duration{txn.T1, 2 * txn.T1, 4 * txn.T1}

// leftIf returns when the end left, if the next copy of its late BYE follows that by the given gap.
func (b *Bill) leftIf(gap time.Duration) time.Time { return b.lateBye.Add(txn.T1 - gap) }

// HungUpAgain takes a copy of the end's BYE. The gap before it says which copy the last one was, and so dates the
// hang-up. Unless it was drawn, only T1 counts: that dates a first copy which lay in a frozen server's socket.
func (e *End) HungUpAgain(at time.Time) {
	b := e.Bill
	if b == nil || b.lateBye.IsZero() || !at.After(b.lateBye) {
		return
	}
	for _, gap := range tellingGaps {
		doubled := txn.Due(b.goneBy, b.leftIf(gap).Add(-closeEnough)) // The end had gone before, so the network made this copy.
		if (at.Sub(b.lateBye)-gap).Abs() < copySlack && !doubled && (gap == txn.T1 || b.drawsCopy) {
			e.prove(b.leftIf(gap))
		}
	}
	b.lateBye = time.Time{} // Copies that came in a bunch were dated when a frozen machine woke.
}

// DrawCopy follows HungUp. If nothing else can date a BYE that may be late, its answer waits for such a copy.
// That is no use if its own date may be that of a frozen machine's waking.
func (e *End) DrawCopy(now time.Time) {
	b := e.Bill
	if b != nil && b.readAtOnce && now.Sub(b.lateBye) < txn.T1 && !e.talking() && b.Until.Sub(e.knownWithoutEcho()) >= presumedFreely {
		b.drawsCopy = true
	}
}

// DrawsCopy reports whether that answer must still wait.
func (e *End) DrawsCopy() bool { return e.Bill != nil && e.Bill.drawsCopy }

// awaitsCopy reports whether a copy is being drawn, or may be just behind a BYE that has waited long to be read.
// A longer gap is waited for only if it would add much to the bill.
func (e *End) awaitsCopy(now time.Time) bool {
	b := e.Bill
	for _, gap := range tellingGaps[1:] {
		if b.drawsCopy && txn.Due(b.copyDue, now) && txn.Earliest(b.Until, b.leftIf(gap)).Sub(e.knownWithoutEcho()) >= presumedFreely {
			b.copyDue = b.lateBye.Add(gap + closeEnough)
		}
	}
	age := now.Sub(b.lateBye)
	expected := !b.lateBye.IsZero() && (b.drawsCopy || age >= LongOutage || age >= txn.T1 && b.readAtOnce)
	if b.copyDue = cmp.Or(b.copyDue, txn.Latest(now, b.lateBye.Add(txn.T1)).Add(closeEnough)); !expected || txn.Due(b.copyDue, now) {
		b.lateBye, b.copyDue, b.drawsCopy = time.Time{}, time.Time{}, false
	}
	return !b.copyDue.IsZero()
}

// awaitsBye puts a presumption to the test. An end that hung up in a fault still repeats its BYE after it, over UDP or on
// a connection that has lasted. So one that knows no dialog and sends none had gone before, without a word.
func (e *End) awaitsBye(now time.Time) bool {
	b := e.Bill
	// One that has accepted our BYE need send none. It has then shown as much as a silent end in touch can.
	stayed := b.accepted && e.Touch == Interrupted && (!e.audio.expected || e.Pauses)
	due := txn.Latest(e.Back, b.Until).Add(twoCopies)
	if stayed {
		due = e.Back.Add(twoCopies)
	}
	testable := (e.LostAt.Before(b.Until) || b.WasDenied) && b.direct && b.Stage == Gone && b.Spoke &&
		!b.Bye && !b.cleared && !e.Rerouted && due.Sub(e.LostAt) < txn.Timeout
	atStake := e.LostAt
	if stayed {
		atStake = b.Until
	}
	switch b.byeDue = (time.Time{}); {
	case !testable || !e.Presumed || atStake.Sub(txn.Latest(e.Seen, e.FlowedUntil, e.Echoed)) < presumedFreely:
	case now.Before(due):
		b.byeDue = due
	case stayed:
		e.prove(b.Until)
	default:
		e.Presumed = false
	}
	return !b.byeDue.IsZero()
}

// Cleared takes the 200 to our BYE.
func (e *End) Cleared() {
	b := e.Bill
	if b == nil || b.Stage != Clearing {
		return
	}
	if e.Touch == InTouch && !e.Rerouted || e.Echoed.Before(b.Until) {
		e.prove(b.Until)
	}
	b.Over, b.Spoke, b.accepted = true, true, true
	b.advance(Gone)
}

// Disowned notes, after Leave, that the end knows no such dialog, or that a proxy has refused our BYE in its place.
func (e *End) Disowned() {
	b := e.Bill
	if b == nil {
		return
	}
	if b.Over, b.Spoke, b.disowned = true, true, true; e.Touch == InTouch && !e.Rerouted {
		b.WasDenied = true
		b.advance(Denied)
	} else {
		b.advance(Gone)
	}
}

// Vanished notes, after Leave, that the end has stopped answering.
func (e *End) Vanished() {
	if e.Bill != nil {
		e.Bill.advance(Gone)
	}
}

// Ways says who can be asked about an end.
type Ways struct {
	Anchor bool // Its anchor's address is in service.
	End    bool // The end has a connection, or needs none.
	Direct bool // It needs none or has kept its own, and the way to it is known.
	Absent bool // It has lost its connection, and answered on no other.
}

// Inquiry says what an open bill needs now.
type Inquiry struct {
	AskAnchor bool
	// AskEnd says that some request should be in flight to the end.
	AskEnd bool
	// TestStack says that OPTIONS should be, although the dialog is over.
	TestStack bool
	// Settled says that nothing more can be learnt, and that Close should follow.
	Settled bool
}

// Inquire moves an open bill on.
func (e *End) Inquire(now time.Time, ways Ways) (next Inquiry) {
	b := e.Bill
	proved := b.Until.Sub(e.Seen) < closeEnough
	anchorOpen := ways.Anchor && b.Until.Sub(e.audio.reportAt) >= closeEnough
	b.direct, b.absent = ways.Direct, ways.Absent && e.Back.After(e.LostAt) && now.Sub(e.Back) >= txn.Timeout
	if b.disowned {
		b.goneBy = cmp.Or(b.goneBy, now)
	}
	e.review(now, ways)
	wantsAnchor := anchorOpen && (e.startInDoubt() || !proved)
	awaitsCopy := e.awaitsCopy(now)
	awaitsCopy = e.awaitsBye(now) || awaitsCopy
	// A stack may keep the dialog until its BYE is answered.
	if next.TestStack = !b.drawsCopy && e.wantsTest(now); txn.Due(b.Due, now) || !wantsAnchor && !next.TestStack && !awaitsCopy && b.Stage == Gone {
		return Inquiry{Settled: true}
	}
	anchorLate := txn.Due(b.askAt, now)
	if !wantsAnchor {
		b.askAt = time.Time{}
	} else if anchorLate || b.askAt.IsZero() {
		// An end in touch mostly proves its whole length by its answer to our BYE, so its anchor is not troubled at once.
		b.askAt, next.AskAnchor = now.Add(askAgain), anchorLate || b.Stage != Clearing || e.Touch != InTouch || e.startInDoubt()
	}
	switch b.Stage {
	case Asking:
		if next.AskEnd = !wantsAnchor || anchorLate || !b.endDue.IsZero(); next.AskEnd {
			b.endDue = cmp.Or(b.endDue, now.Add(endPatience))
		}
	case Clearing:
		b.endDue = cmp.Or(b.endDue, now.Add(byePatience))
	case Denied:
		b.endDue = cmp.Or(b.endDue, now.Add(endPatience))
	}
	return next
}

// review ends the stages that have nothing more to give.
func (e *End) review(now time.Time, ways Ways) {
	b := e.Bill
	if b.Stage == Asking && e.Touch == InTouch && !e.Rerouted {
		b.advance(Clearing)
	}
	switch overdue := txn.Due(b.endDue, now); {
	case b.Until.Sub(e.Seen) < closeEnough, b.Stage == Denied && e.Touch != InTouch:
		b.advance(Gone)
	case overdue && b.Stage < Denied && !ways.End: // A phone may be slow to reconnect.
		b.endDue = time.Time{}
	case overdue && b.Stage == Asking:
		b.Stage, b.endDue = Clearing, now.Add(endPatience)
	case overdue:
		b.advance(Gone)
	}
}

// Close ends the bill, and returns the time until which the end is billed. One that never showed that it had the
// answer is billed nothing.
func (e *End) Close() time.Time {
	// An end that had hung up in the fault would still be repeating its BYE, or answer, or have connected again. This one went
	// without a word, so the lack of a BYE before the fault shows nothing.
	if b := e.Bill; !b.Spoke && !e.Rerouted && (b.absent || b.direct && e.Back.Sub(e.LostAt) < txn.Timeout) {
		e.Presumed = false
	}
	until, known := e.Bill.Until, e.Known()
	switch e.Bill = nil; {
	case !e.Confirmed():
		return e.Start()
	case until.Sub(known) < closeEnough:
		return until
	}
	return known
}
