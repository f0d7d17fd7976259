package owner

import (
	"slices"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
	"stayline/internal/cluster/peer"
	"stayline/internal/server/part"
	"stayline/internal/server/router"
	"stayline/internal/sip/txn"
)

// Deliver takes the message if this server runs its call.
func (o *Owner) Deliver(message peer.ToOwner) bool {
	c := o.calls[message.Call]
	if c != nil {
		o.deliver(c, message)
	}
	return c != nil
}

func (o *Owner) deliver(c *hosted, message peer.ToOwner) {
	switch {
	case message.Answer != nil:
		o.answered(c, *message.Answer)
	case len(c.queue) >= router.RoomFor(message):
		part.Dropped.WithLabelValues("call").Inc()
	case message.SIP != nil:
		o.deliverSIP(c, message)
	case message.Report != nil:
		o.reportFor(c, *message.Report)
	case message.FlowFailed != nil:
		o.tellMoves(c) // Or the end would seem to have been lost before the fault.
		o.feed(c, call.FlowFailed{Flow: *message.FlowFailed, Untaken: message.Untaken})
	case message.Hint != nil: // Each older one would cost a save to find its agent taken, while later callers pass.
		c.queue = slices.DeleteFunc(c.queue, func(event call.Event) bool { _, older := event.(call.Hinted); return older })
		o.feed(c, call.Hinted{Hint: *message.Hint})
	case message.HangUp:
		o.feed(c, call.HangUp{})
	case message.Told != nil:
		o.feed(c, call.Told{Message: *message.Told})
	case message.Refused:
		o.feed(c, call.Refused{})
	case message.YieldTo != 0:
		o.yield(c, message.YieldTo)
	}
}

func (o *Owner) deliverSIP(c *hosted, message peer.ToOwner) {
	received := message.SIP
	if res, ok := received.Message.(*sipgo.Response); ok {
		c.noteResponse(res)
	}
	feed := func() {
		o.trace(c, received)
		// A hang-up is dated by what the call knows of the fault. Other messages keep their place: one may show that its
		// end was there, which the call would doubt after the move.
		if tellsOfHangUp(received.Message) {
			o.tellMoves(c)
			c.hangUpAt = txn.Earliest(c.hangUpAt, received.At)
		}
		o.feed(c, received.Received())
	}
	taker := o.calls[c.joined]
	switch trunk := c.machine.TriedAgain(received.Message, received.Flow); {
	case trunk != "" && !received.Rerouted:
		o.Router.TryAgain(message, trunk)
	case c.machine.Claims(received.Message):
		feed()
	case !received.Rerouted && c.busy && taker != nil && taker.machine.Claims(received.Message): // The store names it only once the join is saved.
		rerouted := *received
		rerouted.Rerouted = true
		o.deliver(taker, peer.ToOwner{Call: taker.id, SIP: &rerouted})
	case !received.Rerouted:
		o.Router.Reroute(message, func() {
			if o.runs(c) {
				feed()
			} else { // The call ended or moved during the read.
				o.Router.Route(message)
			}
		})
	}
}

func tellsOfHangUp(m sipgo.Message) bool {
	if response, ok := m.(*sipgo.Response); ok {
		return response.StatusCode == sipgo.StatusCallTransactionDoesNotExists
	}
	return m.CSeq().MethodName == sipgo.BYE
}

func (o *Owner) trace(c *hosted, received *peer.SIP) {
	if o.Trace == nil {
		return
	}
	if c.untraced = append(c.untraced, received); !o.Loop.Behind() || c.busy {
		o.flushTrace(c)
	}
}

func (o *Owner) flushTrace(c *hosted) {
	for _, received := range c.untraced {
		o.Trace(c.id, max(c.epoch, 1), received.At, received.Flow, false, received.Text())
	}
	c.untraced = slices.Delete(c.untraced, 0, len(c.untraced))
}

func (o *Owner) feed(c *hosted, event call.Event) {
	if o.runs(c) {
		if c.queue = append(c.queue, event); !c.admitted() {
			c.keepEnding(event)
		}
		if _, routine := event.(call.Reported); !routine {
			o.wake(c)
		}
		o.run(c)
	}
}
