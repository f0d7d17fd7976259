//go:build open

package sim

import (
	"testing"
	"time"

	"stayline/internal/lab/trace"
)

// See journal/bug-vanished-end-on-a-connection-billed-to-a-fault.md.
func TestSilentEndOnAConnectionThatVanishesIsNotBilledUntilALaterFault(t *testing.T) {
	tellIn(t, Plan{Seed: 2, Connected: true}, func(s *stage) { // The caller uses TCP, and connects again after the crash.
		w := s.world
		caller, callee := s.call(s.bob, alice, s.alice)
		s.hold(caller, callee, true)
		caller.Drop(trace.HungUp)
		s.pause(20 * time.Second)
		w.faults.strike(Fault{Kind: Crash}, w.routes[caller.Server().Addr()].node)
		s.billedToItsBye(caller)
	})
}
