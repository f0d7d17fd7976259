//go:build open

package sim

import (
	"testing"
	"time"
)

// journal/bugs/cut-off-server-is-tried-with-live-calls.md
func TestAServerThatIsStillCutOffGetsNoCallBack(t *testing.T) {
	tell(t, func(s *stage) {
		alice, bob := s.call(s.alice, bob, s.bob)
		home := s.nodeOf(alice)
		s.world.faults.unhearing = []*node{home}
		s.talkFor(8*time.Second, 4*time.Second, alice, bob)
		if s.await(time.Minute, func() bool { return s.nodeOf(alice) == home }) {
			from := s.world.now
			s.await(time.Minute, func() bool { return s.nodeOf(alice) != home })
			t.Errorf("BUG: a trial silenced the call for %v", s.world.now-from)
		}
		s.world.faults.unhearing = nil
		s.pause(5 * time.Second)
		s.hangUp(bob, alice)
	})
}
