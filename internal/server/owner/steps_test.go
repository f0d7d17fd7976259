package owner

import (
	"testing"
	"time"

	"stayline/internal/base/loop/looptest"
	"stayline/internal/call"
	"stayline/internal/provision/directory"
	"stayline/internal/server/health"
	"stayline/internal/server/holder"
	"stayline/internal/server/part/parttest"
)

// stepping counts its steps, which have no effects.
type stepping struct {
	call.Machine
	steps int
}

func (m *stepping) Step(*call.Env, call.Event) call.Effects { m.steps++; return call.Effects{} }
func (*stepping) Deadline() time.Time                       { return time.Time{} }
func (*stepping) AwaitsAnswer() bool                        { return false }

func TestACallWithManyEventsLetsTheLoopServeOthers(t *testing.T) {
	const events = 500
	clock, machine := looptest.New(), &stepping{}
	env := parttest.Env(clock, parttest.View(1), 1, parttest.Dead)
	o := New(Config{
		Env: env, Outages: health.NewOutages(env, nil), Addresses: holder.NewAddresses(holder.AddressesConfig{Env: env}),
		Directory: func() (none directory.Directory) { return none },
	})
	c := o.host(&hosted{id: "call", machine: machine})
	for range events {
		c.queue = append(c.queue, call.Resolved{})
	}
	ahead := 0
	clock.Post(func() { o.run(c) })
	clock.Post(func() { ahead = machine.steps })
	if clock.Advance(0); ahead > events/10 || machine.steps != events {
		t.Errorf("other work waited for %d steps, and the call took %d of %d", ahead, machine.steps, events)
	}
}
