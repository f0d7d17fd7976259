package agent

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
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
func (a *Agent) Register(seconds int) history.Registration { return a.register(0, seconds) }

func (a *Agent) register(flow, seconds int) history.Registration {
	result, binding := history.Registration{Party: a.Name, Flow: flow}, &a.bindings[flow]
	result.From = history.Now()
	server, patience := a.currentServer(), timeout
	if a.Fixed {
		patience = t2
	}
	if a.TwoFlows {
		server = a.Servers[flow]
	}
	self := fmt.Sprintf("<sip:%s@%s>", a.User, a.Domain)
	response := a.authenticate(func() *message.Message {
		binding.cseq++
		request := (&message.Message{Method: "REGISTER", URI: "sip:" + a.Domain}).
			Set("Via", a.via()).Set("Max-Forwards", "70").Set("From", self+";tag=r").Set("To", self).
			Set("Call-ID", binding.callID).Set("CSeq", fmt.Sprint(binding.cseq, " REGISTER")).
			Set("Contact", a.contact()).Set("Expires", strconv.Itoa(seconds))
		if a.TwoFlows {
			instance := fmt.Sprintf("00000000-0000-4000-8000-%x%04x", a.Local.As4(), a.Address().Port())
			request.Set("Supported", "outbound").Set("Contact", fmt.Sprintf(`%s;+sip.instance="<urn:uuid:%s>";reg-id=%d`, a.contact(), instance, flow+1))
		}
		return request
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
	choices := a.Servers
	if a.TwoFlows {
		choices = choices[:2]
	}
	if a.Fixed && a.server == silent {
		a.server = choices[(slices.Index(choices, silent)+1)%len(choices)]
	}
}

// StayRegistered refreshes at 90% of each grant, as common phones do, until ctx ends.
func (a *Agent) StayRegistered(ctx context.Context, seconds int) {
	var others sync.WaitGroup
	defer others.Wait()
	if a.TCP { // not sooner, since a server resets a connection that stays silent
		go a.stayConnected()
	}
	if a.TwoFlows {
		others.Go(func() { a.refresh(ctx, 1, seconds) })
	}
	a.refresh(ctx, 0, seconds)
}

func (a *Agent) refresh(ctx context.Context, flow, seconds int) {
	for {
		result := a.register(flow, seconds)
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
