package owner

import (
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/level"
	"stayline/internal/base/panics"
	"stayline/internal/base/spare"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/media"
	"stayline/internal/sip/lamps"
)

// stepsInARow is how many steps one call takes before the loop serves the others. A call that rings hundreds of devices
// gathers hundreds of events during one save, and would else keep the loop for so long that it is taken for hung.
const stepsInARow = 32

// run steps the call until it has nothing to do, waits for the store, or has had its share of the loop.
func (o *Owner) run(c *hosted) {
	defer panics.Escalate() // A call that it left busy would never get its record.
	o.Outages.NoticeStall()
	for taken := 0; o.idle(c); taken++ {
		switch {
		case c.broken:
			o.endBroken(c)
		case len(c.queue) > 0 && (!c.hurryAnswer() && o.Loop.Behind() || taken >= stepsInARow):
			o.stepLater(c)
			return
		case len(c.queue) > 0:
			env := o.env(c)
			o.apply(o.step(c, env, c.begin(env)))
		case c.heir != 0 && c.admitted() && !c.withholds() && !o.expectsAnswer(c) && !o.Store.Owes(c.id) && o.delivered(c):
			o.handOver(c)
		case c.saveDue && c.admitted() && c.background == nil:
			o.saveInBackground(c)
		default:
			o.tryJoin(c)
			return
		}
	}
}

func (o *Owner) idle(c *hosted) bool { return o.runs(c) && !c.busy && !o.Outages.Suspended() }

// begin takes the call's next event, and sets the step's Backlog. Every step runs the timers, so no message waits out the
// saves of a Tick.
func (c *hosted) begin(env *call.Env) call.Event {
	event := c.queue[0]
	c.queue, c.busy = slices.Delete(c.queue, 0, 1), true
	env.Backlog = max(env.Backlog, c.progress.take(event, len(c.queue), env.Now))
	if _, tick := event.(call.Tick); tick && len(c.queue) > 0 {
		if _, message := c.queue[0].(call.Received); message {
			return c.begin(env)
		}
	}
	return event
}

// step touches nothing but the call, and may run beside other calls' steps.
func (o *Owner) step(c *hosted, env *call.Env, event call.Event) step {
	o.flushTrace(c)
	return c.outcome(c.machine.Step(env, event), env.View.Level)
}

// stepOn takes the next step, whose save stands for the last one's too. An end's message would else wait out a save
// for each event before it, and be lost with the server in that time.
func (o *Owner) stepOn(last step) step {
	c := last.call
	env := o.env(c)
	o.flushTrace(c)
	effects := c.machine.Step(env, c.begin(env))
	effects.Save = true
	effects.Follow(last.effects)
	return c.outcome(effects, env.View.Level)
}

func (c *hosted) hasMessage() bool {
	return slices.ContainsFunc(c.queue, func(event call.Event) bool { _, is := event.(call.Received); return is })
}

// outcome works out all that carrying out the effects needs from the call's value.
func (c *hosted) outcome(effects call.Effects, l level.Level) step {
	st := step{call: c, effects: effects, saves: effects.Save || effects.Txn != nil || effects.Notes != nil || effects.Record != nil || effects.Done && c.admitted()}
	if c.delivery.prepare(effects.Send, &c.summary) && c.admitted() {
		st.saves = true
	}
	st.deadline = c.machine.Deadline()
	if !effects.Done && (st.saves || c.admitted()) {
		st.room = spareAnchors.Get()
		st.anchors, st.dialogs = c.machine.AnchorsIn(st.room[:0]), c.machine.Dialogs()
	}
	if !effects.Done && st.saves {
		st.value = c.machine.Encode(l)
	}
	if st.saves {
		st.summary, st.help = c.delivery.list(c.machine.Summary()), c.emergency || c.machine.SeeksHelp()
	}
	if st.saves && !st.summary.Ended && (st.summary.Answered || slices.ContainsFunc(st.anchors, func(s media.Spec) bool { return s.Bridges() })) {
		st.audio = codec.Encode(level.Trim(l, st.anchors))
	}
	return st
}

func (o *Owner) env(c *hosted) *call.Env {
	return &call.Env{
		Now: o.Now(), Node: o.Name, Self: o.Self, View: o.viewFor(c), Directory: o.Directory(), Rand: o.Rand, CallKey: o.CallKey,
		Home: o.home(), TLSPort: o.TLSPort, Trunks: o.Trunks, SentAt: c.sentAt, Backlog: o.lag(),
	}
}

// anchorRoom is enough for the anchors of most calls.
type anchorRoom [2]media.Spec

var spareAnchors spare.Pool[anchorRoom]

// step is a call and the effects of its last step, none of which has been carried out.
type step struct {
	call     *hosted
	effects  call.Effects
	saves    bool
	help     bool // It need not wait long for its save: see package spool.
	anchors  []media.Spec
	room     *anchorRoom // Where they may lie, until carryOut has used them. Whoever keeps one copies it.
	dialogs  []lamps.Dialog
	deadline time.Time
	// If it saves: the encoded call, and what its ownership record says of it.
	value, audio []byte
	summary      cluster.CallSummary
}

// apply is the one place that holds to "store first, then send".
func (o *Owner) apply(st step) {
	if o.Loop.Progress(); o.halt(st) {
		return
	}
	if st.effects.FirstAudio && st.effects.Notes == nil { // A recording that begins now is stored first.
		o.syncAnchors(st.call, st.anchors)
	}
	switch {
	case st.effects.SaveAside:
		st.saves, st.call.saveDue = false, true
		o.carryOut(st)
	case st.saves && st.call.admitted() && (st.effects.Deferrable && st.call.hasMessage() || o.sharesSave(st)):
		o.apply(o.stepOn(st))
	case st.saves && st.effects.Done:
		o.remove(st)
	case st.saves:
		o.save(st)
	default:
		o.carryOut(st)
	}
}

func (o *Owner) carryOut(st step) {
	c, effects := st.call, st.effects
	if effects.Done || c.admitted() {
		o.syncAnchors(c, st.anchors)
	}
	if st.room != nil {
		spareAnchors.Put(st.room)
	}
	if c.sentAt = o.Now(); st.saves {
		o.noteSaved(c)
	}
	for _, message := range c.current(effects.Send) {
		o.sendToEnd(c, message)
	}
	if o.show(c, st.dialogs); effects.Done {
		o.drop(c)
		o.ask(c, call.Effects{Requests: effects.Requests})
		return
	}
	o.noteOffer(c)
	o.ask(c, effects)
	if effects.SaveSoon {
		o.saveSoon(c)
	}
	o.schedule(c, st.deadline)
	c.busy = false
}

// ask starts the call's lookups and allocations.
func (o *Owner) ask(c *hosted, effects call.Effects) {
	for _, phone := range effects.Locate {
		o.locate(c, phone)
	}
	for _, host := range effects.Resolve {
		o.Resolve(host, func(remotes []netip.AddrPort) { o.feedLater(c, call.Resolved{Host: host, Remotes: remotes}) })
	}
	for _, allocation := range effects.Allocate {
		o.allocate(c, allocation)
	}
	for _, anchor := range effects.Ask {
		o.askAnchor(c, anchor, askTries)
	}
	for _, stay := range effects.Stays {
		o.Orders.Submit(o.order(c, stay.IP, peer.ToHolder{Stay: stay.For}))
	}
	for _, request := range effects.Requests {
		if obeyed, is := request.(call.Obeyed); is {
			o.obeyed(c, &obeyed.Refusal)
		} else {
			o.Serve(request, func(event call.Event) { o.feedLater(c, event) })
		}
	}
	if effects.Join != "" {
		o.startJoining(c, effects.Join)
	}
}

// feedLater may be called from any goroutine.
func (o *Owner) feedLater(c *hosted, event call.Event) { o.Loop.Post(func() { o.feed(c, event) }) }

func (o *Owner) order(c *hosted, ip netip.Addr, order peer.ToHolder) peer.ToHolder {
	order.Call, order.Owner, order.Epoch, order.IP = c.id, o.Self, c.epoch, ip
	return order
}

func (o *Owner) schedule(c *hosted, deadline time.Time) {
	switch {
	case deadline.IsZero():
		c.tick.Stop()
	case !c.tick.Running() || !deadline.Equal(c.tickAt):
		c.tickAt = deadline
		c.tick.Start(o.Loop, deadline.Sub(o.Now()), func() { o.feed(c, call.Tick{}) })
	}
}
