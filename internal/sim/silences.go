package sim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"stayline/internal/lab/trace"
)

// silentStories end with a party that sends no audio, so that no anchor can date its leaving.
var silentStories = map[string]func(*stage){
	"holder-hangs-up": func(s *stage) { s.hangUp(s.heldCall()) },
	"held-hangs-up": func(s *stage) {
		holder, held := s.heldCall()
		s.hangUp(held, holder)
	},
	"holder-vanishes": func(s *stage) {
		holder, held := s.heldCall()
		holder.Drop(trace.HungUp)
		s.pause(s.world.between(0, longestSilence))
		if !held.Over() {
			held.HangUp(trace.HungUp)
		}
	},
}

func (s *stage) heldCall() (holder, held *end) {
	if s.world.rand.IntN(2) == 0 {
		held, holder = s.call(s.carrier, alice, s.alice)
	} else {
		holder, held = s.call(s.alice, bob, s.bob)
	}
	s.hold(holder, held, true)
	s.stayHeld(holder, held)
	return holder, held
}

// DrawSilent returns a seed's fourth plan: the faults of its harsh one, around the times at which silent parties leave.
func DrawSilent(seed uint64) Plan {
	plan, r := DrawHarsh(seed), rand.New(rand.NewPCG(seed, 5))
	for i := range plan.Calls {
		plan.Calls[i] = pick(r, slices.Sorted(maps.Keys(silentStories))...)
	}
	for i := range plan.Faults {
		plan.Faults[i].Step, plan.Faults[i].At = 0, time.Duration(r.Int64N(int64(2*longestTalk)))
	}
	return plan
}
