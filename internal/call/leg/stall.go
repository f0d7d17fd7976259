package leg

import (
	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip/txn"
)

// Reassure answers a request of which the step, or the save after that, has not come in most of the time that its sender waits.
// An end whose request times out hangs up (RFC 3261 §12.2.1.2). No answer here confirms anything.
func (s Inbox) Reassure(e Received) {
	req, _ := e.Message.(*sipgo.Request)
	if req == nil || req.IsAck() || req.IsCancel() || req.Method == sipgo.BYE || s.State != Up ||
		req.CallID().Value() != s.CallID || req.From().Params.GetOr("tag", "") != s.RemoteTag || !req.To().Params.Has("tag") {
		return
	}
	server := s.wire().accept(req, e.Flow)
	earlier, repeated := s.Replies.find(server.Seq)
	switch digit := s.Replies.Owed.find(server.Seq); {
	case s.In != nil && s.In.Seq == server.Seq && req.IsInvite(): // That saves only an end that waits on after it.
		Reply{Status: sipgo.StatusTrying}.send(s.Side, server)
	case repeated && earlier.Status >= 300:
		earlier.send(s.Side, server)
	case digit != nil:
		digit.answer(s.Side, sipgo.StatusInternalServerError)
	case repeated || server.Seq < s.NextRemote:
	case req.IsInvite(): // Its sender tries again by itself (§14.1).
		s.Replies.give(s.Side, server, Reply{Status: sipgo.StatusRequestPending})
	default:
		s.Replies.give(s.Side, server, Reply{Status: sipgo.StatusInternalServerError, Fields: txn.Fields("").With("Retry-After", "2")})
	}
}

// Spent reports whether the message is a request that has had its refusal, the ACK of that, or a response to a re-INVITE
// which a Sustainer has since replaced.
func (s Inbox) Spent(e Received) bool {
	if res, is := e.Message.(*sipgo.Response); is {
		seq := res.CSeq()
		return s.Out != nil && s.Out.ahead && seq.MethodName == sipgo.INVITE && res.CallID().Value() == s.CallID && seq.SeqNo > s.Ack.Seq && seq.SeqNo < s.Out.Seq
	}
	req := e.Message.(*sipgo.Request)
	if req.IsCancel() || req.Method == sipgo.BYE || req.CallID().Value() != s.CallID || s.In != nil && s.In.Seq == req.CSeq().SeqNo {
		return false
	}
	reply, _ := s.Replies.find(req.CSeq().SeqNo)
	return reply.Status >= 300
}
