package owner

import (
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
)

// An end hangs up once it has had no response or no ACK for 32 s. These keep a slow store from causing that.
const (
	// backlogTime is how long a message may wait before its call takes several steps to a save. Events can come faster than saves end.
	backlogTime = 5 * time.Second
	// ackPatience is how long a 200 may wait for its step.
	ackPatience = 10 * time.Second
)

// AcknowledgeOverdue must be called often. It sends the ACKs and the answers to challenges that a slow store holds up, and that
// need no save.
func (o *Owner) AcknowledgeOverdue() {
	if o.Outages.Suspended() {
		return
	}
	due := o.Now().Add(-ackPatience)
	var waiting []*hosted
	for _, c := range o.calls {
		if c.busy && len(c.queue) > 0 && c.admitted() && !c.broken {
			waiting = append(waiting, c)
		}
	}
	slices.SortFunc(waiting, byID)
	for _, c := range waiting {
		for _, event := range c.queue {
			received, is := event.(call.Received)
			if is && c.heir == 0 && c.joining == nil && !c.unstarted() {
				for _, message := range c.machine.Reauthenticate(o.env(c), received) {
					o.sendToEnd(c, message)
				}
			}
			if is && received.At.After(c.acknowledged) && !received.At.After(due) {
				for _, ack := range c.machine.Acknowledge(o.env(c), received) {
					o.send(c, ack)
				}
			}
		}
		c.acknowledged = due
	}
}

// sharesSave reports whether a step that needs a save should leave that, and its messages, to the next.
func (o *Owner) sharesSave(st step) bool {
	c, late := st.call, false
	for _, event := range c.queue {
		if received, is := event.(call.Received); is {
			// The step of a REFER may be revoked, with all its messages.
			late = o.Now().Sub(received.At) > backlogTime && received.Message.CSeq().MethodName != sipgo.REFER
			break
		}
	}
	return late && st.effects.OnlyTalks() && c.machine.Settled()
}
