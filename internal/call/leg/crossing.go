package leg

import (
	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip/session"
)

// JsSIP applies an offer of ours that crosses its own, even as it refuses it. That rolls its own back, and it hangs up at
// our answer, for which the browser has no offer any more. It acts in the same way on a re-INVITE without an offer: it
// refuses that, and has the browser make one, which our answer then fits. Any other end only refuses it (RFC 3261 §14.2).

// revive sends such a re-INVITE if the end's must wait for one, and reports whether it did.
func (s offers) revive(in *Incoming) bool {
	needed := s.crossed && in.Offer.WebRTC != nil && in.Kind == Reinvite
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
