package sim

import (
	"testing"
	"time"
)

// Its BYE waits behind a NOTIFY.
func TestTransferorIsBilledUntilItIsToldOnSlowDisks(t *testing.T) {
	type mishap struct {
		save, after time.Duration
		fault       FaultKind
	}
	var all []mishap
	for _, save := range []time.Duration{400 * time.Millisecond, 900 * time.Millisecond} {
		for after := save; after < 7*save; after += save {
			all = append(all, mishap{save, after, Stall}, mishap{save, after, Crash})
		}
	}
	tellEach(t, Plan{}, append(all, mishap{900 * time.Millisecond, 3 * time.Second, Stall}), func(s *stage, m mishap) {
		transferor, _ := s.call(s.alice, outside, s.carrier)
		transferor.Hold(true, func(int) {})
		consultation, _ := s.call(s.alice, bob, s.bob)
		s.pause(2 * time.Second)
		owner := s.owner().node
		s.slowDisks(m.save)
		transferor.Refer(bob, consultation.Leg)
		s.pause(m.after)
		s.world.faults.strike(Fault{Kind: m.fault, For: 10 * time.Second}, owner)
		s.pause(20 * time.Second)
		s.owner().server.HangUp(s.owned().ID)
		s.pause(20 * time.Second)
		lasted := transferor.End.Ended.Sub(transferor.Answered).Milliseconds()
		for _, r := range s.world.judge.records {
			for _, l := range r.Legs {
				if l.SIPCallID == transferor.SIPCallID && lasted-l.BillableMS > max(1000, l.DoubtMS) {
					s.broken("a leg of %d ms was billed %d, with a doubt of %d", lasted, l.BillableMS, l.DoubtMS)
				}
			}
		}
	})
}
