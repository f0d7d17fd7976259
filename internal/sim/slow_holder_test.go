package sim

import (
	"testing"
	"time"
)

func TestACallGetsItsPortFromAHolderThatAnswersLate(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		for at := time.Duration(0); at < 5*time.Second; at += 10 * time.Millisecond {
			w.after(at, func() {
				for _, n := range w.nodes {
					n.lagUntil = w.now + 400*time.Millisecond
				}
			})
		}
		caller, callee := s.call(s.alice, bob, s.bob)
		s.talk(caller, callee)
		s.hangUp(caller, callee)
	})
}
