package owner

import (
	"slices"
	"sync"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster/peer"
	"stayline/internal/server/part"
	"stayline/internal/server/router"
	"stayline/internal/sip"
	"stayline/internal/sip/txn"
)

// Deliver takes the message if this server runs its call. Word of a refusal is for the call that has responded, and so
// does not wait for the write of one that a repeated INVITE began anew.
func (o *Owner) Deliver(message peer.ToOwner) bool {
	c := o.calls[message.Call]
	if c == nil || message.Refused && !c.admitted() {
		return false
	}
	o.deliver(c, message)
	return true
}

// passOn is for a message whose call is dropped. If this server has claimed the call since, a look-up would hold the
// message until that call's end.
func (o *Owner) passOn(message peer.ToOwner) {
	if !o.Deliver(message) {
		o.Router.LookUp(message)
	}
}

// Wake has a call take a step, and reports whether this server runs it.
func (o *Owner) Wake(id ident.CallID) bool {
	c := o.calls[id]
	if c != nil {
		o.feed(c, call.Tick{})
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
		o.askedFor(c, message)
	}
}

func (o *Owner) deliverSIP(c *hosted, message peer.ToOwner) {
	received := message.SIP
	if res, ok := received.Message.(*sipgo.Response); ok {
		c.noteResponse(res)
	}
	taker := o.calls[c.joined]
	switch trunk := c.machine.TriedAgain(received.Message, received.Flow); {
	case trunk != "" && !received.Rerouted:
		o.Router.TryAgain(message, trunk)
	case c.machine.Claims(received.Message):
		o.feedSIP(c, received)
	case !received.Rerouted && c.busy && taker != nil && taker.machine.Claims(received.Message): // The store names it only once the join is saved.
		rerouted := *received
		rerouted.Rerouted = true
		o.deliver(taker, peer.ToOwner{Call: taker.id, SIP: &rerouted})
	case !received.Rerouted:
		o.Router.Reroute(message, func() {
			if o.runs(c) {
				o.feedSIP(c, received)
			} else { // The call ended or moved during the read.
				o.Router.Route(message)
			}
		})
	}
}

func (o *Owner) feedSIP(c *hosted, received *peer.SIP) {
	o.trace(c, received)
	// A hang-up is dated by what the call knows of the fault. Other messages keep their place: one may show that its
	// end was there, which the call would doubt after the move.
	if tellsOfHangUp(received.Message) {
		o.tellMoves(c)
		c.hangUpAt = txn.Earliest(c.hangUpAt, received.At)
	}
	o.feed(c, received.Received())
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

var traceRooms = sync.Pool{New: func() any { return new([]byte) }}

func (o *Owner) flushTrace(c *hosted) {
	for _, received := range c.untraced {
		room := traceRooms.Get().(*[]byte)
		*room = sip.AppendText((*room)[:0], received.Message)
		o.Trace(c.id, max(c.epoch, 1), received.At, received.Flow, false, *room)
		traceRooms.Put(room)
	}
	c.untraced = slices.Delete(c.untraced, 0, len(c.untraced))
}

func (o *Owner) feed(c *hosted, event call.Event) {
	if _, tick := event.(call.Tick); tick && len(c.queue) > 0 { // Every step runs the timers.
		return
	}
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
