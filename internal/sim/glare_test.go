package sim

import (
	"fmt"
	"testing"
	"time"
)

// The phone's re-INVITE has been lost for 16 s, and only its 491s tell of that. Its last copy is due just after the
// drain would have taken its fixed address away.
func TestDrainOfAFixedAddressDoesNotStrandAnEndsUnseenReinvite(t *testing.T) {
	for _, noReplaces := range []bool{false, true} {
		for before := 4100 * time.Millisecond; before < 8*time.Second; before += 300 * time.Millisecond {
			t.Run(fmt.Sprint(noReplaces, before), func(t *testing.T) {
				tellIn(t, Plan{Fixed: true}, func(s *stage) {
					const lastCopy = 31500 * time.Millisecond
					w := s.world
					s.bob.Quirks.NoReplaces = noReplaces
					caller, callee := s.call(s.alice, bob, s.bob)
					w.street.dropped = "INVITE "
					callee.Refresh(func(int) {})
					s.pause(lastCopy - before)
					w.street.dropped = ""
					w.faults.strike(Fault{Kind: Drain, For: 10 * time.Second}, w.routes[callee.Server().Addr()].node)
					s.pause(before + time.Second)
					s.talk(caller, callee)
					s.hangUp(caller, callee)
				})
			})
		}
	}
}
