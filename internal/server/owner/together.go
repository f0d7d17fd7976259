package owner

import (
	"math/rand/v2"
	"sync"
	"time"

	"stayline/internal/call"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/session"
)

// stepLater puts a call's next step off until the loop has passed on the rest of its messages.
func (o *Owner) stepLater(c *hosted) {
	if c.listed {
		return
	}
	if c.listed, o.ready = true, append(o.ready, c); len(o.ready) == 1 {
		o.Loop.Post(o.stepTogether)
	}
}

// mostTogether bounds one turn of stepTogether, which nothing urgent can interrupt.
const mostTogether = 256

// stepTogether lets the calls that have waited longest work through their inboxes. With one event to a turn, a call would
// fall further behind whenever turns came more slowly than its ends' messages.
func (o *Owner) stepTogether() {
	o.Outages.NoticeStall()
	n := min(len(o.ready), mostTogether)
	ready := o.ready[:n]
	if o.ready = o.ready[n:]; len(o.ready) > 0 {
		o.Loop.Post(o.stepTogether)
	}
	for range stepsInARow {
		if o.stepEach(ready) == 0 || !o.Loop.Behind() {
			break
		}
	}
	for _, c := range ready {
		c.listed = false
		o.run(c)
	}
	clear(ready)
}

// stepEach takes the next step of each call on several cores, and returns how many had one. A step changes only its own
// call, and the loop does nothing else meanwhile. The effects are then carried out in order, as ever.
func (o *Owner) stepEach(calls []*hosted) int {
	steps := o.together[:0]
	shared := &sharedPorts{Trunks: o.Trunks, random: o.Rand}
	random := rand.New(shared)
	for _, c := range calls {
		if o.idle(c) && len(c.queue) > 0 && !c.broken {
			c.hurryAnswer()
			next := pendingStep{step: step{call: c}, env: o.env(c)}
			next.env.Rand, next.env.Trunks = random, shared
			next.event = c.begin(next.env)
			steps = append(steps, next)
		}
	}
	o.Loop.Each(len(steps), func(i int) { steps[i].step = o.step(steps[i].call, steps[i].env, steps[i].event) })
	for i := range steps {
		o.apply(steps[i].step)
	}
	clear(steps)
	o.together = steps
	return len(steps)
}

// lag returns at most how long a call's events may have waited for the loop, if that is enough to matter to its timers.
func (o *Owner) lag() time.Duration {
	const usual = 50 * time.Millisecond
	if lag := o.Loop.Lag(); lag > usual {
		return lag
	}
	return 0
}

// pendingStep is a step with what it is to be taken from.
type pendingStep struct {
	step
	env   *call.Env
	event call.Event
}

// sharedPorts guards the two things outside its call that a step changes.
type sharedPorts struct {
	call.Trunks
	random *rand.Rand
	mu     sync.Mutex
}

func (p *sharedPorts) Uint64() uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.random.Uint64()
}

func (p *sharedPorts) Pace(ticket session.Ticket, urgency session.Urgency, now time.Time) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.Trunks.Pace(ticket, urgency, now)
}

func (p *sharedPorts) Responded(trunk string, turn, at time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.Trunks.Responded(trunk, turn, at)
}

func (p *sharedPorts) Queued(trunk string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.Trunks.Queued(trunk)
}

func (p *sharedPorts) Challenged(trunk string, challenges auth.Challenges, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.Trunks.Challenged(trunk, challenges, now)
}

func (p *sharedPorts) Challenges(trunk string, now time.Time) auth.Challenges {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.Trunks.Challenges(trunk, now)
}

func (p *sharedPorts) KeepApart(trunk string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.Trunks.KeepApart(trunk)
}

func (p *sharedPorts) PulseCrowd(trunk, dialog string, now time.Time) float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.Trunks.PulseCrowd(trunk, dialog, now)
}
