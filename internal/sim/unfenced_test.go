package sim

import (
	"testing"
	"time"
)

func TestNoAddressIsDrawnAwayByAFenceThatIsNotWritten(t *testing.T) {
	tellIn(t, Plan{NoStandbys: true, HangFor: 2 * time.Second}, func(s *stage) {
		caller, callee := s.call(s.alice, bob, s.bob)
		s.pause(6 * time.Second)
		ip := caller.Server().Addr()
		holder := s.world.routes[ip]
		s.world.faults.strike(Fault{Kind: Crash}, holder.node)
		if s.pause(time.Second); s.world.routes[ip] != holder {
			s.broken("an heir has announced the address")
		}
		s.pause(6 * time.Second)
		s.talk(caller, callee)
		s.hangUp(callee, caller)
	})
}
