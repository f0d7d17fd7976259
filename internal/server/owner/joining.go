package owner

import (
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster/peer"
)

// joining is the search for the other call of an attended transfer or a pickup. A dialog's tag names the call in which
// it began. If it is no longer there, it is in one of those that took a leg from that call.
type joining struct {
	// tried begins with the call that the tag names. Its last is being asked for.
	tried   []ident.CallID
	until   time.Time
	failure call.JoinFailed
}

func (j *joining) other() ident.CallID { return j.tried[len(j.tried)-1] }

// startJoining brings the other call to this server. It asks for as long as the call waits.
func (o *Owner) startJoining(c *hosted, other ident.CallID) {
	o.stopJoining(c)
	if other == c.id || o.joins[other] != nil {
		c.queue = append(c.queue, call.JoinFailed{})
		return
	}
	c.joining = &joining{until: o.Now().Add(call.JoinTime)}
	o.seek(c, other)
}

func (o *Owner) seek(c *hosted, other ident.CallID) {
	j := c.joining
	j.tried, o.joins[other] = append(j.tried, other), c
	var ask func()
	ask = func() {
		if o.Now().After(j.until) {
			o.stopJoining(c)
			return
		}
		c.joinWait.Start(o.Loop, answerTime, ask)
		o.Router.Route(peer.ToOwner{Call: other, YieldTo: o.Self, YieldFor: c.id})
	}
	ask()
}

// askedFor takes another call's request for this one.
func (o *Owner) askedFor(c *hosted, request peer.ToOwner) {
	if request.Instead {
		if c.joining == nil || request.YieldTo == o.Self {
			return
		}
		o.stopJoining(c) // It asks again where it arrives.
	}
	c.yieldFor = request.YieldFor
	o.yield(c, request.YieldTo)
}

// summonAsker keeps a call whose handover waits for an end that is out of reach, and has the call that wants it come here.
func (o *Owner) summonAsker(c *hosted) {
	if asker := c.yieldFor; asker != "" && !c.offered && !o.Draining() {
		c.heir, c.yieldFor, c.yieldedAt = 0, "", time.Time{}
		o.Router.Route(peer.ToOwner{Call: asker, YieldTo: o.Self, Instead: true})
	}
}

func (o *Owner) stopSeeking(c *hosted) {
	if c.joining != nil && o.joins[c.joining.other()] == c {
		delete(o.joins, c.joining.other())
	}
	c.joinWait.Stop()
}

func (o *Owner) stopJoining(c *hosted) {
	o.stopSeeking(c)
	c.joining = nil
}

// seekFurther goes on to the next call that may have the dialog, or else fails the join.
func (o *Owner) seekFurther(c *hosted) {
	j := c.joining
	o.stopSeeking(c)
	o.Store.Takers(j.tried[0], func(takers []ident.CallID, _ error) { // After an error there are none.
		if c.joining != j {
			return
		}
		if i := slices.IndexFunc(takers, func(id ident.CallID) bool {
			return id != c.id && o.joins[id] == nil && !slices.Contains(j.tried, id)
		}); i >= 0 {
			o.seek(c, takers[i])
			o.run(c)
			return
		}
		o.stopJoining(c)
		o.feed(c, j.failure)
	})
}

// FailJoin tells the call that waits for another, if any does, that the other is over.
func (o *Owner) FailJoin(other ident.CallID) {
	if c := o.joins[other]; c != nil {
		o.seekFurther(c)
	}
}

// tryJoin is called for an idle call, which may be either of the two.
func (o *Owner) tryJoin(idle *hosted) {
	c := idle
	if waiting := o.joins[idle.id]; waiting != nil {
		c = waiting
	}
	if c.joining == nil || o.joins[c.joining.other()] != c {
		return
	}
	other := o.calls[c.joining.other()]
	if other == nil || !c.joinable() || !other.joinable() {
		return
	}
	if !c.machine.Seeks(other.machine) {
		c.joining.failure.NoDialog = true
		o.seekFurther(c)
		return
	}
	o.stopJoining(c)
	env := o.env(c)
	env.OthersSentAt = other.sentAt
	own, others := c.machine.Join(env, other.machine)
	own.Save, others.Save = true, true
	c.joined, other.joined = other.id, c.id
	// The call that gives a leg goes first: it must let go of the leg's anchor before the other can install it.
	giver, taker := other.outcome(others, o.View.Level), c.outcome(own, o.View.Level)
	if own.Yields {
		giver, taker = taker, giver
	}
	o.save(giver, taker)
}

// joinable is false while a request waits in its lane, since the leg's next one would leave from the other call's.
func (c *hosted) joinable() bool {
	return !c.busy && len(c.queue) == 0 && c.admitted() && c.findLane((*lane).waits) == nil
}
