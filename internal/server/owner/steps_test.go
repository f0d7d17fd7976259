package owner

import (
	"strconv"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/call"
	"stayline/internal/provision/directory"
	"stayline/internal/server/health"
	"stayline/internal/server/holder"
	"stayline/internal/server/part/parttest"
	"stayline/internal/store/replica"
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

// behind is a loop that is always behind.
type behind struct{ *looptest.Loop }

func (behind) Behind() bool { return true }

func TestALateLoopEmptiesInboxesInTurnsOfBoundedLength(t *testing.T) {
	const calls, events = 3000, 5
	clock, machine := looptest.New(), &stepping{}
	env := parttest.Env(behind{clock}, parttest.View(1), 1, parttest.Dead)
	o := New(Config{
		Env: env, Outages: health.NewOutages(env, nil), Addresses: holder.NewAddresses(holder.AddressesConfig{Env: env}),
		Directory: func() (none directory.Directory) { return none },
	})
	for i := range calls {
		c := o.host(&hosted{id: ident.CallID(strconv.Itoa(i)), machine: machine})
		for range events {
			o.feed(c, call.Resolved{})
		}
	}
	ahead, left := 0, 0
	clock.Post(func() { ahead, left = machine.steps, len(o.calls["0"].queue) })
	if clock.Advance(0); ahead > mostTogether*events || left > 0 || machine.steps != calls*events {
		t.Errorf("the first turn took %d steps, and left its first call %d events; %d steps were taken in all", ahead, left, machine.steps)
	}
}

// bloated encodes to more than the ledger would take.
type bloated struct{ call.Machine }

func (bloated) Encode(level.Level) []byte { return make([]byte, replica.MaxBytes+1) }

func TestACallThatIsTooLargeToStoreIsEndedInsteadOfSaved(t *testing.T) {
	o := New(Config{Env: parttest.Env(looptest.New(), parttest.View(1), 1, parttest.Dead)})
	c := &hosted{id: "call"}
	o.guard(c, bloated{})
	if c.machine.Encode(level.Highest); !o.halt(step{call: c, saves: true}) {
		t.Error("its save goes ahead")
	}
}
