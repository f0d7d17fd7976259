package sim

import (
	"fmt"
	"testing"
	"time"

	"stayline/internal/server/admission"
)

// The store answers reads and the leases hold, as when every member's disk is full.
func TestNewCallsAreRefusedWhileTheStoreTakesNoWrite(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		const stall = 10 * time.Second
		w.store.stalled = w.now + stall
		first := s.dial(s.alice, bob)
		if !s.await(admission.Patience+time.Second, first.Over) || first.Status != 503 {
			s.broken("the first call got %d", first.Status)
		}
		second := s.dial(s.alice, bob)
		if !s.await(time.Second, second.Over) || second.Status != 503 {
			s.broken("the second call got %d", second.Status)
		}
		s.pause(stall)
		if len(w.judge.heads) != 1 || s.record().Cause != "overloaded" || s.record().Legs[0].Status != 503 || len(w.street.ends) != 2 {
			s.broken("%d calls were admitted, and there are %d ends", len(w.judge.heads), len(w.street.ends))
		}
		third := s.dial(s.alice, bob)
		s.mustRing(third, s.bob)
		third.Cancel()
	})
}

// Copies of the INVITE wait through the outage, and some are recent when it ends.
func TestACallThatIsRefusedAfterAnOutageRingsNobody(t *testing.T) {
	for before := -60 * time.Millisecond; before < 200*time.Millisecond; before += 4 * time.Millisecond {
		t.Run(fmt.Sprint(before), func(t *testing.T) {
			tell(t, func(s *stage) {
				s.world.after(max(0, -before), func() { s.loseMajority(9 * time.Second) })
				s.pause(max(0, before))
				caller := s.dial(s.carrier, alice)
				if s.pause(8 * time.Second); caller.Status != 0 || len(s.world.street.ends) > 1 {
					s.pause(2 * time.Second) // It was admitted in time.
					caller.Cancel()
					return
				}
				if s.pause(10 * time.Second); caller.Status != 503 || len(s.world.street.ends) > 1 {
					s.broken("the caller got %d, and there are %d ends", caller.Status, len(s.world.street.ends))
				}
			})
		})
	}
}
