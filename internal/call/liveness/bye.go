package liveness

import (
	"slices"
	"time"

	"stayline/internal/sip/txn"
)

const (
	// thirdCopy and fourthCopy are how long after a request those are sent (RFC 3261 §17.1.2.2).
	thirdCopy, fourthCopy = 3 * txn.T1, 7 * txn.T1
	// copySlack is how far an end's timer and the network may shift a copy, if one gap alone is to date a BYE.
	copySlack = 50 * time.Millisecond
	// runSlack is how far a gap may be off if two gaps in a row date it, which chance hardly gives.
	runSlack = 350 * time.Millisecond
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

// outlasted reports whether the end has shown, since whatever makes a request Late, that it is there and gets through.
func (e *Evidence) outlasted(a *Arrival) bool {
	over := a.At.Add(-a.Calm - closeEnough)
	return a.Calm > 0 && !a.Detoured && e.Touch() == InTouch && e.crossed.After(over) && (e.Seen.After(over) || a.InOrder)
}

// dates reports whether a request was sent when it arrived.
func (e *Evidence) dates(a *Arrival) bool {
	touch, lostAt, back := e.Touch(), e.lost().at, e.Back()
	// It follows, on one connection, a response to a request from after every outage.
	if a.InOrder && touch != InTouch && e.tried.After(back) && !e.tried.Before(e.ignored) && (!a.Late || a.At.Sub(e.tried) < a.Calm) && !a.Detoured {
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
	// copies are the first three of its BYE to arrive, in that order.
	copies []Arrival
	// takenAt is when the call first had one.
	takenAt time.Time
	// disownedAt is when the end was found to know no dialog.
	disownedAt time.Time
	// stalledAt is when a probe was made that had had no response as the end left. Its connection may have stalled.
	stalledAt time.Time
}

func (b *bye) add(a Arrival, now time.Time) {
	lower(&b.takenAt, now)
	if i, known := slices.BinarySearchFunc(b.copies, a.At, func(c Arrival, at time.Time) int { return c.At.Compare(at) }); !known {
		b.copies = slices.Insert(b.copies, i, a)
		b.copies = b.copies[:min(3, len(b.copies))]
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

// hungUpAt returns when the end sent its BYE, or zero if it has sent none or nothing dates that.
func (e *Evidence) hungUpAt() time.Time {
	switch a := e.bye.first(); {
	case a == nil:
	case !e.denied(a) && e.dates(a):
		return e.sentBy(a)
	case e.countsCopies(a):
		return e.bye.datedByCopies()
	case e.denied(a) && !a.Late && !a.Stream && a.At.Sub(e.Seen) < fourthCopy:
		return a.At.Add(-2 * txn.T1) // It is the second copy or the third. The middle halves the error.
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
	case a.MayBeThird: // Likewise, and its audio may tell more.
		return a.At.Add(-thirdCopy / 2)
	}
	return a.At
}

// countsCopies reports whether the BYE's copies follow their timer.
func (e *Evidence) countsCopies(a *Arrival) bool { return !a.Stream && !a.Detoured && !e.denied(a) }

// tellingGaps are those between two copies of a BYE that say how old the earlier is. Every later one is T2.
var tellingGaps = [...]struct{ gap, age time.Duration }{{txn.T1, 0}, {2 * txn.T1, txn.T1}, {thirdCopy, 0}, {4 * txn.T1, thirdCopy}}

// datedByCopies returns when the BYE was first sent, if the gaps between its copies say so.
func (b *bye) datedByCopies() (sent time.Time) {
	first := b.first()
	for _, g := range tellingGaps {
		// A copy that was dated at a thaw is taken at once, and the next may follow by any gap.
		if len(b.copies) > 1 && (b.gap(1)-g.gap).Abs() < copySlack && (first.readAtOnce() || g.gap == txn.T1 && b.takenAt.Sub(first.At) >= txn.T1) {
			sent = first.At.Add(-g.age)
		}
	}
	if sent.IsZero() && len(b.copies) == 3 && b.runs() {
		sent = first.At
	}
	if txn.Due(b.disownedAt, sent.Add(-closeEnough)) { // The end had gone before, so the network made a copy.
		return time.Time{}
	}
	return sent
}

// gap returns the time between a copy and the one before it.
func (b *bye) gap(n int) time.Duration { return b.copies[n].At.Sub(b.copies[n-1].At) }

// runs reports whether the copies so far are roughly as far apart as the first three.
func (b *bye) runs() bool {
	for n := 1; n < len(b.copies); n++ {
		if (b.gap(n) - tellingGaps[n-1].gap).Abs() >= runSlack {
			return false
		}
	}
	return true
}

// lastTelling returns until when a copy may come that dates the BYE at or after the given time, or zero if none can.
func (b *bye) lastTelling(least time.Time) (last time.Time) {
	first := b.first()
	mayRun := len(b.copies) < 3 && b.runs()
	if mayRun && !first.At.Before(least) {
		last = first.At.Add(thirdCopy + runSlack)
	}
	if g := tellingGaps[len(tellingGaps)-1]; len(b.copies) == 1 && first.readAtOnce() && !first.At.Add(-g.age).Before(least) {
		last = first.At.Add(g.gap + closeEnough)
	}
	return last
}

// lostBefore returns the loss of touch that a BYE tells of, if it may be late.
func (e *Evidence) lostBefore(a *Arrival) loss {
	at := txn.Earliest(e.GoneBy, e.sentBy(a))
	// A connection may go on backing off long after the audio is back.
	if e.Seen.Before(a.After.To) || a.Stream && e.crossed.Before(a.After.To) {
		lower(&at, a.After.From)
	}
	// Its audio tells more than a BYE that may be late, and one that also follows a 481 may be of any age.
	talked := e.talking() || !e.lastStop().IsZero()
	return loss{at, !e.Rerouted && !talked && (!a.Late || !e.denied(a))}
}
