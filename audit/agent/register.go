package agent

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"stayline/audit/history"
	"stayline/audit/message"
)

// binding is a phone's own registration.
type binding struct {
	callID string
	cseq   int
}

// Register asks for a binding of that many seconds, or with 0 removes it. The caller logs the result.
func (a *Agent) Register(seconds int) history.Registration {
	result := history.Registration{Party: a.Name}
	result.From = history.Now()
	server, patience := a.currentServer(), timeout
	if a.Fixed {
		patience = t2
	}
	self := fmt.Sprintf("<sip:%s@%s>", a.User, a.Domain)
	response := a.authenticate(func() *message.Message {
		a.binding.cseq++
		return (&message.Message{Method: "REGISTER", URI: "sip:" + a.Domain}).
			Set("Via", a.via()).Set("Max-Forwards", "70").Set("From", self+";tag=r").Set("To", self).
			Set("Call-ID", a.binding.callID).Set("CSeq", fmt.Sprint(a.binding.cseq, " REGISTER")).
			Set("Contact", a.contact()).Set("Expires", strconv.Itoa(seconds))
	}, server, patience)
	if response.Status == 0 {
		a.failOver(server)
	}
	granted, _ := strconv.Atoi(cmp.Or(message.Param(response.Get("Contact"), "expires"), response.Get("Expires")))
	result.To, result.Status, result.Granted = history.Now(), response.Status, history.Time(granted)
	return result
}

// failOver leaves a fixed address that did not answer (RFC 3263 §4.3).
func (a *Agent) failOver(silent netip.AddrPort) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.Fixed && a.server == silent {
		a.server = a.Servers[(slices.Index(a.Servers, silent)+1)%len(a.Servers)]
	}
}

// StayRegistered refreshes at 90% of each grant, as common phones do, until ctx ends.
func (a *Agent) StayRegistered(ctx context.Context, seconds int) {
	for {
		result := a.Register(seconds)
		if ctx.Err() != nil {
			return
		}
		a.Log.Add(history.History{Registrations: []history.Registration{result}})
		select {
		case <-time.After(max(time.Second, time.Duration(result.Granted*0.9*1e9))):
		case <-a.reconnected:
		case <-ctx.Done():
			return
		}
	}
}

// acceptRegistration is a carrier's registrar. Its calls then go to the registered Contact.
func (a *Agent) acceptRegistration(request *message.Message, from netip.AddrPort) {
	response := request.Reply(200).Set("To", request.Get("To")+";tag=r")
	for contact := range strings.SplitSeq(strings.Join(request.All("Contact"), ","), ",") {
		if seconds := cmp.Or(message.Param(contact, "expires"), request.Get("Expires")); seconds != "0" {
			a.server = message.Host(message.URI(contact))
			response.Set("Contact", "<"+message.URI(contact)+">;expires="+seconds)
		}
	}
	a.reply(response, from)
}
