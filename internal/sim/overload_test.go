package sim

import (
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
		if len(w.judge.heads) != 1 || s.record().Cause != "overloaded" || len(w.street.ends) != 2 {
			s.broken("%d calls were admitted, and there are %d ends", len(w.judge.heads), len(w.street.ends))
		}
		third := s.dial(s.alice, bob)
		s.mustRing(third, s.bob)
		third.Cancel()
	})
}
