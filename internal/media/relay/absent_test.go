package relay

import (
	"testing"
	"time"

	"stayline/internal/media"
)

func TestAnAbsentEndIsSentAudioOnlyWhileItIsHeard(t *testing.T) {
	s := newSteppedSite(t)
	x := s.server()
	absent, peer := s.call(x, x)
	pass := func(d time.Duration) {
		s.clock.pass(d)
		s.clock.pass(tick)                                   // The turn after a leap takes that for a freeze.
		peer.sequence += uint16(d / (20 * time.Millisecond)) // Or its next packet would be stale.
		absent.sequence += uint16(d / (20 * time.Millisecond))
	}
	s.clock.carries(absent, peer)
	pass(2 * media.AbsentAfter)
	s.clock.carries(peer, absent) // Silence alone is no ground.

	absent.spec.Absent = true
	absent.install()
	pass(media.AbsentAfter / 2)
	s.clock.carries(peer, absent)
	pass(media.AbsentAfter / 2)
	s.clock.drops(peer, absent)
	s.clock.carries(absent, peer)
	s.clock.carries(peer, absent)
}
