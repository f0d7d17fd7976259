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
	// stallTime is how long a step may wait for its save before the sessions are kept up without it.
	stallTime = 2 * time.Second
	// ackPatience is how long a 200 may wait for its step.
	ackPatience = 10 * time.Second
	// requestPatience is how long a request may go without a response. On UDP four of its copies pass that age in time.
	requestPatience = 26 * time.Second
)

// AcknowledgeOverdue must be called often. It sends what a slow store holds up for ends, and what needs no save.
func (o *Owner) AcknowledgeOverdue() {
	if o.Outages.Suspended() {
		return
	}
	var waiting []*hosted
	now := o.Now()
	for _, c := range o.calls {
		if (c.busy || c.late(now)) && c.admitted() && !c.broken {
			waiting = append(waiting, c)
		}
	}
	slices.SortFunc(waiting, byID)
	for _, c := range waiting {
		var messages []call.Received
		for i, event := range append([]call.Event{c.progress.last}, c.queue...) {
			if received, is := event.(call.Received); is && (i > 0 || c.busy) {
				o.answerMeanwhile(c, received, i == 0, now)
				messages = append(messages, received)
			}
		}
		if c.acknowledged = now; c.mayChange() && (c.late(now) || now.Sub(c.progress.lastAt) >= stallTime) {
			o.sustain(c, messages)
		}
	}
}

// nextMessage returns the first message that waits for its step, if one does.
func (c *hosted) nextMessage() (call.Received, bool) {
	for _, event := range c.queue {
		if received, is := event.(call.Received); is {
			return received, true
		}
	}
	return call.Received{}, false
}

// late reports whether a message has waited for backlogTime, whether for the store or for the loop.
func (c *hosted) late(now time.Time) bool {
	received, waits := c.nextMessage()
	return waits && now.Sub(received.At) > backlogTime
}

// mayChange is false while the call's stored value is in use.
func (c *hosted) mayChange() bool { return c.heir == 0 && c.joining == nil && !c.unstarted() }

// sustain keeps the call's sessions up, and makes room in its queue for the messages that this takes.
func (o *Owner) sustain(c *hosted, waiting []call.Received) {
	for _, message := range c.machine.Sustain(o.env(c), waiting) {
		if o.sendToEnd(c, message); c.busy && message.Repeated && !slices.Contains(c.overtaken, message.Leg) {
			c.overtaken = append(c.overtaken, message.Leg)
		}
	}
	c.queue = slices.DeleteFunc(c.queue, func(event call.Event) bool {
		received, is := event.(call.Received)
		return is && (received.Message.CSeq().MethodName == sipgo.ACK || c.acknowledged.Sub(received.At) >= requestPatience) && c.machine.Spent(received)
	})
}

// current returns a saved step's messages without the requests that sustain has overtaken.
func (c *hosted) current(messages []call.Message) []call.Message {
	overtaken := c.overtaken
	c.overtaken = nil
	return slices.DeleteFunc(messages, func(m call.Message) bool { return m.Repeated && slices.Contains(overtaken, m.Leg) })
}

// answerMeanwhile is for a message that waits for its step, or whose step waits for its save.
func (o *Owner) answerMeanwhile(c *hosted, received call.Received, stepped bool, now time.Time) {
	ranOut := func(patience time.Duration) bool {
		due := received.At.Add(patience)
		return due.After(c.acknowledged) && !due.After(now)
	}
	if !stepped && c.mayChange() {
		for _, message := range c.machine.Reauthenticate(o.env(c), received) {
			o.sendToEnd(c, message)
		}
	}
	var answers []call.Message
	if !stepped && ranOut(ackPatience) {
		answers = c.machine.Acknowledge(o.env(c), received)
	}
	if c.mayChange() && ranOut(requestPatience) {
		answers = append(answers, c.machine.Reassure(o.env(c), received)...)
	}
	for _, answer := range answers {
		o.send(c, answer)
	}
}

// sharesSave reports whether a step that needs a save should leave that, and its messages, to the next.
func (o *Owner) sharesSave(st step) bool {
	c := st.call
	next, _ := c.nextMessage() // The step of a REFER may be revoked, with all its messages.
	return c.late(o.Now()) && next.Message.CSeq().MethodName != sipgo.REFER && st.effects.OnlyTalks() && c.machine.Settled()
}
