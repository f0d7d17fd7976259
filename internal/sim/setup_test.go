package sim

import (
	"testing"
	"time"

	"stayline/internal/cluster/lease"
)

func TestACallToALostServersPhoneRingsAsSoonAsItHasAnHeir(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, callee := s.call(s.alice, bob, s.bob)
		lost := w.routes[callee.anchor.Addr()]
		if lost == s.owner() {
			s.broken("both phones are on %v", lost)
		}
		s.hangUp(caller, callee)
		w.faults.strike(Fault{Kind: Crash}, lost.node)
		caller = s.dial(s.alice, bob)
		if !s.await(lease.Cautious+80*time.Millisecond, func() bool { return len(s.bob.offered) > 0 }) {
			s.broken("the phone does not ring yet")
		}
		callee = s.mustRing(caller, s.bob)
		callee.Answer()
		s.connected(caller)
		s.hangUp(caller, callee)
	})
}

func TestACarriersCallLooksItsPhoneUpOnce(t *testing.T) {
	tell(t, func(s *stage) {
		s.hangUp(s.call(s.carrier, alice, s.alice))
		lookups := 0
		for _, in := range s.world.incarnations {
			lookups += in.lookups
		}
		if lookups != 1 {
			s.broken("the phone was looked up %d times", lookups)
		}
	})
}
