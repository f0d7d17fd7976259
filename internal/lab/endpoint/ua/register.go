package ua

import (
	"fmt"
	"time"

	"github.com/emiago/sipgo/sip"

	"stayline/internal/lab/trace"
)

// Real phones wait this long after a REGISTER fails without Retry-After.
const shortestRetry, longestRetry = 30 * time.Second, 60 * time.Second

// Registration keeps one flow of a phone registered, from its boot until it is switched off.
type Registration struct {
	// Params follow the URI of its contact.
	Params   string
	agent    *Agent
	flow     Flow
	index    int
	interval int
	callID   string
	tag      string
	sequence uint32
	attempts int // Only the newest attempt's result counts.
	cancel   func()

	// Until is the end of the last expiry granted.
	Until time.Time
}

// NewRegistration prepares to register the agent's flow with the given index.
func (a *Agent) NewRegistration(index int, interval time.Duration) *Registration {
	return &Registration{
		agent: a, flow: a.Flows[index], index: index, interval: int(interval.Seconds()),
		callID: a.World.token(), tag: a.World.token(), cancel: nothing,
	}
}

// Stop sends nothing, as when the power or the connection is lost.
func (r *Registration) Stop() {
	r.attempts++
	r.cancel()
}

// Register sends a REGISTER now, and further ones as they fall due.
func (r *Registration) Register(reason trace.Reason) {
	r.Stop()
	a, attempt := r.agent, r.attempts
	event := &trace.Registration{Phone: a.Party.Phone, Second: r.index > 0, Server: r.flow.Server(), Reason: reason, Started: a.World.Now()}
	contact := "Contact: <" + a.contactURI(r.flow) + r.Params + ">"
	headers := []string{fmt.Sprintf("Expires: %d", r.interval), allow}
	if len(a.Flows) > 1 { // RFC 5626 §4.2.1.
		contact += fmt.Sprintf(`;reg-id=%d;+sip.instance="<urn:uuid:00000000-0000-4000-8000-%012x>"`, r.index+1, a.Party.Phone)
		headers = append(headers, "Supported: outbound, path")
	}
	next := func() uint32 {
		r.sequence++
		return r.sequence
	}
	record := "<sip:" + a.User + "@" + a.Domain + ">"
	a.send(&outgoing{
		method: "REGISTER", uri: "sip:" + a.Domain, from: record + ";tag=" + r.tag, to: record, callID: r.callID,
		sequence: next(), nextSequence: next, headers: append(headers, contact), flow: r.flow, next: r.flow.Server(),
	}, func(_ *client, result reply) {
		if attempt == r.attempts && final(result.status) {
			r.conclude(event, result)
		}
	})
}

// final says whether a reply's status ends its transaction; 0 is a timeout.
func final(status int) bool { return status == 0 || status >= sip.StatusOK }

func success(status int) bool { return status/100 == 2 }

func (r *Registration) conclude(event *trace.Registration, result reply) {
	world := r.agent.World
	event.Status = result.status
	wait, reason := world.Between(shortestRetry, longestRetry), trace.Retry
	if success(result.status) {
		event.Expires = r.granted(result.Message)
		expiry := time.Duration(event.Expires) * time.Second
		r.Until, wait, reason = world.Loop.Now().Add(expiry), expiry*9/10, trace.Refresh
	} else if result.Message != nil {
		if asked, ok := result.retryAfter(); ok {
			wait = asked
		}
	}
	world.Log(trace.Event{Registration: event})
	r.cancel = world.Loop.After(max(wait, t1), func() { r.Register(reason) })
}

// granted finds our contact's expiry. A registrar that rewrites the contact is taken to have granted what was asked.
func (r *Registration) granted(response *Message) int {
	for _, contact := range response.Contacts() {
		if address, _ := Address(contact.Address); address == r.flow.SentBy() {
			return response.Expiry(contact, r.interval)
		}
	}
	return r.interval
}
