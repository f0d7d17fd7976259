package sim

import (
	"fmt"
	"testing"
	"time"
)

// Servers write their heartbeats at different times, so in a stall one is the first to ask for its replacement.
func TestStallOfTheStoreReplacesNobody(t *testing.T) {
	for stall := 3 * time.Second; stall < 6*time.Second; stall += 200 * time.Millisecond {
		t.Run(fmt.Sprint(stall), func(t *testing.T) {
			tell(t, func(s *stage) {
				w := s.world
				w.nodes[0].current.leave()
				s.pause(500 * time.Millisecond)
				w.nodes[0].join()
				s.pause(1900 * time.Millisecond)
				w.store.stalled = w.now + stall
				s.pause(stall + 5*time.Second)
				if made := len(w.incarnations); made != 5 {
					s.broken("there have been %d incarnations", made)
				}
			})
		})
	}
}
