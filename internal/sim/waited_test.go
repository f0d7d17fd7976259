package sim

import (
	"testing"
	"time"

	"stayline/internal/sip"
)

func TestAnswerThatWaitsBehindOtherEventsComesBeforeTheEndOfItsRingTime(t *testing.T) {
	tell(t, func(s *stage) {
		caller := s.dial(s.alice, group)
		busy, callee := s.mustRing(caller, s.bob), s.mustRing(caller, s.carol)
		s.pause(58 * time.Second)
		s.world.store.stalled = s.world.now + 2500*time.Millisecond
		busy.Reject(486)
		s.pause(500 * time.Millisecond)
		s.owner().server.FlowFailed(sip.Packet{Call: s.owned().ID}) // Any event will do, and this concerns no leg.
		callee.Answer()
		if s.pause(3 * time.Second); !caller.Up() {
			s.broken("the answer was passed over")
		}
		s.hangUp(caller, callee)
	})
}
