package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"stayline/internal/lab/trace"
)

// eachCut tells a story with each kind of address, and each way in which nodes can lose the ends alone.
func eachCut(t *testing.T, story func(s *stage, cut func(...*node))) {
	t.Helper()
	for _, fixed := range []bool{false, true} {
		for _, way := range []string{"in", "out", "both"} {
			t.Run(fmt.Sprintf("fixed=%t/%s", fixed, way), func(t *testing.T) {
				tellIn(t, Plan{Fixed: fixed}, func(s *stage) {
					story(s, func(nodes ...*node) {
						if way != "in" {
							s.world.faults.unheard = nodes
						}
						if way != "out" {
							s.world.faults.unhearing = nodes
						}
					})
				})
			})
		}
	}
}

func (s *stage) nodeOf(e *end) *node { return s.world.routes[e.anchor.Addr()].node }

// cutFrom reports whether an end does not hear the other.
func (s *stage) cutFrom(e, other *end) bool {
	f := s.world.faults
	return !s.hears(e, other) || slices.Contains(f.unheard, s.nodeOf(e)) || slices.Contains(f.unhearing, s.nodeOf(other))
}

// talkFor fails if the two do not hear each other for as long as the limit.
func (s *stage) talkFor(length, limit time.Duration, a, b *end) {
	w := s.world
	for heardAt, until := w.now, w.now+length; w.now < until; s.wait() {
		if !s.cutFrom(a, b) && !s.cutFrom(b, a) {
			heardAt = w.now
		} else if w.now-heardAt > limit {
			s.broken("the call has been silent since %v", heardAt)
		}
	}
}

func (s *stage) nobodyWasReplaced() {
	if made := len(s.world.incarnations); made != s.world.plan.Servers {
		s.broken("there have been %d incarnations", made)
	}
}

// The cut lasts, so the server rejoins again and again, and is given its addresses back each time.
func TestServerWithOneEndIsReplacedWhenCutOff(t *testing.T) {
	eachCut(t, func(s *stage, cut func(...*node)) {
		alice, bob := s.call(s.alice, bob, s.bob)
		cut(s.nodeOf(alice))
		s.talkFor(20*time.Second, 4*time.Second, alice, bob)
		cut()
		s.hangUp(bob, alice)
	})
}

func TestServerThatRejoinsCutOffKeepsNoCall(t *testing.T) {
	eachCut(t, func(s *stage, cut func(...*node)) {
		w := s.world
		alice, bob := s.call(s.alice, bob, s.bob)
		rejoiner := s.nodeOf(alice)
		w.faults.strike(Fault{Kind: Crash, For: time.Second}, rejoiner)
		cut(rejoiner)
		s.talkFor(8*time.Second, 4*time.Second, alice, bob)
		for range 3 { // With fixed addresses, the call comes back to it only in another takeover.
			w.faults.strike(Fault{Kind: Crash, For: time.Second}, w.incarnations[s.owned().Owner].node)
			s.talkFor(8*time.Second, 4*time.Second, alice, bob)
		}
		cut()
		s.hangUp(bob, alice)
	})
}

func TestLossOfAllEndsReplacesNobody(t *testing.T) {
	for _, length := range []time.Duration{1800 * time.Millisecond, 2500 * time.Millisecond, 10 * time.Second} {
		t.Run(fmt.Sprint(length), func(t *testing.T) {
			eachCut(t, func(s *stage, cut func(...*node)) {
				alice, bob := s.call(s.alice, bob, s.bob)
				carol, carrier := s.call(s.carol, outside, s.carrier)
				cut(s.world.nodes...)
				s.pause(length)
				cut()
				s.talkFor(5*time.Second, time.Second, alice, bob)
				s.nobodyWasReplaced()
				s.hangUp(bob, alice)
				s.hangUp(carol, carrier)
			})
		})
	}
}

func TestPhoneThatVanishesInACallReplacesNobody(t *testing.T) {
	tell(t, func(s *stage) {
		alice, bob := s.call(s.alice, bob, s.bob)
		s.world.faults.unplugged = s.alice
		s.pause(10 * time.Second)
		s.nobodyWasReplaced()
		s.world.faults.unplugged = nil
		alice.HangUp(trace.HungUp)
		s.await(time.Minute, bob.Over)
	})
}

// From one server, a few ends that go away look the same as a cut.
func TestServerWhoseFewEndsFallSilentIsDrainedAndNotFenced(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		alice, bob := s.call(s.alice, bob, s.bob)
		home, ip := s.nodeOf(alice), alice.anchor.Addr()
		w.faults.unhearing = []*node{home}
		s.talkFor(8*time.Second, 4*time.Second, alice, bob)
		w.faults.unhearing = nil
		if !s.await(time.Minute, func() bool { return w.routes[ip].node == home }) {
			s.broken("the address never came home")
		}
		s.nobodyWasReplaced()
		s.hangUp(bob, alice)
	})
}

// The anchor reports the stop before its server knows of the cut. With so few ends that server is drained, and not fenced.
func TestEndsThatLeaveWhileTheirServerIsCutOffAndDrainedAreBilledWithADoubt(t *testing.T) {
	tellEach(t, Plan{}, []time.Duration{1200 * time.Millisecond, 1400 * time.Millisecond}, func(s *stage, after time.Duration) {
		caller, callee := s.call(s.alice, outside, s.carrier)
		s.pause(3 * time.Second)
		cut := []*node{s.nodeOf(caller)}
		s.world.faults.unheard, s.world.faults.unhearing = cut, cut
		s.world.faults.noteBlow(span{s.world.now, s.world.now + after + 5*time.Second}, cut...)
		s.pause(after)
		caller.Drop(trace.HungUp)
		callee.Drop(trace.HungUp)
		s.pause(5 * time.Second)
		s.world.faults.unheard, s.world.faults.unhearing = nil, nil
		s.expectDoubt(caller)
	})
}
