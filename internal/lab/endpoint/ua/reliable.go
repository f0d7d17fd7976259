package ua

import (
	"fmt"

	"github.com/emiago/sipgo/sip"
)

// reliability is a leg's part of RFC 3262, for an endpoint with the quirk reliable_provisional.
type reliability struct {
	// acknowledged is the RAck of the last PRACK that a caller sent.
	acknowledged string
	// awaited is the RAck that a callee waits for, and answered says that its 200 waits too (§3).
	awaited  string
	answered bool
}

// askForReliability returns the headers for a first INVITE. A late offer would have to be answered in the PRACK.
func (l *Leg) askForReliability() []string {
	if quirks := l.agent.Quirks; !quirks.ReliableProvisional || quirks.LateOffer {
		return nil
	}
	return []string{"Require: 100rel"}
}

// acknowledge sends PRACK for a provisional response that is reliable and new (§4).
func (l *Leg) acknowledge(response *Message) {
	rack := fmt.Sprintf("%s %d INVITE", response.Header("RSeq"), response.Sequence)
	if response.Header("RSeq") == "" || rack == l.reliable.acknowledged {
		return
	}
	l.reliable.acknowledged = rack
	l.retarget(response)
	prack := l.request("PRACK", "", "RAck: "+rack)
	prack.to = response.To().Value()
	l.agent.send(prack, func(*client, reply) {})
}

// ring sends a callee's provisional response, and repeats a reliable one until its PRACK.
func (l *Leg) ring(status int, sdp string) {
	s := l.incoming
	if !l.agent.Quirks.ReliableProvisional || !s.request.lists("100rel") || l.session.remote == nil {
		s.respond(status, sdp, l.dialogHeaders()...)
		return
	}
	l.reliable.awaited = fmt.Sprintf("1 %d INVITE", s.request.Sequence)
	s.respond(status, sdp, append(l.dialogHeaders(), "Require: 100rel", "RSeq: 1")...)
	s.stopRepeating = l.agent.World.repeat(TransactionTimeout, s.send)
}

// pracked takes the cluster's PRACK, and returns its status.
func (l *Leg) pracked(s *server) int {
	if l.reliable.awaited == "" || s.request.Header("RAck") != l.reliable.awaited {
		s.respond(sip.StatusCallTransactionDoesNotExists, "")
		return s.status
	}
	s.respond(sip.StatusOK, "")
	l.incoming.stopRepeating()
	if l.reliable.awaited = ""; l.reliable.answered {
		l.Answer()
	}
	return s.status
}
