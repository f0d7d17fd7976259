//go:build open

package sim

import (
	"testing"
	"time"
)

func TestTransferorIsBilledUntilItIsToldOnSlowDisks(t *testing.T) {
	tell(t, func(s *stage) {
		transferor, _ := s.call(s.alice, outside, s.carrier)
		transferor.Hold(true, func(int) {})
		consultation, _ := s.call(s.alice, bob, s.bob)
		s.pause(2 * time.Second)
		owner := s.owner().node
		s.slowDisks(900 * time.Millisecond)
		transferor.Refer(bob, consultation.Leg)
		s.pause(3 * time.Second)
		s.world.faults.strike(Fault{Kind: Stall, For: 10 * time.Second}, owner)
		s.pause(20 * time.Second)
		s.owner().server.HangUp(s.owned().ID)
		s.pause(20 * time.Second)
		lasted := transferor.End.Ended.Sub(transferor.Answered).Milliseconds()
		for _, r := range s.world.judge.records {
			for _, l := range r.Legs {
				if l.SIPCallID == transferor.SIPCallID && lasted-l.BillableMS > max(1000, l.DoubtMS) {
					t.Errorf("BUG: a leg of %d ms was billed %d, with a doubt of %d", lasted, l.BillableMS, l.DoubtMS)
				}
			}
		}
	})
}
