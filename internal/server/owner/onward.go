package owner

import (
	"time"

	"stayline/internal/call"
)

// An end that is moved off a fixed address may hear nothing from when it gets our offer until we have acted on its answer.
// If a drain moved all ends at once, each answer would wait behind the others' saves, and on crowded cores that wait is most of the gap.
// The old anchor works meanwhile, so the moves begin onwardEvery apart. All begin within onwardWithin, before a leg asks again.
const onwardEvery, onwardWithin = 15 * time.Millisecond, 900 * time.Millisecond

// allocate asks for an anchor at once, unless it is only to replace one that works.
func (o *Owner) allocate(c *hosted, wanted call.Allocation) {
	var wait time.Duration
	if wanted.Onward {
		wait = o.onwardTurn()
	}
	if wait == 0 {
		o.requestAnchor(c, wanted)
		return
	}
	o.Loop.After(wait, func() {
		if o.runs(c) {
			o.requestAnchor(c, wanted)
		}
	})
}

func (o *Owner) onwardTurn() time.Duration {
	wait := max(0, o.nextOnward.Sub(o.Now()))
	if wait >= onwardWithin {
		return time.Duration(o.Rand.Int64N(int64(onwardWithin)))
	}
	o.nextOnward = o.Now().Add(wait + onwardEvery)
	return wait
}
