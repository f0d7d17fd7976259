package liveness

import (
	"slices"
	"time"

	"stayline/internal/sip/txn"
)

const (
	// Precision is how far any bill may be from the truth. A doubt of no more than that counts as none.
	Precision = time.Second
	// lastPacketError is how long after its last packet a talking end may leave.
	lastPacketError = 150 * time.Millisecond
	// datingError is how far the date of a fault's beginning may be off.
	datingError = 500 * time.Millisecond
)

// Moment is a time that the evidence may leave open. It lies between Earliest and Latest, and At is what is billed.
type Moment struct {
	Earliest time.Time `cbor:"1,keyasint,omitzero"`
	At       time.Time `cbor:"2,keyasint,omitzero"`
	Latest   time.Time `cbor:"3,keyasint,omitzero"`
}

// Exactly returns a moment that is in no doubt.
func Exactly(at time.Time) Moment { return Moment{at, at, at} }

// Sooner returns whichever of two comes first. A zero Moment never comes.
func (m Moment) Sooner(other Moment) Moment {
	return Moment{txn.Earliest(m.Earliest, other.Earliest), txn.Earliest(m.At, other.At), txn.Earliest(m.Latest, other.Latest)}
}

// NotBefore returns the moment, or the given time if that is later.
func (m Moment) NotBefore(at time.Time) Moment {
	return Moment{txn.Latest(m.Earliest, at), txn.Latest(m.At, at), txn.Latest(m.Latest, at)}
}

// Bill is the time for which an end or a call is billed.
type Bill struct{ Start, End Moment }

// Length returns what is billed.
func (b Bill) Length() time.Duration { return max(0, b.End.At.Sub(b.Start.At)) }

// Doubt returns how far the true length may be from that, either way. It is zero if the bill is within Precision.
func (b Bill) Doubt() time.Duration {
	least, most := max(0, b.End.Earliest.Sub(b.Start.Latest)), b.End.Latest.Sub(b.Start.Earliest)
	less, more := b.Length()-least, most-b.Length()
	if max(less, more) <= Precision {
		return 0
	}
	return max(min(less+datingError, b.Length()), more+datingError)
}

// Bill returns the bill of an answered end that has left. One that never showed that it had the answer is billed nothing,
// and so is one that answered too late.
func (e *Evidence) Bill() Bill {
	b := Bill{e.start(), e.end()}
	switch start := b.Start.At; {
	case e.AnsweredTooLate(): // Its 200 was on its way for a while.
		return Bill{b.Start, Moment{start, start, b.End.Latest.Add(closeEnough)}}
	case !e.Confirmed() && e.Back().After(e.Answer.Given):
		return Bill{b.Start, Moment{start, start, b.End.Latest}}
	case !e.Confirmed():
		return Bill{b.Start, Exactly(start)}
	case b.End.At.Before(b.End.Latest) && !e.silentBye().At.IsZero(): // Its copies have given the likeliest time.
		return b
	case b.End.Earliest.After(txn.Latest(e.shown(), e.echo(), e.handedAt)): // Unlike a planned move, a fault has no exact date.
		return b.centred(Precision-datingError, e.Answer.Delay)
	}
	return b.centred(presumedFreely, e.Answer.Delay)
}

// centred returns a bill between the bounds that is right to Precision for both, if there is one that needs no more than the
// given time of what is unproved. It moves the end first, and the start by at most the given delay.
func (b Bill) centred(unproved, delay time.Duration) Bill {
	lacks := b.End.Latest.Sub(b.Start.Earliest) - b.Length() - (Precision - closeEnough)
	longer, atEnd := b, min(lacks, b.End.Latest.Sub(b.End.At))
	longer.Start.At, longer.End.At = b.Start.At.Add(atEnd-lacks), b.End.At.Add(atEnd)
	if b.Doubt() == 0 || lacks <= 0 || lacks-atEnd > delay || longer.Length()-b.End.Earliest.Sub(b.Start.Latest) > unproved {
		return b
	}
	return longer
}

// end returns from the last proof that the end was there to the first that it had gone.
func (e *Evidence) end() Moment {
	if sent := e.silentBye(); !sent.At.IsZero() {
		return sent.Sooner(Exactly(e.GoneBy))
	}
	m := Moment{Earliest: txn.Latest(e.proved(), e.echo()), At: e.Known(), Latest: e.GoneBy}
	switch {
	case e.found(saidBye): // So it did not go without a word before the fault.
		m.Earliest = m.At
	case e.Silence != NotSilent: // It may as well have, and has only its signs.
		m.At = m.Earliest
	}
	if e.GoneBy.Sub(m.At) < closeEnough {
		m.At = e.GoneBy
	}
	if e.untold {
		m.Latest = m.Latest.Add(txn.Timeout)
	}
	// The end left when an anchor that was listening had its last packet, unless that was for a hold.
	if stop := e.witnessedStop(); !stop.IsZero() && m.Earliest.Sub(stop) < closeEnough && !e.mayHaveHeld(txn.Earliest(stop, e.audio.latest.last)) && e.mayHaveHungUp(stop) {
		lower(&m.Latest, txn.Latest(stop.Add(lastPacketError), m.At))
	}
	lower(&m.Earliest, m.At)
	return m
}

// witnessedStop returns when the audio stopped for good, or zero if no anchor can tell. That of an end which pauses counts
// only if it stopped just as our BYE reached it.
func (e *Evidence) witnessedStop() time.Time {
	a := &e.audio
	stop := a.stoppedAt()
	atOurBye := !e.untold && !e.found(saidBye) && stop.Sub(e.ToldAt) > -closeEnough && stop.Sub(e.ToldAt) < answerTrip
	near := cutNoticed
	if atOurBye && !e.bye.disownedAt.IsZero() { // Its 481 to an heir bears out that it had that BYE.
		near = Precision
	}
	if (atOurBye || !e.lastStop().IsZero() && !a.paused()) && a.witnessedStop(near) {
		return stop
	}
	if v := a.vouchedStop; !v.IsZero() && !slices.ContainsFunc(a.lapses, func(l lapse) bool { return l.kind != inherited && l.From.Sub(v) < near }) {
		return v
	}
	pausedAt := a.pausedAt
	if a.latest.flowing {
		pausedAt = a.brokeAt
	}
	if !a.expected || e.pauses() || !e.found(saidBye) || !a.heldAt.Before(a.latest.last) || pausedAt.After(a.heldAt) {
		return time.Time{}
	}
	return a.stoppedInMove()
}

// mayHaveHeld reports whether the end may have stopped its audio to ask for a hold. Either a request came then or later,
// or the end was unheard for as long as it repeats one, after which it hangs up (RFC 3261 §14.1).
func (e *Evidence) mayHaveHeld(stop time.Time) bool {
	lastCopy := stop.Add(txn.Timeout - txn.T1)
	switch {
	case stop.Sub(e.requestedAt) <= closeEnough:
		return true
	case e.found(saidBye):
		return txn.Latest(e.ByeAt, e.GoneBy).After(lastCopy)
	case !e.UnheardThrough(Outage{stop.Add(datingError), stop}):
		return false
	}
	// A connection may go on backing off long after the fault.
	return e.Back().After(lastCopy) || !e.found(wordless) && txn.Latest(e.GoneBy, e.bye.disownedAt).After(lastCopy)
}

// mayHaveHungUp reports whether the end's BYE, if any came, is in step with a hang-up at the given time. Otherwise it may have
// muted then. A connection keeps no step, so only a probe can show that it held the BYE up, and none leaves in a fault.
func (e *Evidence) mayHaveHungUp(at time.Time) bool {
	return len(e.bye.copies) == 0 || slices.ContainsFunc(e.bye.copies, func(a Arrival) bool {
		age := a.At.Sub(at)
		if a.Stream {
			return age < Precision || e.bye.severed && a.awaitedHolder(at) || !slices.ContainsFunc(e.signal, func(l lapse) bool { return l.From.Sub(at) < datingError && l.To.Sub(at) > Precision })
		}
		return a.Detoured || !a.readAtOnce() || (age-nearestCopy(age)).Abs() < txn.T1
	})
}

// Known returns the last time at which the end is known to have been in the call, leaving out the presumption that
// still holds while it is in touch.
func (e *Evidence) Known() time.Time { return txn.Latest(e.proved(), e.presumed(), e.echo()) }

// shown returns the time of the end's last packet or dated message.
func (e *Evidence) shown() time.Time { return txn.Latest(e.Seen, e.hungUpAt()) }

// proved adds the time in which its anchor would have reported a stop. That of an end that holds says nothing.
func (e *Evidence) proved() time.Time {
	if until, _ := e.flowedUntil(); e.audio.expected && !until.IsZero() {
		return txn.Latest(e.shown(), txn.Earliest(until, e.ToldAt))
	}
	return e.shown()
}

// presumed returns until when an end that is out of touch would have been heard to hang up, or zero.
func (e *Evidence) presumed() time.Time {
	if l := e.lostWithBye(); l.presumed && !e.found(wordless) && !e.stoppedBefore(l.at) {
		return txn.Earliest(l.at, e.ToldAt)
	}
	return time.Time{}
}

// lostWithBye is lost, with what a late BYE adds to it.
func (e *Evidence) lostWithBye() loss {
	if a := e.bye.first(); a != nil && !e.datesBye(a) && e.betweenPulses(a).IsZero() {
		return e.lost().or(e.lostBefore(a))
	}
	return e.lost()
}
