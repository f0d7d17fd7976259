package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"stayline/internal/lab/trace"
)

// In this story a call of the first tenant is passed to the second, its neighbour, and on from phone to phone there.

const passedOn, neighbour = "passed-on", "neighbour"

var neighbourStories = map[string]func(*stage){
	passedOn: passOn,
	neighbour: func(s *stage) {
		for !s.world.street.stages[0].over {
			s.wait()
		}
	},
}

// DrawNeighbours returns a seed's plain, harsh or draining plan, with that in place of its stories.
func DrawNeighbours(seed uint64) Plan {
	r := rand.New(rand.NewPCG(seed, 21))
	plan := pick(r, Draw, Draw, DrawHarsh, DrawDrains)(seed)
	plan.Calls, plan.Office, plan.Unfinished = []string{passedOn, neighbour}, r.IntN(2) == 0, false
	plan.Queues = !plan.Office
	for i := range plan.Faults { // The story is longer.
		plan.Faults[i].At *= time.Duration(1 + r.IntN(4))
	}
	return plan
}

// chain is a customer, and the end that now has its call.
type chain struct {
	*stage
	neighbour        *stage
	customer, holder *end
}

func passOn(s *stage) {
	w := s.world
	c := &chain{stage: s, neighbour: w.street.stages[1]}
	w.judge.reached.follow(c.neighbour)
	c.customer, c.holder = s.call(s.carol, alice, s.alice)
	ways := []func(){func() { c.transferTo(alice, c.neighbour.alice) }, func() { c.transferTo(away, c.neighbour.carrier) }, c.transferToScript, c.transferToScript}
	pick(w.rand, ways...)()
	for range w.rand.IntN(3) {
		if c.holder.party == c.neighbour.carrier {
			break
		}
		others := slices.DeleteFunc([]*party{c.neighbour.alice, c.neighbour.bob, c.neighbour.carol}, func(p *party) bool { return p == c.holder.party })
		ways = []func(){func() { c.transferTo(others[0].User, others[0]) }, func() { c.transferTo(outside, c.neighbour.carrier) }}
		if w.plan.Office {
			ways = append(ways, func() { c.parkFor(others[0]) }, func() { c.pickUp(others[0], others[1]) })
		}
		pick(w.rand, ways...)()
	}
	pick(w.rand, c.customer, c.holder).HangUp(trace.HungUp)
	c.await(patience, func() bool { return c.customer.Over() && c.holder.Over() })
}

// linger is long enough for the judge to notice a stretch that is billed twice, or not at all.
func (c *chain) linger() { c.pause(c.world.between(2*billingError, 4*billingError)) }

// numberFor returns what the holder dials for one of the neighbour's extensions.
func (c *chain) numberFor(extension string) string {
	if c.holder.party.stage == c.neighbour {
		return extension
	}
	return numberOf(c.neighbour.tenant, extension)
}

func (c *chain) answerAt(p *party) *end {
	e := c.mustRing(c.customer, p)
	e.Answer()
	return e
}

func (c *chain) meet(a, b *end) {
	c.await(patience, func() bool { return a.Over() || b.Over() || c.hears(a, b) && c.hears(b, a) })
	c.hope(c.hears(a, b), "the two are put through")
	c.linger()
	c.hope(a.Up() && b.Up(), "they stay")
}

// consult returns the holder's second call.
func (c *chain) consult(number string) *end {
	c.hold(c.holder, c.customer, true)
	return c.dial(c.holder.party, number)
}

func (c *chain) letGo() {
	c.hope(c.transferred(c.holder, c.customer), "the transfer is made")
	c.holder.HangUp(trace.Transferred)
}

func (c *chain) goOnWith(next *end) {
	c.meet(c.customer, next)
	c.holder, c.customer.withCluster = next, false
}

func (c *chain) transferTo(extension string, p *party) {
	var target *end
	if number := c.numberFor(extension); c.world.rand.IntN(2) == 0 {
		c.holder.Refer(number, nil)
		target = c.answerAt(p)
	} else {
		consulting := c.consult(number)
		target = c.answerAt(p)
		c.meet(consulting, target)
		c.holder.Refer(number, consulting.Leg)
	}
	c.letGo()
	c.goOnWith(target)
}

// transferToScript leads to the neighbour's bob, by a menu or a queue. A consultation may end before or after he has answered.
func (c *chain) transferToScript() {
	w, number, visitor := c.world, c.numberFor(mainMenu), &visitor{stage: c.stage, end: c.customer}
	if w.plan.Queues {
		number = c.numberFor(desk)
		c.neighbour.queuers = []*queuer{{visitor: visitor, number: numberOf(c.tenant, alice), queue: desk, from: w.now, by: runLimit}}
	}
	reachBob := func() *end {
		visitor.reply(replies{"main": "7", "sales": "5"}, func() bool { return len(c.neighbour.bob.offered) > 0 })
		for {
			if e := c.ring(c.neighbour.bob, visitor.Over); e == nil || e.Ringing() {
				c.hope(e != nil, "the call rings")
				e.Answer()
				return e
			}
		}
	}
	if w.rand.IntN(3) == 0 {
		w.judge.reached.visiting = true
		c.holder.Refer(number, nil)
	} else {
		consulting := c.consult(number)
		w.judge.reached.visiting, consulting.withCluster = true, true
		c.connected(consulting)
		c.linger()
		if w.rand.IntN(2) == 0 {
			visitor.end = consulting
			target := reachBob()
			c.meet(consulting, target)
			consulting.withCluster = false
			c.holder.Refer(number, consulting.Leg)
			c.letGo()
			c.goOnWith(target)
			return
		}
		c.holder.Refer(number, consulting.Leg)
	}
	c.letGo()
	c.customer.withCluster = true
	c.linger()
	c.goOnWith(reachBob())
}

func (c *chain) pickUp(rung, picker *party) {
	c.holder.Refer(rung.User, nil)
	c.mustRing(c.customer, rung)
	next := c.dial(picker, "*8"+rung.User)
	c.connected(next)
	c.letGo()
	c.goOnWith(next)
}

func (c *chain) parkFor(picker *party) {
	c.holder.Refer(slot, nil)
	c.world.judge.reached.visiting = true
	c.letGo()
	c.customer.withCluster = true
	c.linger()
	c.goOnWith(c.dial(picker, slot))
}
