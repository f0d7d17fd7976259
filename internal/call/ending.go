package call

import (
	"cmp"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/routing"
	"stayline/internal/sip/dialog"
	"stayline/internal/sip/txn"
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
	for _, l := range s.Legs {
		if l.In != nil && l.In.First && !l.In.Final() {
			s.finish(l, why.Status)
		}
		s.leave(l)
	}
	// An heir of an older release, which knows no bills, gives the record at Until.
	s.Hunt, s.Transfer, s.Until = nil, nil, s.Now.Add(txn.Timeout)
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
	l.Tries, l.probeAt, l.answerBy = 0, time.Time{}, time.Time{}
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
	l.Bill.went(e.At, l.dates(e))
	if l.In != nil && l.In.Accepted() {
		l.In = nil
	}
	l.OwesBye, l.Queue = false, nil
}

// departed handles the loss of an end that was talking. Only a transferor may go without ending the call.
func (s *step) departed(l *leg, why routing.Failure, at time.Time) {
	if s.Transfer == nil || s.Transfer.By != l.ID {
		s.end(why, at)
		return
	}
	s.leave(l)
	s.out.Save = true
}

// cancelAnswered gives the INVITE's final response a last chance to come. It may have been sent already, to a
// server or on a connection that died.
func (s *step) cancelAnswered(l *leg, res *sipgo.Response) {
	wait := txn.T2 + txn.T1
	switch {
	case l.Out.Deaf && res.IsSuccess():
		wait = 0
	case !res.IsSuccess():
		// If the first copy is merely late, only the response to another can tell us that it rings.
		wait, s.out.Save = txn.Timeout, true
		s.startInvite(l)
	}
	l.Out.Missed, l.Out.Expires = !res.IsSuccess(), s.Now.Add(wait)
	if res.IsSuccess() { // It has the tag of the INVITE's responses (RFC 3261 §9.2).
		l.RemoteTag = cmp.Or(l.RemoteTag, res.To().Params.GetOr("tag", ""))
	}
}

// clearUnheard ends the dialog of a cancelled INVITE whose final response never came, in case that was a 200.
func (s *step) clearUnheard(l *leg) {
	l.dropQueued(sipgo.CANCEL)
	s.out.Save = true // An heir that repeated the INVITE could lose the end's tag.
	// If the INVITE had no offer, the ACK would need the answer to one that we never saw.
	if l.OwesBye = l.RemoteTag != ""; l.OwesBye && l.Out.Offer.Known() {
		s.send(l, &l.Dialog, dialog.Request{Method: sipgo.ACK, Seq: l.Out.Seq})
	}
}

// settleClearing tells an end that has left the call, as soon as SIP allows.
func (s *step) settleClearing(l *leg) {
	switch out := l.Out; {
	case l.State != clearing || l.Bill.awaitsEnd():
	case out != nil:
		if out.Proceeding && !out.Cancelled { // RFC 3261 §9.1.
			var content txn.Content
			if out.Elsewhere {
				content.Fields = content.Fields.With("Reason", `SIP;cause=200;text="Call completed elsewhere"`)
			}
			out.Cancelled, out.Timer, l.Queue = true, txn.Timer{Expires: s.Now.Add(txn.Timeout)}, nil
			l.enqueue(sipgo.CANCEL, content)
		}
	case l.In != nil && l.In.First && l.In.Accepted() && (!l.In.Doubtful || !l.In.grace.IsZero()):
		// BYE waits for the ACK (§15).
	case s.findLeg(func(next *leg) bool {
		return next.LocalTag == l.LocalTag && next.In != nil && next.In.Opens && next != l
	}) != nil:
		// An end that has called back keeps its old dialog until it has the new.
	case l.OwesBye:
		s.repeatAcks(l)
		l.OwesBye = false
		l.enqueue(sipgo.BYE, txn.Content{})
	case l.In != nil && l.In.Accepted() && len(l.Queue) == 0:
		l.In = nil
	}
}
