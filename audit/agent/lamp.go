package agent

import (
	"crypto/rand"
	"fmt"

	"stayline/audit/message"
)

// Watch subscribes to a colleague's busy lamp (RFC 4235) for an hour, and returns the response's status. The lamp's NOTIFYs are in the log.
func (a *Agent) Watch(uri string) int {
	callID, from, cseq := rand.Text(), tagged(a.User, a.Domain), 0
	a.mu.Lock()
	a.lamps[callID] = true
	a.mu.Unlock()
	return a.authenticate(func() *message.Message {
		cseq++
		return a.introduce(&message.Message{Method: "SUBSCRIBE", URI: uri}).
			Set("Via", a.via()).Set("Max-Forwards", "70").Set("From", from).Set("To", "<"+uri+">").
			Set("Call-ID", callID).Set("CSeq", fmt.Sprint(cseq, " SUBSCRIBE")).
			Set("Event", "dialog").Set("Accept", "application/dialog-info+xml").Set("Expires", "3600")
	}, a.currentServer(), timeout).Status
}
