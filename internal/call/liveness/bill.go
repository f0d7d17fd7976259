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

// Bill returns the bill of an answered end that has left. One that never showed that it had the answer is billed nothing.
func (e *Evidence) Bill() Bill {
	b := Bill{e.start(), e.end()}
	if !e.Confirmed() {
		b.End.Earliest, b.End.At = b.Start.At, b.Start.At
		if !e.Back().After(e.Answer.Given) {
			b.End.Latest = b.Start.At
		}
	}
	// A callee's 200 may have been any of its first three copies. A start between those is right to Precision for each.
	if between := b; e.Answer.Delay > Precision && e.Answer.Delay < thirdCopy+closeEnough {
		if between.Start.At = b.Start.Earliest.Add(Precision - closeEnough); between.Doubt() == 0 {
			return between
		}
	}
	return b
}

func (e *Evidence) end() Moment {
	if sent := e.silentBye(); !sent.At.IsZero() {
		return sent.Sooner(Exactly(e.GoneBy))
	}
	m := Moment{Earliest: e.proved(), At: e.Known(), Latest: e.GoneBy}
	switch sign := txn.Latest(m.Earliest, e.echo()); {
	case e.found(saidBye):
	case e.Silence == Unwatched: // It may as well have gone before a fault as in it.
		m.At = sign
	case e.Silence == Pulsed: // Or since its last pulse, which is not stored. The middle halves the error.
		m.At = txn.Latest(sign, m.At.Add(-probeOften/2))
	}
	if e.GoneBy.Sub(m.At) < closeEnough {
		m.At = e.GoneBy
	}
	if raise(&m.Earliest, e.echo()); e.found(untold) && !e.found(saidBye) && e.bye.disownedAt.IsZero() {
		m.Latest = m.Latest.Add(txn.Timeout)
	}
	if e.found(saidBye) { // Else it may have gone without a word.
		raise(&m.Earliest, e.presumed())
	}
	// An end that has never paused left when an anchor that was listening had its last packet, unless that was for a hold.
	if stop := e.witnessedStop(); !stop.IsZero() && m.Earliest.Sub(stop) < closeEnough && !e.mayHaveHeld(txn.Earliest(stop, e.audio.latest.last)) && e.mayHaveHungUp(stop) {
		lower(&m.Latest, txn.Latest(stop.Add(lastPacketError), m.At))
	}
	// Unlike a fault, a planned move has an exact date. So an end between that and a BYE which it held up can be right to Precision for both.
	if a, between := e.bye.first(), m.Latest.Add(closeEnough-Precision); a != nil && a.Stream && !e.handedAt.IsZero() && a.After.From.Equal(e.handedAt) &&
		e.Touch() == InTouch && m.Latest.Sub(m.At) > Precision && between.Sub(m.Earliest) <= presumedFreely {
		m.At = between
	}
	// Our BYE or its answer was lost or held up. The middle halves the error.
	if gap := m.Latest.Sub(m.Earliest); txn.Due(e.ToldAt, m.Earliest) && !e.found(saidBye) && gap > 0 && gap < 2*Precision {
		m.At = m.Earliest.Add(gap / 2)
	}
	lower(&m.Earliest, m.At)
	return m
}

// witnessedStop returns when the audio of an end that has never paused stopped for good, or zero if no anchor can tell.
func (e *Evidence) witnessedStop() time.Time {
	a := &e.audio
	if stop := e.lastStop(); !stop.IsZero() && a.witnessedStop() {
		return stop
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
			return age < Precision || !slices.ContainsFunc(e.signal, func(l lapse) bool { return l.From.Sub(at) < datingError && l.To.Sub(at) > Precision })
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
