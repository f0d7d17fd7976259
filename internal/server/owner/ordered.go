package owner

import (
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/call/order"
)

const (
	// maxOrdered bounds the orders of one call that wait for their answers.
	maxOrdered = 16
	// confirmEvery is how often an order that has been saved looks whether the holders have followed it.
	confirmEvery = 2 * time.Millisecond
)

// awaitedOrder is an order from the API that has no answer yet.
type awaitedOrder struct {
	done    func(refusal order.Refusal, answered bool)
	refusal *order.Refusal // Set once its step is carried out.
}

// Order gives a call an order. It calls done once that is saved and every holder and standby has the call's anchors as they
// then are. Without an answer the order may or may not have been carried out, and is to be repeated to whoever owns the call.
func (o *Owner) Order(id ident.CallID, given order.Order, done func(refusal order.Refusal, answered bool)) {
	c := o.calls[id]
	if c == nil || !c.admitted() || len(c.ordered) == maxOrdered {
		done("", false)
		return
	}
	c.ordered = append(c.ordered, awaitedOrder{done: done})
	o.feed(c, call.Ordered{Order: given})
}

// obeyed follows the step of the call's oldest order that had not had one.
func (o *Owner) obeyed(c *hosted, refusal *order.Refusal) {
	i := slices.IndexFunc(c.ordered, func(a awaitedOrder) bool { return a.refusal == nil })
	if i < 0 {
		return
	}
	if c.ordered[i].refusal = refusal; i == 0 {
		o.answerOrders(c, confirmEvery)
	}
}

func (o *Owner) answerOrders(c *hosted, wait time.Duration) {
	if len(c.ordered) > 0 && slices.ContainsFunc(c.anchors, func(a *anchor) bool { return a.ticket != 0 || a.addressEpoch == 0 }) {
		o.Loop.After(wait, func() { o.answerOrders(c, min(wait*3/2, answerTime/4)) })
		return
	}
	for len(c.ordered) > 0 && c.ordered[0].refusal != nil {
		first := c.ordered[0]
		c.ordered = c.ordered[1:]
		first.done(*first.refusal, true)
	}
}

func (c *hosted) dropOrders() {
	for _, awaited := range c.ordered {
		awaited.done("", false)
	}
	c.ordered = nil
}
