package call

import (
	"cmp"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/routing"
	"stayline/internal/sip"
	"stayline/internal/sip/dialog"
	"stayline/internal/sip/sdp"
	"stayline/internal/sip/txn"
)

// ack is that of our last accepted INVITE.
type ack struct {
	Seq uint32 `cbor:"1,keyasint,omitempty"`
	// Answers says that it carries the leg's Told. It is Waiting until the peer has supplied that answer.
	Answers bool `cbor:"2,keyasint,omitempty"`
	Waiting bool `cbor:"3,keyasint,omitempty"`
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
}

func (s *step) sendAck(l *leg, seq uint32) {
	r := dialog.Request{Method: sipgo.ACK, Seq: seq, OwnBranch: true}
	if seq == l.Ack.Seq {
		if l.Ack.Waiting {
			return
		}
		if l.Ack.Answers {
			r.Content = l.body("", &l.Told, l.Origin.Version)
		}
		r.Fields, l.Ack.At = l.Ack.Credentials, txn.Earliest(l.Ack.At, s.Now)
		if l.Ack.Answers && l.Flow.Transport == sip.UDP {
			s.send(l, &l.Dialog, r) // The end has no audio without it, and may ask again only seconds later.
		}
	}
	s.send(l, &l.Dialog, r)
}

// doubtAck notes that the leg's connection, or the way to it, has failed.
func (s *step) doubtAck(l *leg) {
	since := cmp.Or(s.lostAt, s.Now)
	l.Ack.Lost = l.Ack.Lost || l.Flow.Transport != sip.UDP && sentNear(l.Ack.At, since)
}

// sentNear reports whether a message was sent just before a fault began, or later.
func sentNear(sent, fault time.Time) bool { return fault.Sub(sent) < 2*time.Second }

func (s *step) ackAwaited(l *leg) bool { return l.Ack.Lost && s.Now.Sub(l.Ack.At) < txn.Timeout }

func (a *ack) addUnseen(seq uint32) {
	const maxUnseen = 8
	a.Unseen = append(a.Unseen[max(0, len(a.Unseen)-maxUnseen+1):], seq)
}

// repeatAcks comes before a re-INVITE or BYE. An end that missed an ACK refuses a re-INVITE, or takes it and
// hangs up 32 s later.
func (s *step) repeatAcks(l *leg) {
	for _, seq := range append([]uint32{l.Ack.Seq}, l.Ack.Unseen...) {
		if seq != 0 && l.Ack.Repeat {
			s.sendAck(l, seq)
		}
	}
	l.Ack.Repeat = false
}

// settleAck answers the offer in a callee's 200, once the caller has answered ours or the leg has left.
func (s *step) settleAck(l *leg) {
	peer := s.peer(l)
	if !l.Ack.Waiting || l.State == up && (peer == nil || !peer.Heard.Known() || !l.Anchor.IsValid()) {
		return
	}
	answer, ok := s.answerTo(l, l.Heard)
	if !ok {
		s.end(routing.Incompatible, s.Now)
		answer, _ = s.answerTo(l, l.Heard)
	}
	if l.State == clearing {
		answer.Direction = sdp.Inactive
	}
	if !l.Anchor.IsValid() {
		answer.RTP = s.advertised(s.Home) // Any address will do in an answer that BYE follows.
	}
	s.tell(l, answer)
	l.Ack.Waiting, s.out.Save = false, true
	s.sendAck(l, l.Ack.Seq)
}
