package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"stayline/audit/agent"
	"stayline/audit/history"
)

// clearing is how long a party waits to be cleared: 30 s until a held end is probed, 32 s for the answer, and some slack.
const clearing = 75 * time.Second

// play is one script's run, on one goroutine.
type play struct {
	*Recorder
	load   context.Context // ends the pauses
	random *rand.Rand
	script string
}

func (r *Recorder) newPlay(load context.Context, seed uint64) *play {
	return &play{Recorder: r, load: load, random: rand.New(rand.NewPCG(seed, 2))}
}

// pause waits for up to that long. If a fault comes sooner, it often ends right at the fault instead.
func (p *play) pause(longest time.Duration) {
	d := time.Duration(p.random.Int64N(int64(longest)))
	if until := p.untilFault(); until > 0 && until < longest && p.random.IntN(3) == 0 {
		spread := []float64{3e6, 30e6, 200e6}[p.random.IntN(3)]
		d = until + time.Duration(p.random.NormFloat64()*spread)
	}
	agent.Sleep(p.load, d)
}

// skewed picks from n things, the first ones most often.
func (p *play) skewed(n int) int { return int(p.random.Float64() * p.random.Float64() * float64(n)) }

func (p *play) anyTenant() *tenant { return p.tenants[p.skewed(tenantCount-1)] }

func (p *play) anyPhone(t *tenant) *agent.Agent { return t.phones[p.skewed(len(t.phones))] }

// call is one caller's attempt.
type call struct {
	history.Call
	tenant *tenant
	// The caller dials uri as from, and callee then rings.
	from, uri      string
	caller, callee *agent.Agent
	rings          <-chan *agent.Leg
	mayRing        []<-chan *agent.Leg // each phone of a service
	tone           history.Tone        // what the caller hums, unless 0
	// a is the caller's leg, and b its present peer.
	a, b    *agent.Leg
	settled <-chan struct{}
}

func (p *play) newCall(t *tenant) *call {
	return &call{Call: history.Call{ID: int(p.lastCall.Add(1)), Script: p.script, Tenant: t.name, Expect: history.MayShed}, tenant: t}
}

// between sets the parties, unless the callee could not tell this call from another. It knows the call by key.
func (p *play) between(c *call, caller *agent.Agent, from, uri string, callee *agent.Agent, key string) *call {
	if caller == callee {
		return nil
	}
	if c.rings = callee.Expect(key, c.ID, clearing); c.rings == nil {
		return nil
	}
	c.caller, c.from, c.uri, c.callee, c.Callee = caller, from, uri, callee, callee.Name
	return c
}

func (p *play) internal(t *tenant, caller, callee *agent.Agent) *call {
	return p.between(p.newCall(t), caller, caller.User, t.uri(callee.User), callee, caller.User)
}

// outsider is a public number that only this call uses.
func outsider(c *call, carrier int) string {
	return fmt.Sprint(carrierPrefixes[carrier], 2000000+c.ID)
}

func (p *play) outbound(t *tenant) *call {
	c, carrier, phone := p.newCall(t), p.skewed(len(p.carriers)), p.anyPhone(t)
	return p.between(c, phone, phone.User, t.uri(outsider(c, carrier)), p.carriers[carrier], outsider(c, carrier))
}

func (p *play) inbound(t *tenant, phone *agent.Agent) *call {
	c, carrier := p.newCall(t), p.skewed(len(p.carriers))
	return p.between(c, p.carriers[carrier], outsider(c, carrier), t.uri(t.number(phone.User)), phone, outsider(c, carrier))
}

// toPhone is a call that rings a phone, from a colleague or from outside.
func (p *play) toPhone(t *tenant, phone *agent.Agent) *call {
	if p.random.IntN(2) == 0 {
		if c := p.internal(t, p.anyPhone(t), phone); c != nil {
			return c
		}
	}
	return p.inbound(t, phone)
}

func (p *play) anyCall() *call {
	t := p.anyTenant()
	if p.random.IntN(3) == 0 {
		return p.outbound(t)
	}
	return p.toPhone(t, p.anyPhone(t))
}

func (p *play) dial(c *call) bool {
	var err error
	if c.a, c.settled, err = c.caller.Dial(c.ID, c.from, c.uri); p.failed(err) {
		return false
	}
	c.a.Hum(c.tone)
	return true
}

// ring dials, and reports whether the callee rings.
func (p *play) ring(c *call) bool {
	if !p.dial(c) {
		return false
	}
	select {
	case c.b = <-c.rings:
		return true
	case <-c.settled:
		return false
	}
}

func (p *play) connect(c *call, ringing time.Duration) bool { return p.ring(c) && p.accept(c, ringing) }

// accept answers a call that rings, and reports whether the two can talk: the caller got its 200, which makes the call a saved one,
// and the callee has not given up waiting for its ACK meanwhile.
func (p *play) accept(c *call, ringing time.Duration) bool {
	p.pause(ringing)
	answer(c, c.rings, c.settled)
	answered := c.a.Seen().Answered
	if answered != 0 && c.b.Seen().Ending == history.TimedOut {
		c.Over = answered // the cluster has to clear the caller
	}
	return answered != 0 && c.Over == 0
}

// answer picks up, and again if the callee is cleared and rung anew from another address, until there is an outcome.
func answer[T any](c *call, rings <-chan *agent.Leg, outcome <-chan T) T {
	for {
		c.b.Answer()
		select {
		case result := <-outcome:
			return result
		case c.b = <-rings:
		}
	}
}

// talk is a stretch in which both ends must hear each other.
func (p *play) talk(c *call, longest time.Duration) {
	from := history.Now()
	p.pause(longest)
	c.talked(from)
}

func (c *call) talked(from history.Time) {
	c.Talks = append(c.Talks, history.Talk{Span: history.Span{From: from, To: history.Now()}, Legs: [2]history.LegID{c.a.ID, c.b.ID}})
}

// apart notes that two legs have had to be deaf to each other since then.
func (c *call) apart(from history.Time, a, b *agent.Leg) {
	c.Apart = append(c.Apart, history.Talk{Span: history.Span{From: from, To: history.Now()}, Legs: [2]history.LegID{a.ID, b.ID}})
}

// reinvited notes the failure of a leg's re-INVITE.
func (c *call) reinvited(leg *agent.Leg, err error) bool {
	if err != nil {
		c.Reinviter = leg.ID
	}
	return c.did(err)
}

// did notes the failure of a step in the call.
func (c *call) did(err error) bool {
	if err != nil {
		c.Trouble = err.Error()
	}
	return err == nil
}

// finish hangs up one end or both, waits for the cluster to clear the other, and logs the call.
func (p *play) finish(c *call) {
	if c.a == nil {
		return
	}
	<-c.settled
	if c.a.Seen().Answered != 0 && c.Over == 0 {
		c.Over = history.Now()
		enders := [][]*agent.Leg{{c.a}, {c.b}, {c.a}, {c.b}, {c.a, c.b}}[p.random.IntN(5)]
		if c.Trouble != "" || c.b == nil {
			enders = []*agent.Leg{c.a, c.b}
		}
		for _, leg := range enders {
			if leg != nil {
				p.background.Go(func() { leg.HangUp(history.HungUp) })
			}
		}
	}
	p.awaitEnd(c.a, c.b)
	p.Client.Log.Add(history.History{Calls: []history.Call{c.Call}})
}

func (p *play) awaitEnd(legs ...*agent.Leg) {
	ctx, cancel := context.WithTimeout(p.life, clearing)
	defer cancel()
	for _, leg := range legs {
		if leg == nil {
			continue
		}
		select {
		case <-leg.Ended():
		case <-ctx.Done():
			leg.HangUp(history.Abandoned)
		}
	}
}
