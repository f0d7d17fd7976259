package call

import (
	"cmp"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/routing"
)

// The ways in which a call ends, beside routing's failures. The status is for an INVITE that is still pending.
var (
	completed  = routing.Failure{Status: sipgo.StatusRequestTerminated, Cause: "completed"}
	byCaller   = routing.Failure{Status: sipgo.StatusRequestTerminated, Cause: "cancelled"}
	joined     = routing.Failure{Status: sipgo.StatusRequestTerminated, Cause: "transferred"}
	tooLong    = routing.Failure{Status: sipgo.StatusRequestTerminated, Cause: "max_length"}
	vanished   = routing.Failure{Status: sipgo.StatusTemporarilyUnavailable, Cause: "vanished"}
	audioLost  = routing.Failure{Status: sipgo.StatusServiceUnavailable, Cause: "audio_lost"}
	serverLost = routing.Failure{Status: sipgo.StatusServiceUnavailable, Cause: "server_lost"}
	byOperator = routing.Failure{Status: sipgo.StatusGlobalDecline, Cause: "operator"}
)

// end starts to clear every leg. The call lasted until the given time, unless its legs' bills say less.
func (s *step) end(why routing.Failure, at time.Time) {
	if s.Ended {
		return
	}
	if s.Transfer != nil {
		s.notify(sipgo.StatusRequestTerminated)
	}
	s.Ended, s.Record.Cause, s.Record.EndedAt, s.out.Save = true, why.Cause, at, true
	switch {
	case s.Record.AnsweredAt == nil && why != pickedUp:
		if s.Record.Status = why.Status; why == byCaller {
			s.Record.HungUpBy = hungUpByCaller
		}
	case why != pickedUp:
		s.Record.HungUpBy = cmp.Or(s.Record.HungUpBy, hungUpByServer)
	}
	for _, l := range s.Legs {
		if l.In != nil && l.In.First && !l.In.Final() {
			l.refusal = why.Status
			s.finish(l, why.Status)
		}
		s.leave(l)
	}
	s.Hunt, s.Transfer, s.Pickup, s.Until = nil, nil, nil, time.Time{}
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// leave takes a leg out of the call and into its record.
func (s *step) leave(l *leg) {
	if l.State == clearing {
		return
	}
	if l.State == preparing || l.Out != nil && l.Out.Unsent {
		l.Out = nil
	} else {
		s.openBill(l)
	}
	if i := slices.Index(s.Pair[:], l.ID); i >= 0 {
		s.Pair[i] = 0
	}
	if !l.Out.first() {
		s.dropReinvite(l)
	}
	if l.In != nil && !l.In.Final() {
		s.finish(l, sipgo.StatusRequestTerminated)
	}
	l.dropQueued(sipgo.INFO, sipgo.OPTIONS, sipgo.REFER)
	l.Tries, l.probeAt = 0, time.Time{}
	l.State, l.Owed, l.OfferAt, l.Session.Due, l.allocateAt = clearing, false, time.Time{}, time.Time{}, time.Time{}
	s.out.SaveSoon = s.Admitted
}

// hungUp takes an end's BYE.
func (s *step) hungUp(l *leg, e Received) {
	switch {
	case l.Out.replacing():
		return // The end clears the old dialog as it accepts the new. If it has hung up, it refuses that.
	case l.calling():
		s.legFailed(l, routing.NoAnswer, false)
	case l.State == ringing:
		s.end(byCaller, e.At)
	case l.State == up:
		s.departed(l, completed, e.At)
	}
	l.Life.HungUp(l.arrival(e))
	if l.In != nil && l.In.Accepted() {
		l.In = nil
	}
	l.OwesBye, l.Queue = false, nil
}

// departed handles the loss of an end that was talking. Only a transferor may go without ending the call.
func (s *step) departed(l *leg, why routing.Failure, at time.Time) {
	if s.Transfer == nil || s.Transfer.By != l.ID {
		if why == completed && !s.Ended {
			s.Record.HungUpBy = l.side()
		}
		s.end(why, at)
		return
	}
	s.leave(l)
	s.out.Save = true
}
