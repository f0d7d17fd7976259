package traffic

import (
	"fmt"
	"slices"
	"time"

	"stayline/audit/agent"
	"stayline/audit/history"
)

const (
	ringing = 2 * time.Second
	moment  = 3 * time.Second // a short step in a call
)

type script struct {
	name   string
	weight int
	run    func(*play)
}

var plainScripts = []script{
	{"plain", 26, (*play).plain},
	{"hold", 12, (*play).hold},
	{"move", 6, (*play).move},
	{"blind", 9, (*play).blind},
	{"attended", 9, (*play).attended},
	{"cancel", 8, (*play).cancel},
	{"replay", 10, (*play).replay},
	{"limited", 8, (*play).limited},
	{"forbidden", 4, (*play).forbidden},
	{"newcomer", 8, (*play).newcomer},
}

func (p *play) anyScript() {
	p.pause(moment)
	scripts, total := plainScripts, 0
	if p.Services {
		scripts = slices.Concat(scripts, serviceScripts)
	}
	for _, script := range scripts {
		total += script.weight
	}
	draw := p.random.IntN(total)
	for _, script := range scripts {
		if draw -= script.weight; draw < 0 {
			p.script = script.name
			script.run(p)
			return
		}
	}
}

func (p *play) plain() {
	c := p.anyCall()
	defer p.finish(c)
	if p.connect(c, ringing) {
		p.talk(c, p.Talk)
	}
}

func (p *play) eitherEnd(c *call) *agent.Leg { return []*agent.Leg{c.a, c.b}[p.random.IntN(2)] }

func (p *play) hold() {
	c := p.anyCall()
	defer p.finish(c)
	if !p.connect(c, ringing) {
		return
	}
	p.talk(c, moment)
	holder := p.eitherEnd(c)
	if !c.reinvited(holder, holder.Hold(true)) {
		return
	}
	held := history.Now()
	p.pause(p.Talk / 2)
	c.apart(held, c.a, c.b)
	if p.random.IntN(4) > 0 && c.reinvited(holder, holder.Hold(false)) {
		p.talk(c, p.Talk)
	}
}

func (p *play) move() {
	c := p.anyCall()
	defer p.finish(c)
	if !p.connect(c, ringing) {
		return
	}
	p.talk(c, p.Talk/2)
	if mover := p.eitherEnd(c); c.reinvited(mover, mover.Move()) {
		p.talk(c, p.Talk)
	}
}

// blind has the callee pass the caller on to a colleague.
func (p *play) blind() {
	t := p.anyTenant()
	c, target := p.toPhone(t, p.anyPhone(t)), p.anyPhone(t)
	defer p.finish(c)
	if !p.connect(c, ringing) {
		return
	}
	p.talk(c, p.Talk/2)
	if target == c.caller || target == c.callee {
		return
	}
	rings := target.Expect(c.from, c.ID, clearing)
	if rings == nil {
		return
	}
	transferor, outcome := c.b, make(chan error, 1)
	p.background.Go(func() { outcome <- transferor.Refer(t.uri(target.User), nil) })
	select {
	case err := <-outcome:
		c.Trouble = fmt.Sprint("the transfer's target never rang: ", err)
		return
	case c.b = <-rings:
	}
	p.pause(ringing)
	if c.did(answer(c, rings, outcome)) {
		transferred := history.Now()
		if c.b.Seen().Ending == history.TimedOut {
			c.Over = transferred // the target gave up waiting for its ACK, and the cluster has to clear the caller
		} else {
			p.talk(c, p.Talk)
		}
		c.apart(transferred, c.a, transferor)
		c.apart(transferred, c.b, transferor)
		p.awaitEnd(transferor)
	}
	transferor.HangUp(history.HungUp)
}

// attended has the callee consult a colleague and then join the two.
func (p *play) attended() {
	t := p.anyTenant()
	c := p.toPhone(t, p.anyPhone(t))
	defer p.finish(c)
	if !p.connect(c, ringing) {
		return
	}
	p.talk(c, moment)
	consultation := p.internal(t, c.callee, p.anyPhone(t))
	if consultation == nil || !c.reinvited(c.b, c.b.Hold(true)) {
		return
	}
	transferor := c.b
	defer c.apart(history.Now(), c.a, transferor)
	if !p.connect(consultation, ringing) {
		p.scripts.Go(func() { p.newPlay(p.load, 0).finish(consultation) })
		return
	}
	p.talk(consultation, p.Talk/2)
	if !c.did(transferor.Refer(consultation.uri, consultation.a)) {
		consultation.Trouble = c.Trouble
		p.scripts.Go(func() { p.newPlay(p.load, 0).finish(consultation) })
		return
	}
	consultation.Over = history.Now()
	c.b, consultation.b = consultation.b, nil
	p.talk(c, p.Talk)
	c.apart(consultation.Over, consultation.a, c.b)
	p.scripts.Go(func() {
		p.awaitEnd(transferor)
		p.finish(consultation)
	})
}

// cancel gives up while the callee rings, and half the time just as it answers.
func (p *play) cancel() {
	c := p.anyCall()
	defer p.finish(c)
	if !p.ring(c) {
		return
	}
	c.Expect = history.Anything
	p.pause(moment)
	if p.random.IntN(2) == 0 {
		time.AfterFunc(time.Duration(p.random.IntN(1e6)), c.b.Answer)
	}
	for settled := false; !settled; { // CANCEL has to wait for a provisional response
		c.a.Cancel()
		select {
		case <-c.settled:
			settled = true
		case <-time.After(time.Second):
		}
	}
}

// replay repeats the INVITE during the call and after it.
func (p *play) replay() {
	c := p.anyCall()
	if p.connect(c, ringing) {
		for range 2 {
			p.talk(c, moment)
			c.a.Replay()
		}
	}
	p.finish(c)
	if c.a == nil || c.a.Seen().Status == 0 {
		return
	}
	// A copy can be as late as its transaction lasts. One that was refused unseen would be a new call by right.
	for range 3 {
		p.pause(p.Talk / 3)
		if seen := c.a.Seen(); history.Now()-seen.From < 32 && (seen.Admitted || seen.Answered != 0) {
			c.a.Replay()
		}
	}
}

// limited presses on a tenant's limit.
func (p *play) limited() {
	c := p.outbound(p.tenants[tenantCount-1])
	c.Expect = history.Anything
	defer p.finish(c)
	if p.connect(c, ringing) {
		p.talk(c, p.Talk)
	}
}

// forbidden dials a barred number, or an extension that only another tenant has.
func (p *play) forbidden() {
	large, small := p.tenants[0], p.tenants[tenantCount-2]
	c, caller := p.newCall(small), p.anyPhone(small)
	c.caller, c.from, c.Expect = caller, caller.User, history.Refusal
	c.uri = []string{large.uri(large.phones[len(large.phones)-1].User), small.uri("011442071234567")}[p.random.IntN(2)]
	p.ring(c)
	p.finish(c)
}

// newcomer is a phone's whole life: imported, registered, called, perhaps switched off, and given a new password.
func (p *play) newcomer() {
	t := p.anyTenant()
	extension := fmt.Sprint(100000 + p.lastCall.Add(1))
	phone := func(password string) *agent.Agent {
		a, err := p.newAgent(p.random.IntN(1000), t.phone(extension, password))
		p.failed(err)
		return a
	}
	imported := func(a *agent.Agent) bool {
		input := fmt.Sprintf("tenant,domain,extension,password\n%s,%s,%s,%s\n", t.name, t.domain(), extension, a.Password)
		return p.Client.Run(p.life, history.Command{Args: []string{"import", "phones"}, Input: input}).Error == ""
	}
	registered := func(a *agent.Agent, seconds int, wrong bool) bool {
		result := a.Register(seconds)
		result.Wrong = wrong
		p.Client.Log.Add(history.History{Registrations: []history.Registration{result}})
		return result.Status == 200
	}
	called := func(a *agent.Agent, expect history.Expectation) {
		if c := p.internal(t, p.anyPhone(t), a); c != nil {
			c.Expect = expect
			p.connect(c, time.Millisecond)
			p.finish(c)
		}
	}
	first, thief, second := phone("first-"+extension), phone("first-"+extension), phone("second-"+extension)
	if first == nil || thief == nil || second == nil || !imported(first) || !registered(first, 600, false) {
		return
	}
	p.pause(p.Talk / 2)
	called(first, history.MayShed)
	p.pause(moment)
	switchedOff := p.random.IntN(2) == 0
	if switchedOff {
		if !registered(first, 0, false) {
			return
		}
		p.pause(moment)
		called(first, history.Refusal)
	}
	if !imported(second) {
		return
	}
	registered(thief, 600, true)
	if !switchedOff {
		p.pause(moment)
		called(first, history.Revoked)
	}
	registered(second, 600, false)
}

// insist repeats a call that is shed, and requires an answer to its last try. It leaves an answered call to the caller.
func (p *play) insist(attempt func() *call) *call {
	for tries := 1; ; tries++ {
		c := attempt()
		if tries == 3 {
			c.Expect = history.Answer
		}
		if p.connect(c, time.Millisecond) {
			return c
		}
		p.finish(c)
		if tries == 3 || !agent.Sleep(p.life, time.Second) {
			return nil
		}
	}
}

func (p *play) reach(t *tenant, phone *agent.Agent) {
	p.script = "sweep"
	if c := p.insist(func() *call { return p.internalTo(t, phone) }); c != nil {
		p.finish(c)
	}
}

// internalTo is a call to the phone that counts against no limit, from the first colleague that it can tell apart.
func (p *play) internalTo(t *tenant, phone *agent.Agent) *call {
	for {
		if c := p.internal(t, t.phones[p.random.IntN(len(t.phones))], phone); c != nil {
			return c
		}
		time.Sleep(time.Millisecond) // every claim on a number runs out
	}
}

func (p *play) fillLimit() {
	p.script = "fill limit"
	var calls []*call
	for range limitedCalls {
		if c := p.insist(func() *call { return p.outbound(p.tenants[tenantCount-1]) }); c != nil {
			calls = append(calls, c)
		}
	}
	extra := p.outbound(p.tenants[tenantCount-1])
	extra.Expect = history.Refusal
	p.connect(extra, time.Millisecond)
	for _, c := range append(calls, extra) {
		p.finish(c)
	}
}
