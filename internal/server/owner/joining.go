package owner

import (
	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster/peer"
)

// startJoining brings the other call of an attended transfer to this server. It asks for as long as the call waits.
func (o *Owner) startJoining(c *hosted, other ident.CallID) {
	o.stopJoining(c)
	if other == c.id || o.joins[other] != nil {
		c.queue = append(c.queue, call.JoinFailed{})
		return
	}
	c.joining, o.joins[other] = other, c
	until := o.Now().Add(call.JoinTime)
	var ask func()
	ask = func() {
		if o.Now().After(until) {
			o.stopJoining(c)
			return
		}
		c.joinWait.Start(o.Loop, answerTime, ask)
		o.Router.Route(peer.ToOwner{Call: other, YieldTo: o.Self})
	}
	ask()
}

func (o *Owner) stopJoining(c *hosted) {
	delete(o.joins, c.joining)
	c.joining = ""
	c.joinWait.Stop()
}

// FailJoin tells the call that waits for another, if any does, that the other is over.
func (o *Owner) FailJoin(other ident.CallID) {
	if c := o.joins[other]; c != nil {
		o.stopJoining(c)
		o.feed(c, call.JoinFailed{})
	}
}

// tryJoin is called for an idle call, which may be either of the two.
func (o *Owner) tryJoin(idle *hosted) {
	c := idle
	if waiting := o.joins[idle.id]; waiting != nil {
		c = waiting
	}
	other := o.calls[c.joining]
	if other == nil || !c.joinable() || !other.joinable() {
		return
	}
	o.stopJoining(c)
	own, others := c.machine.Join(o.env(c), other.machine)
	own.Save, others.Save = true, true
	// The call that gives a leg goes first: it must let go of the leg's anchor before the other can install it.
	giver, taker := other.outcome(others), c.outcome(own)
	if own.Yields {
		giver, taker = taker, giver
	}
	o.save(giver, taker)
}

func (c *hosted) joinable() bool { return !c.busy && len(c.queue) == 0 && c.admitted() }
