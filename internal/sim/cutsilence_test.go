package sim

import (
	"bytes"
	"testing"
	"time"
)

// silenceIn returns for how much of the time the two did not hear each other.
func (s *stage) silenceIn(length time.Duration, a, b *end) (total time.Duration) {
	w := s.world
	for last, until := w.now, w.now+length; w.now < until; s.wait() {
		if s.cutFrom(a, b) || s.cutFrom(b, a) {
			total += w.now - last
		}
		last = w.now
	}
	return total
}

func (s *stage) cutFromEnds(nodes ...*node) {
	s.world.faults.unheard, s.world.faults.unhearing = nodes, nodes
}

func TestSilenceCountsTheCutBeforeADrain(t *testing.T) {
	tell(t, func(s *stage) {
		caller, callee := s.call(s.alice, bob, s.bob)
		s.pause(3 * time.Second)
		s.cutFromEnds(s.nodeOf(caller))
		silence := s.silenceIn(10*time.Second, caller, callee)
		s.cutFromEnds()
		s.nobodyWasReplaced()
		s.hangUp(callee, caller)
		s.expectSilence(silence, 500*time.Millisecond)
	})
}

func TestSilenceCountsTheTimeAtAnHeirThatCannotHearTheEnds(t *testing.T) {
	tellEach(t, Plan{}, []int{0, 1, 2, 3}, func(s *stage, deaf int) {
		w := s.world
		caller, callee := s.call(s.alice, bob, s.bob)
		s.pause(3 * time.Second)
		s.cutFromEnds(w.nodes[deaf])
		w.faults.strike(Fault{Kind: Crash}, s.nodeOf(caller))
		silence := s.silenceIn(12*time.Second, caller, callee)
		s.cutFromEnds()
		s.hangUp(callee, caller)
		s.expectSilence(silence, billingError)
	})
}

func TestASlowDrainLeavesNoSilenceAndAsksNoEnd(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, callee := s.call(s.alice, bob, s.bob)
		s.pause(3 * time.Second)
		s.slowDisks(2 * time.Second)
		w.street.detain = func(data []byte, _ func()) bool {
			if bytes.Contains(data, []byte(caller.DialogID())) || bytes.Contains(data, []byte(callee.DialogID())) {
				w.fail("an end was sent a message")
			}
			return false
		}
		w.faults.strike(Fault{Kind: Drain}, s.owner().node)
		silence := s.silenceIn(10*time.Second, caller, callee)
		w.street.detain = nil
		s.hangUpSlowly(caller, callee)
		s.expectSilence(silence, 200*time.Millisecond)
	})
}

func TestSilenceCountsAnOutageInAHandover(t *testing.T) {
	tell(t, func(s *stage) {
		caller, callee := s.call(s.alice, bob, s.bob)
		s.pause(3 * time.Second)
		s.slowDisks(time.Second)
		s.world.faults.strike(Fault{Kind: Drain}, s.owner().node)
		s.pause(700 * time.Millisecond)
		s.loseMajority(6 * time.Second)
		silence := s.silenceIn(12*time.Second, caller, callee)
		s.hangUpSlowly(caller, callee)
		s.expectSilence(silence, 500*time.Millisecond)
	})
}

func TestSilenceLeavesOutAStallOfTheStoreBeforeACrash(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, callee := s.call(s.alice, bob, s.bob)
		s.pause(3 * time.Second)
		w.store.stalled = w.now + 8*time.Second
		w.faults.noteBlow(span{w.now, w.store.stalled + recoveryTime}, w.nodes...)
		s.pause(7900 * time.Millisecond)
		w.faults.strike(Fault{Kind: Crash}, s.owner().node)
		silence := s.silenceIn(5*time.Second, caller, callee)
		s.hangUp(caller, callee)
		s.expectSilence(silence, 500*time.Millisecond)
	})
}
