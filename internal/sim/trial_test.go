package sim

import (
	"testing"
	"time"
)

// triedInACut returns for how long a trial silenced a call while its first server was still cut off.
func (s *stage) triedInACut() (silence time.Duration) {
	alice, bob := s.call(s.alice, bob, s.bob)
	s.pause(3 * time.Second)
	home := s.nodeOf(alice)
	s.world.faults.unhearing = []*node{home}
	s.talkFor(8*time.Second, 4*time.Second, alice, bob)
	if s.await(time.Minute, func() bool { return s.nodeOf(alice) == home }) {
		from := s.world.now
		s.await(time.Minute, func() bool { return s.nodeOf(alice) != home })
		silence = s.world.now - from
	}
	s.world.faults.unhearing = nil
	if !s.await(time.Minute, func() bool { return s.nodeOf(alice) == home }) {
		s.broken("the address never came home")
	}
	s.pause(5 * time.Second)
	s.hangUp(bob, alice)
	return silence
}

func TestAServerThatIsStillCutOffGetsNoCallBack(t *testing.T) {
	tell(t, func(s *stage) {
		for _, n := range s.world.nodes {
			n.pings = true
		}
		if silence := s.triedInACut(); silence > 0 {
			t.Errorf("a trial silenced the call for %v", silence)
		}
	})
}
