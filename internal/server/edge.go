package server

import (
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster/peer"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/registrar"
)

const allowed = "INVITE, ACK, CANCEL, BYE, OPTIONS, REGISTER, PRACK, UPDATE, INFO, REFER, NOTIFY"

// Receive handles a message that was read from one of the server's addresses at the given time. REGISTER goes to the registrar instead.
func (s *Server) Receive(message sipgo.Message, flow sip.Flow, at time.Time) {
	request, _ := message.(*sipgo.Request)
	if response, ok := message.(*sipgo.Response); ok && (s.probeAnswered(response) || s.cfg.Trunks.Handle(response)) {
		return
	}
	id, known := call.Identify(s.cfg.CallKey, message)
	received := peer.ToOwner{Call: id, SIP: &peer.SIP{Message: message, Flow: flow, At: at, Late: s.justBack(flow.Local.Addr())}}
	switch {
	case known && request != nil && call.Opens(request):
		s.screen(request, received)
	case known:
		s.noteReceived(id, flow, message)
		s.noteReply(id, flow, message)
		s.toOwner(received)
	case request == nil || request.IsAck():
	case request.To().Params.Has("tag"):
		s.reply(sip.Reply(request, flow, sipgo.StatusCallTransactionDoesNotExists, "Call/Transaction Does Not Exist"))
	case request.Method == sipgo.OPTIONS:
		s.reply(sip.Reply(request, flow, sipgo.StatusOK, "OK", sipgo.NewHeader("Allow", allowed)))
	default:
		s.reply(sip.Reply(request, flow, sipgo.StatusMethodNotAllowed, "Method Not Allowed", sipgo.NewHeader("Allow", allowed)))
	}
}

// screen authenticates a first INVITE and places its call where its ends are. A carrier's call goes to the
// server of the phone that it rings, so that a busy trunk's holder does not carry all its audio.
func (s *Server) screen(request *sipgo.Request, invite peer.ToOwner) {
	if c := s.calls[invite.Call]; c != nil {
		s.deliver(c, invite)
		return
	}
	dir := s.cfg.Directory()
	caller, refusal := s.cfg.Guard.Check(s.now(), dir, request, invite.SIP.Flow)
	if refusal != nil && auth.StaleRefusal(refusal) {
		// A phone that has lost its connection repeats its INVITE on a new one, where the nonce is no good.
		// A challenge would make it raise its CSeq, and so start a second call.
		invite.SIP.Challenge = refusal
		s.lookUp(invite)
		return
	}
	if refusal != nil {
		s.reply(*refusal)
		return
	}
	invite.SIP.Caller = &caller
	s.noteEnd(invite.Call, invite.SIP.Flow)
	s.noteInvite(invite.Call, invite.SIP.Flow, true)
	if caller.Trunk == "" {
		invite.SIP.Near = invite.SIP.Flow.Local.Addr()
		s.place(invite, s.self)
		return
	}
	phone, ringsPhone := call.Place(dir, caller, request)
	if !ringsPhone {
		s.place(invite, s.plan.Any(invite.Call))
		return
	}
	s.cfg.Locate(phone, func(contacts []registrar.Contact, err error) {
		s.cfg.Loop.Post(func() {
			near := s.self
			if err == nil && len(contacts) > 0 && len(contacts[0].Flows) > 0 {
				invite.SIP.Near = contacts[0].Flows[0].Local.Addr()
				invite.SIP.Located = &peer.Lookup{Phone: phone, Contacts: contacts}
				near = s.view.Addresses[invite.SIP.Near].Holder
			}
			s.place(invite, near)
		})
	})
}

// place sends a retransmission where the first copy went.
func (s *Server) place(invite peer.ToOwner, near ident.Incarnation) {
	if owner, placed := s.ownerOf(invite.Call); placed {
		near = owner
	} else if s.calls[invite.Call] != nil || !s.view.Live(near) {
		near = s.self
	}
	if near != s.self && s.epochOf(invite.Call) == 0 {
		s.routes[invite.Call] = &route{owner: near, used: true}
	}
	s.tell(near, invite)
}

// admit starts a call here, or elsewhere if this server is full or draining.
func (s *Server) admit(invite peer.ToOwner) {
	request, ok := invite.SIP.Message.(*sipgo.Request)
	if !ok {
		return
	}
	if s.epochOf(invite.Call) > 0 { // A retransmission: the call has an owner, or had one.
		invite.SIP.Caller = nil
		s.toOwner(invite)
		return
	}
	if s.congested(s.now()) && !call.IsEmergency(s.cfg.Directory(), request) { // Every server has the same store.
		s.refuse(invite.Call, request, invite.SIP.Flow)
		return
	}
	full := len(s.calls) >= s.cfg.MaxCalls && !call.IsEmergency(s.cfg.Directory(), request)
	if other := s.plan.Any(invite.Call); (full || s.draining()) && other != s.self && other != 0 && invite.Hops < 2 {
		s.routes[invite.Call] = &route{owner: other, used: true}
		s.tell(other, invite)
		return
	}
	if full {
		s.refuse(invite.Call, request, invite.SIP.Flow)
		return
	}
	c := s.host(&hosted{id: invite.Call, machine: call.New(invite.Call), invite: invite.SIP, near: invite.SIP.Near})
	s.trace(c, invite.SIP)
	s.feed(c, call.Invited{Request: request, Flow: invite.SIP.Flow, Caller: *invite.SIP.Caller})
	s.endLookup(c.id, s.toOwner)
}

// refuse sends no Retry-After, which would ask a carrier to send nothing at all (RFC 3261 §21.5.4).
func (s *Server) refuse(id ident.CallID, request *sipgo.Request, flow sip.Flow) {
	callsRefused.Inc()
	refusal := sip.Reply(request, flow, sipgo.StatusServiceUnavailable, "Service Unavailable")
	refusal.Call = id
	s.reply(refusal)
}
