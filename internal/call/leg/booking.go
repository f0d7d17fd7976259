package leg

import (
	"time"

	"stayline/internal/sip/txn"
)

// Booked returns the carrier's turn for which a re-INVITE waits, or zero.
func (l *Leg) Booked() time.Time {
	switch {
	case l.State != Up:
	case l.Out.awaitsTurn():
		return l.Out.Next
	case l.Reinvite.NotBefore.Equal(l.Reinvite.Turn):
		return l.Reinvite.Turn
	}
	return time.Time{}
}

// Urgency says what its end loses while a re-INVITE waits for its turn.
type Urgency uint8

// Only a turn that is Silent and one that is Patient change places.
const (
	Pressed Urgency = iota // Its address is leaving, or its session runs out.
	Silent                 // It has no audio.
	Patient                // Nothing.
)

// Urgency is that of the turn which Booked has returned.
func (l *Leg) Urgency() Urgency { return l.urgency }

// takeTurn books the carrier's next turn.
func (s Side) takeTurn() time.Time {
	switch s.urgency = Pressed; {
	case !s.Audio.Anchor.IsValid() || s.offers().outdated():
		s.urgency = Silent
	case s.Out == nil && !s.offers().urgent() && !s.Path.Left.IsValid() && !s.View.Leaving(s.Audio.Anchor.Addr()):
		s.urgency = Patient
	}
	return s.Trunks.Pace(s.Trunk, s.Now)
}

// Rebook replaces the turn that Booked has returned.
func (l *Leg) Rebook(turn time.Time) {
	if l.Out.awaitsTurn() {
		l.Out.Next, l.Out.Expires = turn, turn.Add(txn.Timeout)
	} else {
		l.Reinvite.NotBefore, l.Reinvite.Turn = turn, turn
	}
}

// awaitsTurn knows the wait of startInTurn by its interval, which the first copy doubles.
func (o *Outgoing) awaitsTurn() bool { return o != nil && o.paced && o.Interval == txn.T1/2 }
