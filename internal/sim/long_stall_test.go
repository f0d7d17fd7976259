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

// An end whose session is not refreshed hangs up, here 60 s after its last refresh.
func TestSessionsOutlastAnyStallOfTheLedger(t *testing.T) {
	type play struct {
		stall, after time.Duration
		holders      int
	}
	var plays []play
	for _, stall := range []time.Duration{20 * time.Second, 65 * time.Second, 5 * time.Minute} {
		for _, after := range []time.Duration{2 * time.Second, 30 * time.Second, 44 * time.Second} {
			plays = append(plays, play{stall, after, 1}, play{stall, after, 2})
		}
	}
	tellEach(t, Plan{}, plays, func(s *stage, p play) {
		w := s.world
		s.carrier.Quirks.SessionTimer, s.alice.Quirks.SessionTimer = true, true
		caller, callee := s.call(s.carrier, alice, s.alice)
		s.pause(p.after)
		w.store.ledgerStalled = w.now + p.stall
		w.faults.noteBlow(span{w.now, runLimit}, w.nodes...)
		holders, held := []*end{callee, caller}[:p.holders], 0
		for _, e := range holders {
			e.Hold(true, func(status int) {
				if e.holding = status == 200; e.holding {
					held++
				}
			})
			s.pause(time.Second)
		}
		if s.pause(p.stall + 70*time.Second); caller.Over() || callee.Over() || held != len(holders) {
			s.broken("%v or %v has left, or only %d holds were accepted", caller, callee, held)
		}
		for _, e := range holders {
			s.hold(e, map[*end]*end{caller: callee, callee: caller}[e], false)
		}
		s.hangUpSlowly(caller, callee)
	})
}

// A request that has waited through the stall's end takes its step among others, and their saves are slow.
func TestRequestsThatWaitAsAStallEndsCostNoCall(t *testing.T) {
	var stalls []time.Duration
	for stall := 14 * time.Second; stall < time.Minute; stall += 4 * time.Second {
		stalls = append(stalls, stall)
	}
	for _, holds := range []bool{false, true} {
		tellEach(t, Plan{}, stalls, func(s *stage, stall time.Duration) {
			w := s.world
			s.carrier.Quirks.SessionTimer, s.alice.Quirks.SessionTimer = true, true
			caller, callee := s.call(s.carrier, alice, s.alice)
			s.pause(2 * time.Second)
			w.store.ledgerStalled = w.now + stall
			s.slowDisks(8 * time.Second)
			hold := func(e *end) { e.Hold(true, func(status int) { e.holding = status == 200 }) }
			hold(callee)
			if s.pause(time.Second); holds {
				hold(caller)
			} else {
				caller.Refresh(func(int) {})
			}
			if s.pause(stall + time.Minute); caller.Over() || callee.Over() {
				s.broken("%v or %v has left", caller, callee)
			}
			if s.hold(callee, caller, false); holds {
				s.hold(caller, callee, false)
			}
			s.hangUpSlowly(caller, callee)
		})
	}
}
