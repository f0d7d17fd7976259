package agent

import (
	"crypto/rand"
	"fmt"
	"net/netip"

	"stayline/audit/history"
	"stayline/audit/message"
)

// Attempt dials a party that is always busy. It opens no audio port, so that one machine can make thousands a second.
func (a *Agent) Attempt(uri string, server netip.AddrPort) history.Attempt {
	attempt := history.Attempt{Span: history.Span{From: history.Now()}, CallID: rand.Text()}
	from, cseq := tagged(a.User, a.Domain), 0
	offer := fmt.Sprintf("v=0\r\no=- 1 1 IN IP4 %s\r\ns=-\r\nc=IN IP4 %[1]s\r\nt=0 0\r\nm=audio 9000 RTP/AVP 0\r\n", a.Local)
	response := a.authenticate(func() *message.Message {
		cseq++
		return a.introduce(&message.Message{Method: "INVITE", URI: uri}).
			Set("Via", a.via()).Set("Max-Forwards", "70").Set("From", from).Set("To", "<"+uri+">").
			Set("Call-ID", attempt.CallID).Set("CSeq", fmt.Sprint(cseq, " INVITE")).WithSDP(offer)
	}, server, timeout)
	attempt.To, attempt.Status, attempt.RetryAfter = history.Now(), response.Status, response.Get("Retry-After")
	return attempt
}

// acknowledge confirms the refusal of an Attempt, which has no leg to do that.
func (a *Agent) acknowledge(response *message.Message, to netip.AddrPort) {
	if _, method := response.CSeq(); method == "INVITE" && response.Status >= 300 {
		ack := sibling(response, "ACK")
		ack.URI = message.URI(response.Get("To"))
		a.send(ack, to)
	}
}
