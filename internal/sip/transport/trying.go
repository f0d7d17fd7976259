package transport

import (
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/clock"
	"stayline/internal/sip"
	"stayline/internal/sip/connection"
)

// A response may wait for seconds for a slow store, and a phone takes a connection that stays silent for dead.

// awaitResponses is called with the lock held.
func (c *stream) awaitResponses() {
	if !c.responsesAwaited {
		c.responsesAwaited = true
		time.AfterFunc(connection.TryingAfter, c.reassure)
	}
}

// reassure sends 100 Trying for each request that has waited long. An INVITE gets only a line end, since a 100 would stop its
// timer though no call may ever answer. Neither counts as a response, so an heir still handles the request.
func (c *stream) reassure() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.noteAcknowledged()
	overdue, next := c.state.Overdue(clock.BootNow())
	for _, data := range overdue {
		message, _ := sip.Parse(data) // It has been parsed before.
		if request, is := message.(*sipgo.Request); is && !request.IsInvite() {
			c.state.Enqueue(connection.Message{Packet: sip.Reply(request, c.flow, sipgo.StatusTrying, "Trying")})
			c.writer.start()
		} else {
			c.writer.pong()
		}
	}
	if c.responsesAwaited = next > 0; c.responsesAwaited {
		time.AfterFunc(next, c.reassure)
	}
}
