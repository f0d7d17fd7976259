//go:build open

package sim

import (
	"testing"
	"time"

	"stayline/internal/lab/trace"
)

// See journal/bug-lost-bye-billed-long.md.
func TestASilentEndIsNotBilledForTheLostCopiesOfItsBye(t *testing.T) {
	tell(t, func(s *stage) {
		caller, callee := s.heldByCallee()
		s.pause(10 * time.Second)
		s.world.street.dropped = "BYE "
		callee.HangUp(trace.HungUp)
		s.pause(time.Second)
		s.world.street.dropped = ""
		s.expectBill(caller, callee, billingError)
	})
}
