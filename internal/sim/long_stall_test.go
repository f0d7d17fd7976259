package sim

import (
	"testing"
	"time"
)

// An end hangs up when a request of its own has had no final response for 32 s.
func TestHoldsInALongStallOfTheLedgerCostNoCall(t *testing.T) {
	tellEach(t, Plan{}, []bool{false, true}, func(s *stage, both bool) {
		w := s.world
		caller, callee := s.call(s.carrier, alice, s.alice)
		s.pause(2 * time.Second)
		const stall = 65 * time.Second
		w.store.ledgerStalled = w.now + stall
		w.faults.noteBlow(span{w.now, runLimit}, w.nodes...)
		holders, held := []*end{callee}, 0
		if both { // The caller's waits for its step, behind the save of the callee's.
			holders = append(holders, caller)
		}
		for _, e := range holders {
			e.Hold(true, func(status int) {
				if e.holding = status == 200; e.holding {
					held++
				}
			})
			s.pause(time.Second)
		}
		if s.pause(stall + 10*time.Second); caller.Over() || callee.Over() || held != len(holders) {
			s.broken("%v or %v has left, or only %d holds were accepted", caller, callee, held)
		}
		for _, e := range holders {
			s.hold(e, map[*end]*end{caller: callee, callee: caller}[e], false)
		}
		s.hangUpSlowly(caller, callee)
	})
}
