package leg

import (
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip/session"
	"stayline/internal/sip/txn"
)

// JsSIP applies an offer of ours that crosses its own, even as it refuses it. That rolls its own back, and it hangs up at
// our answer, for which the browser has no offer any more. It acts in the same way on a re-INVITE without an offer: it
// refuses that, and has the browser make one, which our answer then fits. Any other end only refuses it (RFC 3261 §14.2).

// revive sends such a re-INVITE if the end's offer must wait for one, and reports whether it did.
func (s offers) revive(fromBrowser bool) bool {
	needed := s.crossed && fromBrowser
	if s.crossed = false; needed {
		s.Queue.withdraw()
		s.Out = &Outgoing{}
		s.Out.Seq = s.Next()
		s.Out.start(s.Side)
	}
	return needed
}

// revived takes its final response. An end that has accepted it after all has made an offer, which the ACK must answer.
func (s offers) revived(out *Outgoing, res *sipgo.Response) {
	if !res.IsSuccess() {
		return
	}
	if offer, _ := readDescription(&res.MessageData); offer.WebRTC != nil && s.State == Up {
		s.takeAtOnce(offer)
	}
	s.Ack = Ack{Seq: out.Seq, Exchange: session.AnswerSent, Credentials: out.Credentials.Fields}
	s.Note(Agreed)
	s.Ack.send(s.Side, out.Seq)
}

// crossedUpdate is a browser's UPDATE whose offer waits for the end of ours, as its re-INVITE would. JsSIP hangs up at a 491.
type crossedUpdate struct {
	req    *sipgo.Request
	server *txn.Server
	until  time.Time
}

// hold keeps the request if it must wait, and reports whether it did.
func (u *crossedUpdate) hold(s offers, req *sipgo.Request, server txn.Server) bool {
	waits := u.req == nil && s.State == Up && s.isBrowser() && len(req.Body()) > 0 && (s.crossed || s.Out != nil && !s.Out.replacing())
	if waits {
		*u = crossedUpdate{req, new(server), s.Now.Add(crossPatience)}
	}
	return waits
}

func (u *crossedUpdate) settle(s offers) {
	if u.req == nil || s.State == Up && s.Now.Before(u.until) && (s.Out != nil || s.revive(true)) {
		return
	}
	reply := Reply{Status: sipgo.StatusRequestTerminated}
	if s.State == Up {
		reply = s.updated(u.req)
	}
	s.Replies.give(s.Side, *u.server, reply)
	*u = crossedUpdate{}
}
