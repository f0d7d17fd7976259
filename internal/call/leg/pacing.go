package leg

import (
	"time"

	"stayline/internal/sip/session"
	"stayline/internal/sip/txn"
)

// takeTurn takes one of the carrier's turns and returns the present time, or else about when there will be one.
func (s Side) takeTurn() time.Time {
	return s.Trunks.Pace(session.Ticket{Trunk: s.Trunk, Call: s.OfCall, Leg: uint16(s.ID)}, s.urgency(), s.Now)
}

func (s Side) urgency() session.Urgency {
	switch silent, challenged := s.State == Up && (!s.Audio.Anchor.IsValid() || s.offers().outdated()), s.Out.awaitsTurn(); {
	case silent && challenged:
		return session.StillSilent
	case silent:
		return session.Silent
	case challenged || s.offers().urgent() || s.Path.StaleContact || s.Path.Left.IsValid() || s.View.Leaving(s.Audio.Anchor.Addr()):
		return session.Pressed
	}
	return session.Patient
}

// awaitsTurn reports whether it is the answer to a challenge, and has not been sent yet.
func (o *Outgoing) awaitsTurn() bool { return o != nil && o.inLine }

// startInTurn sends the answer to a challenge, in another of the carrier's turns if the request had one. A session refresh
// does not wait.
func (o *Outgoing) startInTurn(s Side) {
	if o.inLine = !o.turn.IsZero(); o.inLine {
		o.Client = s.wire().begin(o.Method, o.Seq)
		o.Next = s.Now
		o.askTurn(s)
	} else {
		o.start(s)
	}
}

func (o *Outgoing) askTurn(s Side) {
	switch turn := txn.Earliest(s.takeTurn(), s.Timer.Due); {
	case !turn.After(s.Now):
		o.turn, o.inLine = s.Now, false
		o.start(s)
		return
	case !o.Next.After(s.Now):
		o.Next = turn
	}
	o.Expires = o.Next.Add(txn.Timeout)
}

// noteResponse tells the carrier's pace of the first response.
func (o *Outgoing) noteResponse(s Side) {
	if !o.turn.IsZero() && !o.Proceeding {
		s.Trunks.Responded(s.Trunk, o.turn, s.Arrived.Earliest())
	}
}
