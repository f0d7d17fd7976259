package traffic

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"stayline/audit/agent"
	"stayline/audit/history"
)

// glance is how often a party looks whether what it waits for has happened.
const glance = 10 * time.Millisecond

// menuTries is how many greetings a caller answers.
const menuTries = 8

var serviceScripts = []script{
	{history.RingScript, 12, (*play).ringLong},
	{history.RingScript, 5, atDesk((*play).pickUp)},
	{history.MenuScript, 16, (*play).menu},
	{history.VoicemailScript, 12, (*play).voicemail},
	{history.QueueScript, 24, (*play).queue},
	{"park", 10, (*play).park},
	{"pause", 8, (*play).pauseRecording},
	{"room", 5, (*play).room},
	{"whisper", 6, atDesk((*play).whisper)},
}

// granted notes what a caller has wished for since then, unless it came about.
func (c *call) granted(since history.Time, what string, happened bool) bool {
	if !happened {
		c.Unmet = &history.Wish{Span: history.Span{From: since, To: history.Now()}, What: what}
	}
	return happened
}

// await reports whether something happened within that time, and before the caller's leg ended.
func (p *play) await(c *call, patience time.Duration, happened func() bool) bool {
	for deadline := time.Now().Add(patience); !happened(); {
		if time.Now().After(deadline) || c.a.Seen().Ending != "" || !agent.Sleep(p.life, glance) {
			return false
		}
	}
	return true
}

// hears waits for a prompt.
func (p *play) hears(c *call, patience time.Duration, prompt history.Tone) bool {
	return p.await(c, patience, func() bool { return c.a.Heard().Has(prompt) })
}

func (p *play) anyStaff() *agent.Agent { return p.office.staff()[p.random.IntN(len(p.office.staff()))] }

// fromStaff is a call that a phone of the office makes to one of its services.
func (p *play) fromStaff(extension string) *call {
	c := p.newCall(p.office.tenant)
	c.caller, c.uri, c.Callee = p.anyStaff(), p.office.uri(extension), extension
	c.from = c.caller.User
	return c
}

// toService is a call to a service from the office or from outside, for which those phones may ring. rung looks whether one does.
func (p *play) toService(extension string, phones ...*agent.Agent) (c *call, rung func() bool) {
	var rings []<-chan *agent.Leg
	within := 2 * clearing
	if extension == firstMenu { // its phones would otherwise take it for the caller's next call
		within += menuTries * clearing
	}
	expect := func() bool {
		rings = nil
		for _, phone := range phones {
			rings = append(rings, phone.Expect(c.from, c.ID, within))
			if slices.Contains(rings, nil) {
				return false
			}
		}
		return true
	}
	if c = p.fromStaff(extension); p.random.IntN(3) == 0 || !expect() {
		carrier := p.skewed(len(p.carriers))
		c.caller, c.from, c.uri = p.carriers[carrier], outsider(c, carrier), p.office.uri(p.office.number(extension))
		expect()
	}
	p.random.Shuffle(len(rings), func(i, j int) { rings[i], rings[j] = rings[j], rings[i] })
	c.mayRing = rings
	return c, func() bool {
		for _, ring := range rings {
			if c.b == nil && len(ring) > 0 {
				c.b, c.rings = <-ring, ring
			}
		}
		return c.b != nil
	}
}

// enter dials a service, and reports whether the cluster answered.
func (p *play) enter(c *call) bool {
	p.ring(c)
	return c.a != nil && c.a.Seen().Answered != 0
}

// putThrough answers the phone that rings for a caller who has its 200 already, and has them talk once the answer is saved.
func (p *play) putThrough(c *call, longest time.Duration) {
	p.pause(ringing)
	from := history.Now()
	c.b.Answer()
	if c.granted(from, "a phone that rings on", c.b.Seen().Answered != 0) {
		p.await(c, clearing, func() bool { return c.b.Acknowledged() || c.b.Seen().Ending != "" })
		if c.b.Seen().Ending == history.TimedOut {
			p.outlastCallee(c)
		} else {
			p.talk(c, longest)
		}
	} else {
		c.b = nil
	}
}

// outlastCallee follows a caller whose callee has given up waiting for its ACK. The cluster either takes that answer and
// clears the caller, or lets the other phones ring on. A caller that has neither is abandoned.
func (p *play) outlastCallee(c *call) {
	c.b = nil
	if !p.await(c, clearing, func() bool { return c.a.Seen().Ending != "" }) && !c.othersRing() {
		c.a.HangUp(history.Abandoned)
	}
	if seen := c.a.Seen(); seen.Ending != "" {
		c.Over = seen.To
	}
}

// othersRing reports whether a phone of the service that has not been answered still rings.
func (c *call) othersRing() bool {
	return slices.ContainsFunc(c.mayRing, func(ring <-chan *agent.Leg) bool { return len(ring) > 0 && (<-ring).Seen().Ending == "" })
}

// ringLong lets a phone or a group ring for long enough to meet a fault.
func (p *play) ringLong() {
	if p.random.IntN(3) > 0 {
		c := p.anyCall()
		defer p.finish(c)
		if p.connect(c, 6*ringing) {
			p.talk(c, p.Talk/2)
		}
		return
	}
	c, rung := p.toService(group, p.office.members()...)
	defer p.finish(c)
	if p.dial(c) && p.await(c, clearing, rung) && p.accept(c, 6*ringing) {
		p.talk(c, p.Talk/2)
	} else if c.Over != 0 && c.Over-c.b.Seen().From > groupRings { // the others have rung on, and the mailbox has answered
		c.Over, c.b = 0, nil
	}
}

// menu chooses the second menu in the first, and there enters the group's extension. It types again whenever a greeting plays.
func (p *play) menu() {
	c, rung := p.toService(firstMenu, p.office.members()...)
	defer p.finish(c)
	if !p.enter(c) {
		return
	}
	from := history.Now()
	for range menuTries {
		var heard history.Tones
		p.pause(moment)
		c.a.Heard()
		greeted := p.await(c, clearing, func() bool {
			heard = c.a.Heard()
			return rung() || heard.Has(history.FirstMenu) || heard.Has(history.SecondMenu)
		})
		if !greeted || rung() {
			break
		}
		entry := menuKey
		if heard.Has(history.SecondMenu) {
			entry = group
		}
		for _, key := range []byte(entry) {
			c.a.Press(key)
			p.pause(time.Second)
		}
		p.await(c, moment, rung)
	}
	if c.granted(from, "the extension that it entered", p.await(c, clearing, rung)) {
		p.putThrough(c, p.Talk/2)
	}
}

// voicemail leaves a message, and ends it with # or by hanging up.
func (p *play) voicemail() {
	c, _ := p.toService(mailbox)
	defer p.finish(c)
	if !p.enter(c) || !p.hears(c, 4*moment, history.Beep) { // the tone may fall into a gap
		return
	}
	agent.Sleep(p.life, time.Second) // the tone ends
	from := history.Now()
	agent.Sleep(p.life, time.Second)
	p.pause(p.Talk / 2)
	c.Dictated = &history.Span{From: from, To: history.Now()}
	if p.random.IntN(2) == 0 {
		c.a.Press('#')
		p.hears(c, moment, history.MessageSaved)
	}
	if seen := c.a.Seen(); seen.To > c.Dictated.To { // the mailbox has said goodbye
		c.Over = seen.To
	}
}

// queue waits for an agent, and gives up in the end.
func (p *play) queue() {
	c, rung := p.toService(queue, p.office.agents()...)
	defer p.finish(c)
	if p.enter(c) && p.await(c, time.Duration(p.random.Int64N(int64(2*p.Talk))), rung) {
		p.putThrough(c, p.Talk/2)
	}
}

// park has the callee put the caller in a slot, and a colleague take it out.
func (p *play) park() {
	o := &p.office
	slot := fmt.Sprint(parking + 1 + o.slots.Add(1)%places)
	c := p.internal(o.tenant, p.anyStaff(), p.anyStaff())
	if c == nil || p.random.IntN(2) == 0 {
		c = p.inbound(o.tenant, p.anyStaff())
	}
	defer p.finish(c)
	if !p.connect(c, ringing) {
		return
	}
	p.talk(c, moment)
	parker := c.b
	if !c.did(parker.Refer(o.uri(slot), nil)) {
		return
	}
	parked := history.Now()
	defer c.apart(parked, c.a, parker)
	c.b = nil
	p.scripts.Go(func() { p.awaitEnd(parker) })
	p.pause(p.Talk / 2)
	if c.granted(parked, "the call in slot "+slot, p.take(c, slot)) {
		p.talk(c, p.Talk/2)
	}
}

// take has colleagues dial a slot or a code, until one of them has the call.
func (p *play) take(c *call, code string) bool {
	return p.await(c, clearing, func() bool {
		pickup := p.fromStaff(code)
		if pickup.PickUp = true; p.enter(pickup) {
			c.b = pickup.a
		} else {
			agent.Sleep(p.life, time.Second)
		}
		if c.a.Seen().Ending != "" {
			pickup.Expect = history.Anything
		}
		p.Client.Log.Add(history.History{Calls: []history.Call{pickup.Call}})
		return c.b == pickup.a
	})
}

// pickUp has a colleague take a call that rings at a desk.
func (p *play) pickUp(desk *agent.Agent) {
	c := p.inbound(p.office.tenant, desk)
	defer p.finish(c)
	if !p.ring(c) {
		return
	}
	p.pause(3 * ringing)
	if from := history.Now(); p.take(c, "**"+desk.User) {
		if <-c.settled; c.a.Seen().Ending == history.TimedOut { // the caller had given up, which outcomes judges
			c.b.HangUp(history.HungUp)
		} else if c.granted(from, "the answer of the phone that picked it up", c.a.Seen().Answered != 0) {
			p.talk(c, p.Talk/2)
		}
	}
}

// atDesk gives a script a phone that has no other call, if there is one.
func atDesk(script func(*play, *agent.Agent)) func(*play) {
	return func(p *play) {
		select {
		case desk := <-p.office.desks:
			script(p, desk)
			p.office.desks <- desk
		default:
		}
	}
}

// pauseRecording keeps a stretch of a recorded call out of its file.
func (p *play) pauseRecording() {
	t := p.tenants[recordedTenant]
	c := p.toPhone(t, p.anyPhone(t))
	defer p.finish(c)
	if !p.connect(c, ringing) {
		return
	}
	defer c.talked(history.Now())
	p.pause(p.Talk / 4)
	c.Paused = &history.Pause{Asked: history.Span{From: history.Now()}}
	if p.order(c, http.MethodPost, "/v1/calls/ID/recording/pause", "") {
		c.Paused.From = history.Now()
		p.pause(p.Talk / 2)
		c.Paused.To = history.Now()
		p.order(c, http.MethodPost, "/v1/calls/ID/recording/resume", "")
	}
	c.Paused.Asked.To = history.Now()
	p.pause(p.Talk / 4)
}
