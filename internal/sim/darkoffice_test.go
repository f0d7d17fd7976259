package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestACutAfterAllEndsWereLostIsRelieved(t *testing.T) {
	for _, calm := range []time.Duration{0, 2 * time.Second, 8 * time.Second} {
		t.Run(fmt.Sprint(calm), func(t *testing.T) {
			eachCut(t, func(s *stage, cut func(...*node)) {
				alice, bob := s.call(s.alice, bob, s.bob)
				cut(s.world.nodes...)
				s.pause(12 * time.Second)
				cut()
				s.pause(calm)
				cut(s.nodeOf(alice))
				s.talkFor(10*time.Second, 5*time.Second, alice, bob)
				cut()
				s.hangUp(bob, alice)
			})
		})
	}
}
