package ua

import (
	"fmt"
	"time"

	"github.com/emiago/sipgo/sip"

	"stayline/internal/lab/trace"
)

const fastestSlowAnswer, slowestSlowAnswer = 300 * time.Millisecond, 900 * time.Millisecond

func (a *Agent) invited(s *server) *Leg {
	m := s.request
	l := a.newLeg(s.tag, m.SIPCallID, m.Flow)
	l.state, l.incoming, l.remoteSequence = ringing, s, int64(m.Sequence)
	l.Through = m.Peer
	l.join(s)
	return l
}

// join takes the dialog of the cluster's INVITE (RFC 3261 §12.1.1).
func (l *Leg) join(s *server) {
	m := s.request
	l.local, l.remote, l.remoteTag = m.To().Value()+";tag="+s.tag, m.From().Value(), m.FromTag
	l.routes = m.recordRoutes()
	l.retarget(m)
}

// Numbers returns the calling and called users of a leg that rings.
func (l *Leg) Numbers() (from, to string) {
	return l.incoming.request.From().Address.User, l.incoming.request.URI.User
}

// Accept lets an incoming call ring, with early media if asked and offered. If it cannot, it rejects the call.
func (l *Leg) Accept(use Use, earlyMedia bool) {
	if err := l.open(use); err != nil {
		l.Call, l.user = use.Call, use.User
		l.Reject(sip.StatusInternalServerError)
		return
	}
	s := l.incoming
	if len(s.request.Body()) > 0 {
		if l.session.remote = l.read(s.request.Body()); l.session.remote == nil {
			l.Reject(sip.StatusNotAcceptableHere)
			return
		}
	}
	if offer := l.session.remote; earlyMedia && offer != nil {
		l.ring(sip.StatusSessionInProgress, l.session.describe(offer))
		l.apply(offer)
	} else {
		l.ring(sip.StatusRinging, "")
	}
}

// Ringing says whether an incoming call waits for Answer or Reject.
func (l *Leg) Ringing() bool { return l.state == ringing }

// Reject refuses a call that rings.
func (l *Leg) Reject(status int) {
	l.Status = status
	l.incoming.respond(status, "")
	l.Drop(trace.Unanswered)
}

// Answer picks up a call that rings.
func (l *Leg) Answer() {
	if l.reliable.answered = true; l.reliable.awaited != "" {
		return
	}
	l.state, l.Status, l.Answered = answered, sip.StatusOK, l.agent.World.Now().Add(l.agent.Habits.RTT)
	l.Early = l.Stream.Counts().Sent
	l.sendOK(l.session.remote)
}

// sendOK accepts the incoming INVITE, and makes the offer if that had none.
func (l *Leg) sendOK(offer *description) {
	l.incoming.respond(sip.StatusOK, l.session.describe(offer), append(l.dialogHeaders(), l.grantTimer(l.incoming.request)...)...)
	if l.offered = offer == nil; !l.offered {
		l.apply(offer)
	}
	l.stopAckWait = l.agent.World.Loop.After(TransactionTimeout, func() { // RFC 3261 §13.3.1.4.
		l.state = confirmed
		l.HangUp(trace.Timeout)
	})
	l.changed()
}

func (l *Leg) receiveAck(m *Message) {
	s := l.incoming
	if s == nil || !success(s.status) || m.Sequence != s.request.Sequence {
		return
	}
	s.stopRepeating()
	l.stopAckWait()
	l.incoming, l.state = nil, confirmed
	if l.leaving != "" {
		l.HangUp(l.leaving)
		return
	}
	if l.offered {
		answer := l.read(m.Body())
		if answer == nil {
			l.HangUp(trace.Gone)
			return
		}
		l.apply(answer)
	}
	l.changed()
}

// receive takes a new request within the dialog.
func (l *Leg) receive(s *server) {
	m := s.request
	event := trace.Event{At: l.agent.World.Now(), Request: &trace.Request{
		End: l.ID, Call: l.Call, Method: m.Method, CSeq: m.Sequence, From: m.Peer, Status: sip.StatusOK,
		Stale: int64(m.Sequence) <= l.remoteSequence, Prompted: l.user.Prompted() || l.refreshDue(),
	}}
	request := event.Request
	defer l.agent.World.Log(event) // Once the request is complete.
	// Loss can let a later request overtake one that changes nothing, through no fault of the sender.
	overtaken := int64(m.Sequence) < l.remoteSequence && otherStatus(m.Method) == sip.StatusOK
	if request.Stale && !overtaken {
		l.LogError("cseq", fmt.Sprintf("%s with CSeq %d came after CSeq %d", m.Method, m.Sequence, l.remoteSequence))
	}
	l.remoteSequence = max(l.remoteSequence, int64(m.Sequence))
	switch {
	case request.Stale && !l.agent.Quirks.ObeysStaleCSeq:
		request.Status = sip.StatusInternalServerError
		s.respond(request.Status, "")
	case m.Method == "INVITE":
		l.reinvited(s, request)
	case m.Method == "PRACK" && l.agent.Quirks.ReliableProvisional:
		request.Status = l.pracked(s)
	case m.Method == "REFER" && l.agent.takesRefer():
		l.referred(s)
	case m.Method == "BYE":
		s.respond(sip.StatusOK, "")
		if l.state == ringing {
			l.Reject(sip.StatusRequestTerminated)
		}
		l.Drop(trace.RemoteBye)
	default:
		request.Status = otherStatus(m.Method)
		s.respond(request.Status, "", allow)
		var result int
		if _, err := fmt.Sscanf(string(m.Body()), "SIP/2.0 %d", &result); err == nil && m.Method == "NOTIFY" && result >= sip.StatusOK {
			l.user.Notified(result)
		}
	}
}

func (l *Leg) reinvited(s *server, request *trace.Request) {
	m := s.request
	var offer *description
	if len(m.Body()) > 0 {
		if offer = l.read(m.Body()); offer == nil {
			request.Status = sip.StatusNotAcceptableHere
		} else {
			request.SDPVersion, request.Anchor, request.Direction = offer.version, offer.address, directionNames[offer.direction]
		}
	}
	switch { // RFC 3261 §14.2. A 200 without its ACK counts as pending, as it does for pjsua and twinkle.
	case m.Refusal != 0:
		request.Status = m.Refusal
	case l.inviting:
		request.Status = sip.StatusRequestPending
	case l.incoming != nil:
		request.Status = sip.StatusInternalServerError
	}
	if request.Status >= sip.StatusInternalServerError {
		s.respond(request.Status, "", "Retry-After: 1")
		return
	}
	if request.Status != sip.StatusOK {
		s.respond(request.Status, "")
		return
	}
	l.incoming = s
	accept := func() {
		if l.state != over {
			l.retarget(m)
			l.sendOK(offer)
		}
	}
	if world := l.agent.World; l.agent.Quirks.SlowReinvite {
		s.respond(sip.StatusTrying, "")
		world.Loop.After(world.Between(fastestSlowAnswer, slowestSlowAnswer), accept)
	} else {
		accept()
	}
}
