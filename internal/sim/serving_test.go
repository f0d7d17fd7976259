package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/server/health"
	"stayline/internal/server/plan"
)

// heirOf returns the node that would get the address of an end's anchor.
func (s *stage) heirOf(e *end) *node {
	view := s.world.store.view
	ip := e.anchor.Addr()
	return s.world.incarnations[plan.New(view).Without(view.Addresses[ip].Holder).Holder(ip)].node
}

func (s *stage) holdsItsOwn(n *node) {
	for _, own := range n.own {
		if holder := s.world.store.view.Addresses[own.IP].Holder; holder != n.current.self.Incarnation {
			s.broken("%v has gone from %s to incarnation %d", own.IP, n.name, holder)
		}
	}
}

var badDrawing = map[string]drawing{"known": cannotDraw, "fails": drawFails, "hangs": drawHangs, "in vain": drawsInVain}

func TestAnHeirThatDoesNotServeAnAddressGivesItUp(t *testing.T) {
	for name, fault := range badDrawing {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *stage) {
				a, b := s.call(s.alice, bob, s.bob)
				s.pause(2 * steadyAfter)
				heir := s.heirOf(a)
				heir.drawing = fault
				s.world.faults.strike(Fault{Kind: Crash, For: 20 * time.Second}, s.nodeOf(a))
				s.talkFor(15*time.Second, 4500*time.Millisecond, a, b)
				if !heir.troubles[health.Unserved] {
					s.broken("its troubles are %v", heir.troubles)
				}
				if fault != cannotDraw {
					s.holdsItsOwn(heir)
				}
				heir.drawing = drawsWell
				s.pause(30 * time.Second)
				s.holdsItsOwn(heir)
				s.hangUp(b, a)
			})
		})
	}
}

func TestAServerThatKnowsThatItCannotDrawIsGivenNoAddress(t *testing.T) {
	tell(t, func(s *stage) {
		a, b := s.call(s.alice, bob, s.bob)
		s.pause(2 * steadyAfter)
		heir := s.heirOf(a)
		heir.drawing = cannotDraw
		s.talkFor(3*time.Second, 1500*time.Millisecond, a, b)
		s.world.faults.strike(Fault{Kind: Crash, For: 20 * time.Second}, s.nodeOf(a))
		s.talkFor(time.Minute, 900*time.Millisecond, a, b)
		heir.drawing = drawsWell
		s.pause(20 * time.Second)
		s.holdsItsOwn(heir)
		s.hangUp(b, a)
	})
}

func TestAFaultOfAllServersMovesNoAddress(t *testing.T) {
	tell(t, func(s *stage) {
		a, b := s.call(s.alice, bob, s.bob)
		for _, fault := range []drawing{cannotDraw, drawsWell} {
			for _, n := range s.world.nodes {
				n.drawing = fault
			}
			s.talkFor(10*time.Second, time.Second, a, b)
		}
		if s.nobodyWasReplaced(); len(s.world.moves) > 0 {
			s.broken("addresses moved: %v", s.world.moves)
		}
		s.hangUp(b, a)
	})
}

func TestAnAddressGoesToAServerThatCanDrawIt(t *testing.T) {
	for _, floatingLeft := range []bool{true, false} {
		t.Run(fmt.Sprint("floating left=", floatingLeft), func(t *testing.T) {
			tell(t, func(s *stage) {
				w := s.world
				victim := w.routes[s.alice.server.Addr()].node
				others := slices.DeleteFunc(slices.Clone(w.nodes[:w.plan.Servers]), func(n *node) bool { return n == victim })
				for i, n := range append(others, victim) { // One at a time, as in a change of mode.
					if n.mode = config.ModeARP; n != victim && (i < 2 || !floatingLeft) {
						n.mode = config.ModeFixed
						for k := range n.own {
							n.own[k].Fixed = true
						}
					}
					w.faults.strike(Fault{Kind: Crash, For: time.Second}, n)
					s.pause(12 * time.Second)
				}
				a, b := s.call(s.alice, bob, s.bob)
				anchor, moves := a.anchor, len(w.moves[a.anchor.Addr()]) // One more takes it home.
				w.faults.strike(Fault{Kind: Crash, For: 20 * time.Second}, victim)
				if s.talkFor(30*time.Second, 1500*time.Millisecond, a, b); floatingLeft && (a.anchor != anchor || len(w.moves[anchor.Addr()]) != moves+1) {
					s.broken("the anchor is %v, and its address was released at %v", a.anchor, w.moves[anchor.Addr()])
				}
				s.holdsItsOwn(victim)
				s.hangUp(b, a)
			})
		})
	}
}

func TestAServerWhoseAudioPortsAreBlockedGivesItsAddressUp(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		a, b := s.call(s.alice, bob, s.bob)
		s.pause(2 * steadyAfter)
		blocked := s.nodeOf(a)
		blocked.audioBlockedAt = w.now
		if s.pause(3 * time.Second); s.nodeOf(a) == blocked || !blocked.troubles[health.Unserved] {
			s.broken("the address is at %s, and the troubles are %v", s.nodeOf(a).name, blocked.troubles)
		}
		s.nobodyWasReplaced()
		s.hangUp(b, a)
	})
}

func TestADrainByWayOfAHookLastsUntilTheHeirHasDrawnTheAddress(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		for _, n := range w.nodes[:w.plan.Servers] {
			n.mode = config.ModeHook
			w.faults.strike(Fault{Kind: Crash, For: time.Second}, n)
			s.pause(12 * time.Second)
		}
		leaver := w.nodes[0].current
		for _, n := range w.nodes[1:] {
			n.drawing = drawHangs
		}
		if s.await(5*time.Second, leaver.server.Drain) || len(leaver.held) > 0 {
			s.broken("the drain is over, or it still holds %v", leaver.held)
		}
		for _, n := range w.nodes[1:w.plan.Servers] {
			n.drawing = drawsWell
			for _, own := range leaver.node.own {
				n.current.announce(own.IP)
			}
		}
		if !s.await(time.Second, leaver.server.Drain) {
			s.broken("the drain goes on")
		}
	})
}

func TestAServerThatIsSetAsideTakesTheWorkOfTheLastOther(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		a, b := s.call(s.alice, bob, s.bob)
		aside := s.nodeOf(a)
		w.faults.unhearing = []*node{aside}
		s.talkFor(6*time.Second, 4*time.Second, a, b)
		w.faults.unhearing = nil
		for _, n := range w.nodes[:w.plan.Servers] {
			if n != aside && !s.await(5*time.Second, n.current.server.Drain) {
				s.broken("%s does not drain", n.name)
			}
		}
		if s.owner().node != aside || s.nodeOf(a) != aside {
			s.broken("the call is left on %s", s.owner())
		}
		s.hangUp(b, a)
	})
}

// Nobody repeats a request on a connection, and its only other copy dies with the last holder.
func TestARequestThatItsOwnerNeverGotMovesWithItsConnection(t *testing.T) {
	told := 0
	for seed := range uint64(6) { // The seed says which phones use TCP.
		tellIn(t, Plan{Seed: seed, Connected: true, Moving: true}, func(s *stage) {
			w := s.world
			a, b := s.call(s.alice, bob, s.bob)
			if holder := s.nodeOf(b); b.party.stream != nil && holder != s.owner().node {
				told++
				s.pause(2 * time.Second)
				w.faults.block(holder, s.owner().node, 2*time.Second)
				w.after(20*time.Millisecond, func() { w.faults.strike(Fault{Kind: Drain, For: time.Second}, holder) })
				w.after(350*time.Millisecond, func() { w.faults.strike(Fault{Kind: Crash, For: time.Second}, holder) })
				s.hold(b, a, true)
			}
			s.hangUp(b, a)
		})
	}
	if told == 0 {
		t.Error("no callee was on a connection to another server")
	}
}
