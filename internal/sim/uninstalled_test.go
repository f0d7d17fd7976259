package sim

import (
	"testing"
	"time"

	"stayline/internal/server/admission"
)

func TestCallThatIsRefusedForASlowStoreFreesItsAnchors(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		w.store.stalled = w.now + admission.Patience + 500*time.Millisecond
		s.dial(s.alice, bob)
		s.record()
		s.pause(time.Second)
		for _, n := range w.nodes {
			if in := n.current; in != nil && len(in.relay.promised) > 0 {
				s.broken("%v keeps %v", in, in.relay.promised)
			}
		}
	})
}
