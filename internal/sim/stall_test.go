package sim

import (
	"fmt"
	"testing"
	"time"

	"stayline/internal/cluster/lease"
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

func TestServerThatCannotWriteLeavesNoSilenceUntilItIsReplaced(t *testing.T) {
	for _, owns := range []bool{true, false} {
		t.Run(fmt.Sprint("owns=", owns), func(t *testing.T) {
			tell(t, func(s *stage) {
				caller, callee := s.call(s.alice, bob, s.bob)
				s.pause(2 * steadyAfter)
				victim := s.owner()
				for _, e := range []*end{caller, callee} {
					if holder := s.world.routes[e.anchor.Addr()]; !owns && holder != s.owner() {
						victim = holder
					}
				}
				if owns != (victim == s.owner()) {
					s.broken("the call's audio is all on its owner")
				}
				s.world.faults.noteBlow(span{s.world.now, s.world.now + 8*time.Second}, victim.node)
				victim.node.noStore = true
				if !s.await(8*time.Second, func() bool { return s.world.store.view.Fenced(victim.self.Incarnation) }) {
					s.broken("%v is not replaced", victim)
				}
				victim.node.noStore = false
				s.talk(caller, callee)
				s.hangUp(caller, callee)
				s.expectSilence(0, time.Second)
			})
		})
	}
}

func TestMachinesThatStandStillTogetherAndWakeOneByOneReplaceNobody(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, callee := s.call(s.alice, bob, s.bob)
		for _, stall := range []time.Duration{time.Second, 2 * time.Second, 500 * time.Millisecond} {
			w.faults.noteBlow(span{w.now, w.now + 2*stall + recoveryTime}, w.nodes...)
			for i, n := range w.nodes { // The servers come first, and wake last.
				w.faults.freeze(stall+stall/time.Duration(i+1), n.threads()...)
			}
			s.pause(2*stall + time.Second)
			s.talk(caller, callee)
		}
		s.replaced(0)
		s.hangUp(caller, callee)
	})
}

func TestAServerThatIsStarvedALittleLongerThanTheOthersIsKept(t *testing.T) {
	across(t, func(s *stage, a, b *end) {
		for _, in := range s.world.incarnations {
			in.holder.Starved(in.node.boot(), time.Second)
		}
		s.nodeOf(a).starvedAt = s.world.now
		s.talkFor(lease.MaxSlack, time.Second, a, b)
		s.replaced(0)
		s.talkFor(2*noticeTime, time.Second, a, b)
		s.replaced(1)
	})
}
