package owner

import (
	"cmp"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
	"stayline/internal/server/part"
	"stayline/internal/sip/txn"
)

// The audio of a call whose 200 had our offer needs the answer in the ACK. So while that is due, the call is not
// handed over, and the ACK goes ahead of what waits already.

// noteOffer follows the sending of each step's messages.
func (o *Owner) noteOffer(c *hosted) {
	if c.machine.AwaitsAnswer() {
		c.offeredAt = cmp.Or(c.offeredAt, o.Now())
	} else {
		c.offeredAt = time.Time{}
	}
}

// expectsAnswer reports whether such an ACK is due, which would wait out a handover.
func (o *Owner) expectsAnswer(c *hosted) bool {
	return o.Now().Sub(txn.Latest(c.yieldedAt, c.offeredAt)) < o.Allow(answerTime, part.WriteTrips) && c.machine.AwaitsAnswer()
}

// hurryAnswer reports whether the ACK waits, and puts it ahead of reports, timers and responses.
func (c *hosted) hurryAnswer() bool {
	for i, event := range c.queue {
		switch e := event.(type) {
		case call.Reported, call.Tick:
		case call.Received:
			request, is := e.Message.(*sipgo.Request)
			if !is {
				continue
			}
			if !request.IsAck() || !c.machine.AwaitsAnswer() {
				return false
			}
			c.queue = slices.Insert(slices.Delete(c.queue, i, i+1), 0, event)
			return true
		default:
			return false
		}
	}
	return false
}
