package leg

import (
	"cmp"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/routing"
	"stayline/internal/sip/dialog"
	"stayline/internal/sip/sdp"
	"stayline/internal/sip/session"
	"stayline/internal/sip/txn"
)

// Ack is that of our last accepted INVITE.
type Ack struct {
	Seq uint32 `cbor:"1,keyasint,omitempty"`
	// Exchange is set if the end's 200 made the offer. The ACK then waits until the peer has supplied the answer.
	Exchange session.Exchange `cbor:"10,keyasint,omitempty"`
	// Repeat says that it may have been lost with a server.
	Repeat bool `cbor:"4,keyasint,omitempty"`
	// Unseen holds the CSeqs of later INVITEs, whose responses went to a server or an address that died.
	Unseen []uint32 `cbor:"8,keyasint,omitempty"`
	// Credentials are those of the INVITE (RFC 3261 §13.2.2.4).
	Credentials txn.Fields `cbor:"9,keyasint,omitempty"`
	// At is when it was first sent. Nothing draws it again if its connection dies: the end's repeated 200
	// dies too. So once it may be Lost it is sent on each new connection, for as long as the end waits for it.
	At   time.Time `cbor:"6,keyasint,omitzero"`
	Lost bool      `cbor:"7,keyasint,omitempty"`
	// Overdue says that the callee may have hung up for want of it. The response to a re-INVITE tells.
	Overdue bool `cbor:"11,keyasint,omitempty"`
	// opens says that it is the first INVITE's, whose answer may have yet to be saved.
	opens bool
}

// Acknowledge sends the ACK of a 200 to a re-INVITE, ahead of the step that takes it. That promises nothing which a save must hold:
// an heir acknowledges any such 200 too.
func (s Inbox) Acknowledge(e Received) {
	res, _ := e.Message.(*sipgo.Response)
	if res == nil || !res.IsSuccess() || res.CSeq().MethodName != sipgo.INVITE || s.State != Up ||
		res.CallID().Value() != s.CallID || res.To().Params.GetOr("tag", "") != s.RemoteTag {
		return
	}
	switch seq, out := res.CSeq().SeqNo, s.Out; {
	case out != nil && out.Matches(res):
		if out.Offer.Known() {
			s.Refresh(&res.MessageData)
			(&Ack{Seq: seq, Credentials: out.Credentials.Fields}).send(s.Side, seq)
		}
	case seq > s.Ack.Seq || seq == s.Ack.Seq && !s.Ack.opens && !s.Ack.Exchange.Described():
		s.Ack.send(s.Side, seq)
	}
}

// Waiting reports whether it lacks the answer that it must carry.
func (a *Ack) Waiting() bool { return a.Exchange == session.OfferReceived }

// send sends the ACK of this INVITE or of any other.
func (a *Ack) send(s Side, seq uint32) {
	r := dialog.Request{Method: sipgo.ACK, Seq: seq, OwnBranch: true}
	if seq == a.Seq {
		if a.Waiting() {
			return
		}
		if a.Exchange.Described() {
			r.Content = s.Session.LocalContent("")
		}
		r.Fields, a.At = a.Credentials, txn.Earliest(a.At, s.Now)
		if a.Exchange.Described() && s.datagrams() {
			s.wire().send(&s.Dialog, r) // The end has no audio without it, and may ask again only seconds later.
		}
	}
	s.wire().send(&s.Dialog, r)
}

// doubt notes that the leg's connection, or the way to it, has failed.
func (a *Ack) doubt(s Side) {
	a.Lost = a.Lost || !s.datagrams() && sentNear(a.At, cmp.Or(s.FaultAt, s.Now))
}

// sentNear reports whether a message was sent just before a fault began, or later.
func sentNear(sent, fault time.Time) bool { return fault.Sub(sent) < 2*time.Second }

func (a *Ack) awaited(now time.Time) bool { return a.Lost && now.Sub(a.At) < txn.Timeout }

func (a *Ack) addUnseen(seq uint32) {
	const maxUnseen = 8
	a.Unseen = append(a.Unseen[max(0, len(a.Unseen)-maxUnseen+1):], seq)
}

// repeat comes before a re-INVITE or BYE. An end that missed an ACK refuses a re-INVITE, or takes it and hangs up
// 32 s later.
func (a *Ack) repeat(s Side) {
	if !a.Repeat {
		return
	}
	for _, seq := range append([]uint32{a.Seq}, a.Unseen...) {
		if seq != 0 {
			a.send(s, seq)
		}
	}
	a.Repeat = false
}

// settle answers the offer in a callee's 200, once the caller has answered ours or the leg has left.
func (a *Ack) settle(s Side) {
	if !a.Waiting() {
		return
	}
	if far := s.far(); s.State == Up && (!far.Session.Remote.Known() || !s.Audio.Anchor.IsValid()) {
		return
	}
	answer, ok := s.offers().answerTo(s.Session.Remote)
	if !ok {
		s.Call.End(routing.Incompatible, s.Now)
		answer, _ = s.offers().answerTo(s.Session.Remote)
	}
	if s.State == Clearing {
		answer.Direction = sdp.Inactive
	}
	if !s.Audio.Anchor.IsValid() {
		answer.RTP = s.Advertised(s.home()) // Any address will do in an answer that BYE follows.
	}
	s.Session.SetLocal(answer, s.Rand)
	a.Exchange = a.Exchange.Sent()
	s.Note(Agreed)
	a.send(s, a.Seq)
}
