package call

import (
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/routing"
	"stayline/internal/sip"
	"stayline/internal/sip/txn"
)

const (
	maxQueued   = 32 // Past this, an end's DTMF is refused.
	keptReplies = 4
)

// reply is our final response to a request that was answered at once.
type reply struct {
	Seq    uint32     `cbor:"1,keyasint"`
	Status int        `cbor:"2,keyasint"`
	Fields txn.Fields `cbor:"3,keyasint,omitempty"`
	// Refreshes adds our Contact and the session timer, and Described the leg's Told.
	Refreshes bool `cbor:"4,keyasint,omitempty"`
	Described bool `cbor:"5,keyasint,omitempty"`
}

type sentReply struct {
	server txn.Server
	reply  reply
	at     time.Time
}

func (s *step) received(e Received) {
	l := s.legOf(e.Message)
	req, isRequest := e.Message.(*sipgo.Request)
	res, _ := e.Message.(*sipgo.Response)
	if l != nil && e.Flow == l.Flow {
		l.Guessed = false
	}
	if l != nil && isRequest && req.Method != sipgo.BYE {
		l.returnToFork(req.From().Params.GetOr("tag", ""))
	}
	switch {
	case l != nil && isRequest && l.CallID != req.CallID().Value() && req.IsInvite() && callbackIn(req) != "":
		s.calledBack(l, req, e)
	case l != nil && isRequest && l.CallID != req.CallID().Value(): // It has overtaken the new dialog's 200, and comes again.
	case l == nil || isRequest && req.From().Params.GetOr("tag", "") != l.RemoteTag:
		if s.Admitted && (l != nil || !s.GaveAway) {
			s.out.Send = append(s.out.Send, Stray(s.View, e.Message, e.Flow)...)
		}
	case isRequest:
		s.request(l, req, e)
	default:
		if res.StatusCode == sipgo.StatusTrying {
			l.Life.Trying()
		} else if !dialogFailed(res.StatusCode) {
			l.search = search{}
			if res.CSeq().MethodName != sipgo.BYE { // Many answer that with 200 whatever its dialog.
				l.Life.Responded(res.CSeq().SeqNo)
			}
			if res.IsSuccess() && res.CSeq().MethodName == sipgo.INVITE {
				l.Life.Acknowledged(e.At)
			}
		}
		if res.CSeq().MethodName == sipgo.INVITE {
			if res.IsSuccess() && l.calling() && s.Now.Sub(e.At) >= txn.Timeout {
				s.legFailed(l, routing.NoAnswer, false) // It was kept through an outage, and the callee has given up its ACK.
			}
			s.answeredBy = e.Flow
			s.inviteResponse(l, res, e.Flow)
		} else {
			s.response(l, res)
		}
	}
}

func (s *step) request(l *leg, req *sipgo.Request, e Received) {
	if req.IsAck() {
		s.acked(l, req, e.At)
		return
	}
	server := s.accept(l, req, e.Flow)
	earlier := slices.IndexFunc(l.Replies, func(r reply) bool { return r.Seq == server.Seq })
	switch {
	case req.IsCancel():
		s.cancelled(l, server, e.At)
	case l.In != nil && l.In.Seq == server.Seq && req.IsInvite():
		// The end may have found another way to us, when the first one failed.
		l.In.Flow = server.Flow
		s.followPhone(l, e.Flow)
		s.sendResponse(l)
	case earlier >= 0:
		s.sendReply(l, server, l.Replies[earlier])
	case req.IsInvite() && (server.Seq+1 == l.NextRemote || !req.To().Params.Has("tag")):
		// A copy that its own ACK overtook.
	case !s.Admitted:
	case server.Seq < l.NextRemote:
		s.sendReply(l, server, reply{Status: sipgo.StatusInternalServerError})
	default:
		l.NextRemote = server.Seq + 1
		if l.Proxy = (proxy{}); req.Method != sipgo.PRACK {
			l.Life.UsedDialog(l.arrival(e))
		}
		if req.Method != sipgo.BYE {
			l.Life.Requested(l.arrival(e))
		}
		s.followPhone(l, e.Flow)
		s.newRequest(l, req, server, e)
	}
}

func (s *step) newRequest(l *leg, req *sipgo.Request, server txn.Server, e Received) {
	ok := reply{Status: sipgo.StatusOK}
	switch {
	case req.Method == sipgo.BYE:
		s.reply(l, server, ok)
		s.hungUp(l, e)
	case req.Method == sipgo.PRACK:
		s.reply(l, server, s.pracked(l, req))
	case l.State == clearing:
		s.reply(l, server, reply{Status: sipgo.StatusRequestTerminated})
	case req.Method == sipgo.INVITE:
		s.reinvited(l, req, server)
	case req.Method == sipgo.UPDATE:
		s.reply(l, server, s.updated(l, req))
	case req.Method == sipgo.REFER:
		s.reply(l, server, s.referred(l, req))
	case req.Method == sipgo.INFO:
		s.reply(l, server, s.informed(l, req))
	case req.Method == sipgo.OPTIONS || sip.IsKeepAlive(req) || req.Method == sipgo.NOTIFY && sip.Event(req) == "refer":
		s.reply(l, server, ok)
	case req.Method == sipgo.NOTIFY:
		s.reply(l, server, reply{Status: sip.StatusBadEvent})
	default:
		s.reply(l, server, reply{Status: sipgo.StatusMethodNotAllowed, Fields: txn.Fields("").With("Allow", allowed)})
	}
}

func (s *step) reply(l *leg, server txn.Server, r reply) {
	r.Seq = server.Seq
	l.Replies = append(l.Replies[max(0, len(l.Replies)-keptReplies+1):], r)
	s.sendReply(l, server, r)
	if server.Flow.Transport != sip.UDP {
		l.replied = sentReply{server, r, s.Now}
	}
}

func (s *step) sendReply(l *leg, server txn.Server, r reply) {
	content := txn.Content{Fields: r.Fields}
	if r.Refreshes {
		content.Fields += s.introduction(l) + l.Session.responseFields()
	}
	if r.Described {
		content = l.body(content.Fields, &l.Told, l.Origin.Version)
	}
	server.Status = r.Status
	s.respond(l, &server, content)
}
