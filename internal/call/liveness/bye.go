package liveness

import (
	"cmp"
	"slices"
	"time"

	"stayline/internal/call/wiretime"
	"stayline/internal/sip/txn"
)

const (
	// tryingTime allows for the 200 ms in which an end responds to an INVITE (RFC 3261 §17.2.1), and a round trip.
	tryingTime = 300 * time.Millisecond
)

// Arrival is when and how a message of the end's reached the cluster.
type Arrival struct {
	At time.Time
	// Late says that the server which took it may have missed earlier copies, or have left it unread.
	Late bool
	// Calm is for how long before At nothing had been wrong that makes it Late; zero if even At is in doubt.
	Calm time.Duration
	// After is the outage of that server which makes it Late, if it had one. The call may have heard of no other.
	After Outage
	// MayBeThird says that a planned move may have lost one of its first two copies.
	MayBeThird bool
	// Detoured, with Late, says that the end may have tried a lost address first.
	Detoured bool
	// Stream says that it came over a connection, which may have been backing off for any length of time.
	Stream bool
	// InOrder says that the end's answers take the same connection, and so cannot have overtaken it.
	InOrder bool
}

// readAtOnce reports whether At is not the time of a frozen machine's waking.
func (a *Arrival) readAtOnce() bool { return !a.Late || a.Calm > 0 }

// awaitedHolder reports whether a request of the given time may have found no server to connect to. An end backs off for as
// long again as it found none.
func (a *Arrival) awaitedHolder(at time.Time) bool {
	return a.Detoured || a.Late && at.Sub(a.At.Add(-a.Calm)) < datingError+a.After.To.Sub(a.After.From)
}

// outlasted reports whether the end has shown, since whatever makes a request Late, that it is there. It then made the request afterwards.
func (e *Evidence) outlasted(a *Arrival) bool {
	over := a.At.Add(-a.Calm - closeEnough)
	if a.Calm == 0 || a.Detoured || e.Touch() != InTouch {
		return false
	}
	if a.Stream { // A connection may go on backing off long after the audio is back.
		return a.InOrder && e.tried.After(over) || e.crossed.After(over) && (e.Seen.After(over) || a.InOrder)
	}
	talked, _ := e.flowedUntil()
	return e.Seen.After(over) || talked.Add(-unreportedStop).After(over)
}

// dates reports whether a request was sent when it arrived.
func (e *Evidence) dates(a *Arrival) bool {
	touch, lostAt, back := e.Touch(), e.lost().at, e.Back()
	// It follows, on one connection, a response to a request from after every outage.
	if a.InOrder && touch != InTouch && e.tried.After(back) && !e.tried.Before(e.ignored) && (!a.Late || a.At.Sub(e.tried) < a.Calm) && !a.Detoured {
		return true
	}
	if lost := e.lost(); lost.presumed && !a.Late && a.At.Sub(lost.at) < datingError { // A later fault takes nothing back.
		return true
	}
	// A datagram that came well before an outage ended was taken by a server that was running. One from an end that was
	// there after the outage was not delayed by it.
	afterOutage := (e.Missing() || back.Sub(lostAt) > txn.T1) && !a.At.Before(lostAt) && back.Sub(a.At) < LongOutage && e.Seen.Sub(back) < closeEnough
	interrupted := touch == Interrupted || a.At.Before(e.ignored)
	return (!a.Late || e.outlasted(a)) && (touch == InTouch || interrupted && !a.Stream && !afterOutage)
}

// bye is the evidence of the end's own leaving. Its times only fall.
type bye struct {
	// copies are the first keptCopies of its BYE to arrive, in that order.
	copies []Arrival
	// takenAt is when the call first had one.
	takenAt time.Time
	// disownedAt is when the end was found to know no dialog.
	disownedAt time.Time
	// missedAt is when it last answered a pulse with 481. Unlike the others, it rises.
	missedAt time.Time
	// stalledAt is when a probe was made that had no response until the end left. Its connection may have stalled.
	stalledAt time.Time
	// unwatched says that nothing would have shown a stall of its connection that fell between two keep-alives.
	unwatched bool
	// severed says that the end had lost its connection, so that its BYE tells no more than if none had come.
	severed bool
	// prompt says that an earlier owner found that no fault had delayed the first copy.
	prompt bool
}

func (b *bye) add(a Arrival, now time.Time) {
	lower(&b.takenAt, now)
	if i, known := slices.BinarySearchFunc(b.copies, a.At, func(c Arrival, at time.Time) int { return c.At.Compare(at) }); !known {
		b.copies = slices.Insert(b.copies, i, a)
		b.copies = b.copies[:min(keptCopies, len(b.copies))]
	}
}

// first returns the first copy to arrive, or nil.
func (b *bye) first() *Arrival {
	if len(b.copies) == 0 {
		return nil
	}
	return &b.copies[0]
}

// denied reports whether a 481 overtook the BYE of an end that was in touch, whose first copy was therefore lost.
func (e *Evidence) denied(a *Arrival) bool {
	return txn.Due(e.bye.disownedAt, a.At) && e.Touch() == InTouch && !e.Rerouted
}

// Denied takes a 481 from a caller whose ACK never came. It may only lack our 200, unless it had shown that before it was asked.
func (w *Watch) Denied(came wiretime.Time) {
	if w.Confirmed() && !w.Answer.EarlyMedia && w.probes.last.at.After(w.Answer.Shown) {
		lower(&w.bye.disownedAt, came.Earliest())
	}
}

// datesBye is dates for a BYE. One that comes well after a 481 is no first copy, whatever else is known.
func (e *Evidence) datesBye(a *Arrival) bool {
	return e.bye.prompt || e.dates(a) && !e.denied(a) && !txn.Due(e.bye.disownedAt, a.At.Add(-txn.T1))
}

// hungUpAt returns when the end sent its BYE, or zero if it has sent none or nothing dates that.
func (e *Evidence) hungUpAt() time.Time {
	switch a := e.bye.first(); {
	case a == nil:
	case !e.betweenPulses(a).IsZero():
		return e.betweenPulses(a)
	case e.datesBye(a):
		return e.sentBy(a)
	case e.countsCopies(a):
		return e.bye.datedByCopies()
	case e.denied(a) && !a.Late && !a.Stream && a.At.Sub(e.Seen) < fourthCopy:
		return a.At.Add(-2 * txn.T1) // It is the second copy or the third. The middle halves the error.
	}
	return time.Time{}
}

// heldUpAt returns when a request left whose response came late and just ahead of a BYE, or is overdue. It is zero if there is none.
func (w *Watch) heldUpAt(a *Arrival) time.Time {
	if held := w.probes.heldBack; a.At.Sub(held.To).Abs() < tryingTime {
		return held.From
	}
	if left := w.pulse.pending.Earliest(); txn.Due(left, a.At.Add(-tryingTime)) {
		return left
	}
	return time.Time{}
}

// sentBy corrects a BYE's arrival for delays too short to count as an outage.
func (e *Evidence) sentBy(a *Arrival) time.Time {
	switch stalled := a.Stream && txn.Due(e.bye.stalledAt, a.At); {
	case stalled && a.At.Sub(e.bye.stalledAt) > tryingTime:
		return txn.Latest(e.Seen, e.tried)
	case stalled: // Or it came at once. The middle halves the error.
		return a.At.Add(-max(thirdCopy, a.At.Sub(e.Seen)) / 2)
	case a.Stream && e.bye.unwatched: // Likewise.
		return txn.Latest(e.Seen, a.At.Add(-thirdCopy/2))
	case a.MayBeThird: // Likewise, unless its copies or its audio tell more.
		return cmp.Or(e.bye.datedByCopies(), a.At.Add(-thirdCopy/2))
	}
	return cmp.Or(e.silentBye().At, a.At)
}

// countsCopies reports whether the BYE's copies follow their timer.
func (e *Evidence) countsCopies(a *Arrival) bool { return !a.Stream && !a.Detoured && !e.denied(a) }

// lostBefore returns the loss of touch that a BYE tells of, if it may be late.
func (e *Evidence) lostBefore(a *Arrival) loss {
	at := txn.Earliest(e.GoneBy, e.sentBy(a))
	// A connection may go on backing off long after the audio is back.
	if e.Seen.Before(a.After.To) || a.Stream && e.crossed.Before(a.After.To) {
		lower(&at, a.After.From)
	}
	// Its audio tells more than a BYE that may be late, and one that also follows a 481 may be of any age.
	talked := e.talking() || !e.lastStop().IsZero()
	rerouted := e.Rerouted
	// It takes nothing from what the call presumes of the time before the fault that delayed it. The reports of its audio may
	// have ended long before, and that very fault may have rerouted it.
	if e.lost().presumed && !at.After(a.After.From) {
		until, _ := e.flowedUntil()
		talked, rerouted = talked && !txn.Due(until, at.Add(-Precision)), false
	}
	return loss{at, !rerouted && !talked && (!a.Late || !e.denied(a))}
}
