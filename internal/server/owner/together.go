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
	var (
		steps  []step
		envs   []*call.Env
		events []call.Event
	)
	shared := &sharedPorts{Trunks: o.Trunks, random: o.Rand}
	random := rand.New(shared)
	for _, c := range ready {
		if c.listed = false; o.idle(c) && len(c.queue) > 0 {
			env := o.env(c)
			env.Rand, env.Trunks = random, shared
			steps, envs, events = append(steps, step{call: c}), append(envs, env), append(events, c.begin(env))
		}
	}
	o.Loop.Each(len(steps), func(i int) { steps[i] = o.step(steps[i].call, envs[i], events[i]) })
	for _, st := range steps {
		o.apply(st)
		o.run(st.call)
	}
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
