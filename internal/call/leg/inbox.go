package leg

import (
	"cmp"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/liveness"
	"stayline/internal/call/path"
	"stayline/internal/call/routing"
	"stayline/internal/call/wiretime"
	"stayline/internal/sip"
	"stayline/internal/sip/txn"
)

// Received is a message from the end.
type Received struct {
	Message sipgo.Message
	Flow    sip.Flow
	At      time.Time // When it reached the cluster, which may be long before the step.
	// Late says that earlier copies may have been lost, or that it lay unread, in an outage that was just over.
	Late bool
	// Calm is how long before At that outage was over; zero if even At is in doubt.
	Calm time.Duration
	// After is that outage, if it was one of the server that took the message.
	After liveness.Outage
	// MayBeThird says that a planned move may have lost one of its first two copies.
	MayBeThird bool
}

// givenUp reports whether a request's sender has stopped waiting for it (RFC 3261 §17.1).
func (e Received) givenUp(now time.Time) bool { return now.Sub(e.At) >= txn.Timeout }

// Inbox passes each of the end's messages to the part of the leg that it concerns.
type Inbox struct{ Side }

// Take reports whether a message that the leg Claims was for its present dialog, or for one that replaces that.
func (s Inbox) Take(e Received) bool {
	s.Arrived = wiretime.Arrival(e.At)
	if s.answersSizeProbe(e.Message) {
		s.Out.oversize.probeAnswered(e.Message.CSeq().SeqNo)
		return true
	}
	if e.Flow == s.Path.Flow {
		s.Path.Guessed = false
	}
	s.spokeAt = s.Now
	s.Life.Spoke()
	req, isRequest := e.Message.(*sipgo.Request)
	if !isRequest {
		s.response(e.Message.(*sipgo.Response), e)
		return true
	}
	if s.refuseExposing(req, e.Flow) {
		return true
	}
	tag := req.From().Params.GetOr("tag", "")
	if req.Method != sipgo.BYE {
		s.returnToFork(tag)
	}
	switch elsewhere := s.CallID != req.CallID().Value(); {
	case elsewhere && req.IsInvite() && CallbackIn(req) != "" && !e.givenUp(s.Now):
		s.Replacement.calledBack(s.Side, req, e)
	case elsewhere: // It has overtaken the new dialog's 200, and comes again.
	case tag != s.RemoteTag:
		return false
	default:
		s.request(req, e)
	}
	return true
}

func (s Inbox) response(res *sipgo.Response, e Received) {
	if s.Unwanted.response(s.Side, res) {
		return
	}
	method := res.CSeq().MethodName
	fresh := !s.Life.Predates(res.CSeq().SeqNo, s.Arrived)
	if fresh {
		s.Life.Replied(res.CSeq().SeqNo, dialogFailed(res.StatusCode))
	}
	s.Life.ReplyCame(res.CSeq().SeqNo, s.arrival(e))
	if res.StatusCode == sipgo.StatusTrying {
		s.Life.Trying()
	} else if !dialogFailed(res.StatusCode) {
		s.Path.Found()
		switch seq := res.CSeq().SeqNo; {
		case fresh && method == sipgo.INFO && res.IsSuccess():
			s.Life.Informed(seq)
		case fresh && showsEnd(res):
			s.Life.Responded(seq)
		case method == sipgo.INVITE && res.StatusCode == sipgo.StatusRequestTerminated:
			s.Life.Terminated(seq)
		}
		if res.IsSuccess() && method == sipgo.INVITE {
			s.Life.Acknowledged(s.Arrived)
			s.Path.LastContact = e.Flow.Local
		}
	}
	if method != sipgo.INVITE {
		s.Queue.response(s.Side, res)
		return
	}
	if res.IsProvisional() {
		s.Life.Rang(s.arrival(e))
	}
	if res.IsSuccess() && s.Calling() && !s.Session.Remote.Known() {
		s.Life.DescribedByAnswer()
	}
	if res.IsSuccess() && s.Calling() && e.givenUp(s.Now) { // It was kept through an outage, and the callee has given up its ACK.
		if s.Place.Emergency {
			s.Call.Redial(s.Leg)
		} else {
			s.Call.Failed(s.Leg, routing.NoAnswer, false)
		}
	}
	// On a connection it may have waited through the whole outage, with a BYE behind it.
	s.answeredBy, s.answerOverdue = e.Flow, e.Flow.Transport.Reliable() && txn.Due(e.After.From, s.Now.Add(-txn.Timeout))
	s.Out.response(s.Side, res, e.Flow)
	if s.Ours && res.IsSuccess() && res.To().Params.GetOr("tag", "") == s.RemoteTag {
		s.Life.AnswerArrived(s.arrival(e))
	}
}

// dialogFailed reports whether a response says that the end is gone or cannot be found (RFC 5057 §5.1).
func dialogFailed(status int) bool {
	switch status {
	case 404, 408, 410, 481, 502, 504, 604:
		return true
	}
	return false
}

func (s Inbox) request(req *sipgo.Request, e Received) {
	if req.IsAck() {
		if s.In != nil && s.In.Seq == req.CSeq().SeqNo && s.In.Seq+1 == s.NextRemote {
			s.Life.AckCame(s.arrival(e))
		}
		s.In.acked(s.Side, req)
		return
	}
	if req.IsCancel() || req.Method == sipgo.BYE {
		s.Reason, s.reasonFrom = ReasonIn(req), s.Leg
	}
	server := s.wire().accept(req, e.Flow)
	earlier, repeated := s.Replies.find(server.Seq)
	switch {
	case req.IsCancel():
		s.In.cancelled(s.Side, server)
	case s.In != nil && s.In.Seq == server.Seq && req.IsInvite():
		// The end may have found another way to us, when the first one failed.
		s.In.Flow = server.Flow
		s.Route().followPhone(e.Flow)
		s.In.send(s.Side)
	case repeated:
		if req.Method == sipgo.BYE {
			if s.Life.HungUpAgain(s.arrival(e), s.Now); s.Life.DrawsCopy() {
				s.Replies.bye = new(server) // An heir goes on drawing.
			}
		}
		if s.Replies.bye == nil {
			earlier.send(s.Side, server)
		}
	case s.Replies.Owed.find(server.Seq) != nil:
		s.Replies.Owed.find(server.Seq).Flow = server.Flow
	case req.IsInvite() && (server.Seq+1 == s.NextRemote || s.Replies.finished(server.Seq) || !req.To().Params.Has("tag")):
		// A copy that its own ACK overtook.
	case !s.Call.Status().Admitted:
	case server.Seq < s.NextRemote:
		s.Replies.give(s.Side, server, Reply{Status: sipgo.StatusInternalServerError})
	default:
		s.skipped = s.skips(server.Seq)
		s.Replacement.noteRequest(s.Side, req)
		s.NextRemote, s.Path.Proxy = server.Seq+1, path.Proxy{}
		if req.Method != sipgo.PRACK {
			s.Life.UsedDialog(s.arrival(e))
		}
		if req.Method != sipgo.BYE {
			s.Life.Requested(s.arrival(e))
		}
		s.Route().followPhone(e.Flow)
		s.newRequest(req, server, e)
	}
}

// skips reports whether requests may be missing before a new one. Some ends always count in larger steps (RFC 3261 §12.2.2).
func (s Inbox) skips(seq uint32) bool {
	if s.NextRemote == 0 {
		return false
	}
	step, usual := seq-s.NextRemote+1, cmp.Or(s.leastStep, 1)
	s.leastStep = min(step, cmp.Or(s.leastStep, step))
	return usual < step && step <= maxSkipped
}

func (s Inbox) arrival(e Received) liveness.Arrival {
	detoured := s.Path.StaleContact && e.Flow.Local != s.Path.LastContact
	stream := e.Flow.Transport.Reliable()
	return liveness.Arrival{
		At: e.At, Late: e.Late || detoured, Calm: e.Calm, Detoured: detoured, After: e.After, MayBeThird: e.MayBeThird,
		Stream: stream, InOrder: stream && e.Flow == s.Path.Flow,
	}
}

func (s Inbox) newRequest(req *sipgo.Request, server txn.Server, e Received) {
	give := func(r Reply) { s.Replies.give(s.Side, server, r) }
	switch {
	case req.Method == sipgo.BYE:
		s.hungUp(e)
		s.Replies.giveBye(s.Side, server)
	case req.Method == sipgo.PRACK:
		give(s.In.pracked(s.Side, req))
	case s.State == Clearing:
		give(Reply{Status: sipgo.StatusRequestTerminated})
	case e.givenUp(s.Now): // Its later copies, which look fresh, meet this refusal too.
		give(Reply{Status: sipgo.StatusInternalServerError})
	case req.Method == sipgo.INVITE:
		s.offers().reinvited(req, server)
	case req.Method == sipgo.UPDATE:
		if !s.update.hold(s.offers(), req, server) {
			give(s.offers().updated(req))
		}
	case req.Method == sipgo.REFER:
		reply := s.Call.Referred(s.Leg, req)
		if reply.Status == sipgo.StatusAccepted {
			reply.Fields = s.wire().contact() + reply.Fields
		}
		give(reply)
	case req.Method == sipgo.INFO:
		if reply := s.informed(req, server, e.At); reply.Status != 0 {
			give(reply)
		}
	case req.Method == sipgo.OPTIONS || sip.IsKeepAlive(req) || req.Method == sipgo.NOTIFY && sip.Event(req) == "refer":
		give(Reply{Status: sipgo.StatusOK})
	case req.Method == sipgo.NOTIFY:
		give(Reply{Status: sip.StatusBadEvent})
	default:
		give(Reply{Status: sipgo.StatusMethodNotAllowed, Fields: txn.Fields("").With("Allow", allowed)})
	}
}

func (s Inbox) hungUp(e Received) {
	// Once a leg that came from another call is gone, any server may answer its stray 200 with a BYE, which no request must follow.
	if s.Queue.inFlight() && !s.Place.JoinedAt.IsZero() {
		s.trailsUntil = s.Now.Add(2 * txn.T1)
	}
	switch {
	case s.Out.replacing():
		return // The end clears the old dialog as it accepts the new. If it has hung up, it refuses that.
	case s.Calling():
		s.Call.Failed(s.Leg, routing.NoAnswer, false)
	case s.State == Ringing:
		s.Call.Cancelled(s.Arrived)
	case s.State == Up:
		s.Call.Departed(s.Leg, routing.Completed, s.Arrived)
	}
	s.Life.HungUp(s.arrival(e), s.Now)
	if s.In != nil && s.In.Accepted() {
		s.In = nil
	}
	s.NeedsBye, s.Queue = false, nil
}
