package ua

import (
	"strings"

	"github.com/emiago/sipgo/sip"
)

// Replaced returns the dialog that an INVITE is to replace: its Call-ID, our tag and the cluster's (RFC 3891 §6.1).
func (m *Message) Replaced() (callID, local, remote string) {
	parts := strings.Split(m.Header("Replaces"), ";")
	for _, part := range parts[1:] {
		if tag, found := strings.CutPrefix(part, "to-tag="); found {
			local = tag
		} else if tag, found := strings.CutPrefix(part, "from-tag="); found {
			remote = tag
		}
	}
	return parts[0], local, remote
}

// replace moves a confirmed leg to the INVITE's dialog and sends BYE in the old one, as linphone does (RFC 3891 §3).
// A hold or transfer that the old dialog had in flight fails.
func (a *Agent) replace(s *server) {
	m := s.request
	callID, local, remote := m.Replaced()
	l := a.legs[local]
	if l == nil || l.callID != callID || l.remoteTag != remote || !l.Confirmed() {
		s.respond(sip.StatusCallTransactionDoesNotExists, "")
		return
	}
	if from := m.From().Address; a.Party.Trunk < 0 && strings.Contains(l.remote, "<"+from.String()+">") {
		s.respond(sip.StatusBusyHere, "") // As linphone does to a party with whom it already has a call.
		return
	}
	a.send(l.request("BYE", ""), func(*client, reply) {})
	l.stopAckWait()
	delete(a.legs, l.localTag)
	l.localTag, l.callID, l.incoming, l.remoteSequence = s.tag, m.SIPCallID, s, -1
	put(&a.legs, l.localTag, l)
	l.join(s)
	a.failRequests(sip.StatusRequestTerminated, func(request *outgoing) bool { return request.callID == callID && request.method != "BYE" })
	l.incoming = nil // It has kept the user from starting a re-INVITE meanwhile.
	l.receive(s)
}

// takesRefer is true of a phone like baresip 1.0.
func (a *Agent) takesRefer() bool { return a.Quirks.NoReplaces && a.Party.Trunk < 0 }

// referred calls the URI of a REFER, and moves the leg to that call once it is answered. As baresip does, it sends no
// BYE in the old dialog, and a phone with an outbound proxy calls through that.
func (l *Leg) referred(s *server) {
	a, target := l.agent, sip.Uri{}
	if sip.ParseUri(strings.Trim(s.request.Header("Refer-To"), "<>"), &target) != nil {
		s.respond(sip.StatusBadRequest, "")
		return
	}
	s.respond(sip.StatusAccepted, "")
	old, tag := l.callID, a.World.token()
	fresh := &Leg{agent: a, callID: a.World.token() + "@" + a.Domain, flow: l.flow, target: target, remote: "<" + target.String() + ">"}
	fresh.local = "<sip:" + a.User + "@" + a.Domain + ">;tag=" + tag
	offer := l.session
	offer.holding = false
	a.send(fresh.request("INVITE", offer.describe(nil), l.dialogHeaders()...), func(c *client, r reply) {
		if !success(r.status) {
			return
		}
		fresh.remote = r.To().Value()
		if l.state == over {
			fresh.state = over
			fresh.accepted(c, r.Message)
			a.send(fresh.request("BYE", ""), func(*client, reply) {})
			return
		}
		l.stopAckWait()
		delete(a.legs, l.localTag)
		l.localTag, l.remoteTag, l.callID, l.local, l.remote = tag, r.ToTag, fresh.callID, fresh.local, fresh.remote
		l.routes, l.remoteSequence, l.incoming = nil, -1, nil
		put(&a.legs, tag, l)
		a.failRequests(sip.StatusRequestTerminated, func(request *outgoing) bool { return request.callID == old })
		l.session.holding, l.session.local, l.session.version = false, offer.local, max(l.session.version, offer.version)
		l.accepted(c, r.Message)
		l.changed()
	})
}
