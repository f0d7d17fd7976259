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
