package owner

import (
	"math/rand/v2"
	"sync"
	"time"

	"stayline/internal/call"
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

// stepTogether takes the next step of each waiting call on several cores. A step changes only its own call, and the
// loop does nothing else meanwhile. The effects are then carried out in order, as ever.
func (o *Owner) stepTogether() {
	o.Outages.NoticeStall()
	ready := o.ready
	o.ready = nil
	steps := o.together[:0]
	o.together = nil
	shared := &sharedPorts{Trunks: o.Trunks, random: o.Rand}
	random := rand.New(shared)
	for _, c := range ready {
		if c.listed = false; o.idle(c) && len(c.queue) > 0 {
			next := pendingStep{step: step{call: c}, env: o.env(c)}
			next.env.Rand, next.env.Trunks = random, shared
			next.event = c.begin(next.env)
			steps = append(steps, next)
		}
	}
	o.Loop.Each(len(steps), func(i int) { steps[i].step = o.step(steps[i].call, steps[i].env, steps[i].event) })
	for i := range steps {
		o.apply(steps[i].step)
		o.run(steps[i].call)
	}
	if clear(steps); cap(steps) <= keptTogether {
		o.together = steps
	}
}

// keptTogether bounds the room that stepTogether keeps. A takeover needs far more, once.
const keptTogether = 512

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

func (p *sharedPorts) Pace(trunk string, now time.Time) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.Trunks.Pace(trunk, now)
}

func (p *sharedPorts) MayPulse(trunk, dialog string, now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.Trunks.MayPulse(trunk, dialog, now)
}

func (p *sharedPorts) Queued(trunk string, now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.Trunks.Queued(trunk, now)
}
