package traffic

import (
	"slices"
	"time"

	"github.com/emiago/sipgo/sip"

	"stayline/internal/lab/endpoint/audio"
	"stayline/internal/lab/endpoint/ua"
	"stayline/internal/lab/trace"
)

const earlyMediaShare = 0.5 // Of carriers' ringing.

// call is one call from dialling until its last end is over.
type call struct {
	trace.Call
	intent
	traffic  *Traffic
	tenant   int
	callerID string
	ends     []*end // Those not yet over.
	// pair is the two who talk: at first the caller and whoever answered.
	pair [2]*end

	reserved    []*desk
	outside     string // The number under which a carrier expects it.
	stopWaiting func()
	planned     bool // The plan has failed the call, or the caller chose to give up.

	hearing  hearing
	acting   bool // An action is going on, and no other may start.
	actedAt  time.Time
	transfer *transfer
	solo     solo
	doubted  *transfer // One that its transferor has given up, and that the cluster may yet make.
	// consulted is told when a consultation or a retrieval is answered or fails.
	consulted func()
}

// end is a leg and its user.
type end struct {
	*ua.Leg
	call     *call // Whose record has it.
	talk     *call // The call that it takes part in: another one, once a consultation is joined.
	desk     *desk // Nil at a carrier.
	rtt      time.Duration
	patience time.Duration
	leaving  bool // It has transferred the call.
}

func (c *call) newEnd(d *desk) *end {
	t := c.traffic
	return &end{call: c, talk: c, desk: d, patience: t.Scenario.Patience.Draw(t.World.Random).Duration()}
}

func (e *end) use() ua.Use { return ua.Use{Call: e.call.ID, Quiet: !e.call.Audio, User: e} }

func (e *end) attach(leg *ua.Leg, agent *ua.Agent) {
	e.Leg, e.rtt = leg, agent.Habits.RTT
	e.call.ends = append(e.call.ends, e)
	if e.desk != nil {
		e.desk.busy++
	}
}

func (c *call) reserve(d *desk) {
	d.busy++
	d.expected = c
	c.reserved = append(c.reserved, d)
}

// release stops expecting the call anywhere.
func (c *call) release() {
	t := c.traffic
	for _, d := range c.reserved {
		d.expected = nil
		t.free(d)
	}
	c.reserved = nil
	if rest := slices.DeleteFunc(t.outside[c.outside], func(other *call) bool { return other == c }); len(rest) > 0 {
		t.outside[c.outside] = rest
	} else {
		delete(t.outside, c.outside)
	}
}

func (t *Traffic) free(d *desk) {
	d.busy--
	d.restedAt = t.World.Loop.Now().Add(rest)
}

func (t *Traffic) ringPhone(d *desk, leg *ua.Leg) {
	if d.who.Agent {
		t.ringAgent(d, leg)
		return
	}
	if d.expected == nil {
		leg.Reject(sip.StatusBusyHere)
		return
	}
	d.expected.ring(leg, d, d.Agent)
}

func (t *Traffic) ringCarrier(leg *ua.Leg) {
	from, to := leg.Numbers()
	waiting := t.outside[to]
	// A tenant's forwarded calls all come to one number. Without their caller's, they are taken in order.
	i := slices.IndexFunc(waiting, func(c *call) bool { return c.callerID == from })
	if i < 0 {
		i = slices.IndexFunc(waiting, func(c *call) bool { return c.Rang == 0 })
	}
	if i < 0 {
		leg.Reject(sip.StatusBusyHere)
		return
	}
	waiting[i].ring(leg, nil, t.Carriers[leg.Party.Trunk].Agent)
}

// ring takes an INVITE that belongs to the call.
func (c *call) ring(leg *ua.Leg, d *desk, agent *ua.Agent) {
	t, callee := c.traffic, c.newEnd(d)
	callee.attach(leg, agent)
	if c.transfer != nil {
		c.transfer.ring(callee)
		return
	}
	caller := c.pair[0]
	if v, inMenu := c.solo.(*visit); inMenu {
		v.rang(d)
	} else if c.Rang == 0 {
		c.Rang = leg.Invited
		trips := time.Duration(1)
		if caller.desk != nil {
			trips++ // The challenge.
		}
		c.Setup = max(0, c.Rang.Sub(c.Started)-trips*caller.rtt)
	}
	if leg.Accept(callee.use(), d == nil && t.chance(earlyMediaShare)); leg.Over() {
		return
	}
	audio.Introduce(caller.Stream, callee.Stream)
	wait := c.ringFor
	if c.plan == trace.Busy {
		wait = 0
	} else if len(c.reserved) > 1 { // Somebody is first.
		wait += t.World.Between(0, wait/10)
	}
	t.after(wait, func() { c.react(callee) })
}

func (c *call) react(callee *end) {
	switch {
	case !callee.Ringing():
	case c.plan == trace.Cancel:
		c.hangUp()
	case c.plan == trace.Busy:
		c.planned = true
		callee.Reject(sip.StatusBusyHere)
	case c.plan == trace.NoAnswer:
		c.planned = true
		callee.Reject(sip.StatusTemporarilyUnavailable)
	case c.pair[1] == nil && c.Ended == 0:
		c.pair[1] = callee
		callee.Answer()
	}
}

// helps reports whether the call is placed for another's sake, with which it ends.
func (c *call) helps() bool { return c.Kind == trace.Consultation || c.Kind == trace.Retrieval }

func (c *call) talking() bool { return c.Answered != 0 && c.Ended == 0 }

// Changed implements ua.User.
func (e *end) Changed() {
	c := e.talk
	if e == c.pair[0] && c.Answered == 0 && e.Up() {
		c.answered()
	}
	if c.transfer != nil {
		c.transfer.check()
	}
	if c.solo != nil {
		c.solo.changed(e)
	}
	c.listen()
}

func (c *call) answered() {
	t, caller := c.traffic, c.pair[0]
	c.Status, c.StatusAt, c.Answered = caller.Status, caller.Answered, caller.Answered
	c.stopWaiting()
	c.release()
	switch {
	case c.Kind == trace.Retrieval:
		c.consulted()
		return
	case c.Kind == trace.Queue:
		c.joinQueue()
		return
	case c.Kind == trace.Menu || c.Kind == trace.Voicemail || c.Kind == trace.Conference || c.Kind == trace.Supervision:
		c.answeredByCluster()
		return
	case c.pair[1] == nil || c.pair[1].Over():
		if !c.planned {
			c.conclude("no_callee")
		}
		caller.HangUp(trace.HungUp)
		return
	}
	c.expectAudio(0)
	if c.Kind == trace.Consultation {
		c.consulted()
		return
	}
	if !c.until.IsZero() {
		c.length = time.Until(c.until)
	}
	t.after(c.length, c.hangUp)
	c.scheduleAction()
	for _, e := range c.pair {
		e.RebindWithin(min(c.length, t.Scenario.Length()))
	}
}

// hangUp has one party end the call. The cluster must clear the other.
func (c *call) hangUp() {
	switch {
	case c.Answered == 0:
		c.planned = true
		c.pair[0].Cancel()
	case !c.talking():
	case c.solo != nil:
		c.solo.hangUp()
	case c.transfer != nil:
		if c.transfer.hangUpAfter = true; !c.transfer.referred {
			c.transfer.fail(sip.StatusRequestTerminated)
		}
	default:
		e := c.pair[c.traffic.World.Random.IntN(2)]
		if !e.Confirmed() {
			e = c.other(e)
		}
		e.HangUp(trace.HungUp)
	}
}

func (c *call) other(e *end) *end {
	if c.pair[0] == e {
		return c.pair[1]
	}
	return c.pair[0]
}

// conclude ends the conversation, for a reason if it is lost.
func (c *call) conclude(lost string) {
	if !c.talking() {
		return
	}
	c.stopAudio()
	c.Ended, c.Lost = c.traffic.World.Now(), lost
	if lost != "" {
		c.traffic.totals.Lost++
	}
}

// Ended implements ua.User.
func (e *end) Ended() {
	c, t := e.talk, e.call.traffic
	if e.desk != nil {
		t.free(e.desk)
	}
	switch {
	case e == c.pair[0] && c.Answered == 0:
		c.failed(e)
	case c.transfer != nil && c.transfer.excuses(e):
	case c.solo != nil && c.solo.excuses(e):
	case c.doubted != nil && c.doubted.dismisses(e):
		c.doubted.madeLate()
	case slices.Contains(c.pair[:], e) && c.talking() && !e.leaving:
		c.left(e)
	}
	own := e.call
	own.ends = slices.DeleteFunc(own.ends, func(other *end) bool { return other == e })
	if len(own.ends) == 0 && own.talking() && own.Joined {
		own.Ended = e.End.Ended
	}
	own.finish()
	c.finish()
}

// finish logs the call, once it is over and so are all its ends.
func (c *call) finish() {
	if t := c.traffic; len(c.ends) == 0 && !c.talking() && c.doubted == nil && t.calls[c.ID] != nil {
		delete(t.calls, c.ID)
		c.release()
		record := c.Call
		t.World.Log(trace.Event{Call: &record})
	}
}

func (c *call) failed(caller *end) {
	c.Status, c.StatusAt, c.Refused = caller.Status, caller.End.Ended, !c.planned
	if c.Refused {
		c.traffic.totals.Refused++
	}
	c.stopWaiting()
	c.release()
	if c.helps() {
		c.consulted()
	}
}

// left handles the first of the pair to go.
func (c *call) left(e *end) {
	if e.Cause == trace.HungUp {
		c.conclude("")
	} else {
		c.conclude(string(e.Cause))
	}
	c.Ended = e.End.Ended
	if c.transfer != nil {
		c.transfer.fail(0)
	}
	// After a planned hang-up the other end waits for its BYE, so that a lost one shows as a stuck call.
	if other := c.other(e); c.Lost != "" && other != nil {
		c.traffic.after(other.patience, func() { other.HangUp(trace.Patience) })
	}
}

// Prompted implements ua.User.
func (e *end) Prompted() bool { return e.talk.prompted() }

func (c *call) prompted() bool {
	const aftermath = 2 * time.Second
	_, parking := c.solo.(*parking)
	return c.transfer != nil || parking || time.Since(c.actedAt) < aftermath
}

// Notified implements ua.User.
func (e *end) Notified(status int) {
	if x := e.talk.transfer; x != nil && x.by == e && x.referred {
		x.notified(status)
	}
	if p, parking := e.talk.solo.(*parking); parking {
		p.notified(e, status)
	}
}
