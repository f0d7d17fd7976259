package relay

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"stayline/internal/media"
)

// drainSteps returns a planned move of x's address to z, in which a's anchor moves and b's stays at y.
func drainSteps(s *site, x, y, z *server, a *end) map[string]func() {
	var moved bool
	sees := func(srv *server) func() {
		return func() {
			if !moved {
				s.change(move(x.ip, z, true), srv)
			}
			moved = true
			srv.SetView(s.view)
		}
	}
	return map[string]func(){
		"release": func() { x.Release(x.ip, z.config.Incarnation) }, "x": sees(x), "y": sees(y), "z": sees(z),
		"hold": func() { check(s.t, z.Hold(x.ip)) }, "reserve": func() { z.Reserve([]netip.AddrPort{a.spec.Anchor}) },
		"install": func() { a.reopenAt(z) },
	}
}

// No step may wait for a later one, so each packet is awaited before the next step is taken.
func TestAudioFlowsAtEveryStepOfAPlannedMove(t *testing.T) {
	for _, order := range [][]string{
		{"release", "x", "y", "z", "hold", "reserve", "install"},
		{"release", "y", "z", "hold", "reserve", "x", "install"},
		{"release", "z", "hold", "reserve", "install", "x", "y"},
	} {
		t.Run(strings.Join(order, ","), func(t *testing.T) {
			s := newSteppedSite(t)
			x, y, z := s.server(), s.server(), s.server()
			a, b := s.call(x, y)
			s.clock.carries(a, b)
			s.clock.carries(b, a)
			steps := drainSteps(s, x, y, z, a)
			for _, name := range order {
				t.Log(name)
				steps[name]()
				s.clock.carries(a, b)
				s.clock.carries(b, a)
			}
		})
	}
}

func TestReleasedAnchorsStop(t *testing.T) {
	for name, end := range map[string]func(s *site, x, z *server){
		"the write never commits, and the heir does not say so": func(_ *site, _, z *server) {
			z.gate.closed.Store(true)
			time.Sleep(media.YieldTime + hush)
		},
		"the overlap is over": func(s *site, x, z *server) {
			s.change(move(x.ip, z, true))
			time.Sleep(media.YieldTime)
		},
		"the move is not planned": func(s *site, x, z *server) { s.change(move(x.ip, z, false)) },
		"it has moved twice": func(s *site, x, z *server) {
			s.change(move(x.ip, z, true))
			s.change(move(x.ip, z, true))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			x, z := s.server(), s.server()
			a, b := s.call(x, x)
			listener, _ := s.call(x, x, func(a, _ *media.Spec) { a.Music.On = true })
			a.reaches(b)
			if data, _ := listener.receive(patience); data == nil {
				t.Fatal("no music")
			}
			x.Release(x.ip, z.config.Incarnation)
			end(s, x, z)
			a.misses(b)
			eventually(t, "the music stopped", func() bool {
				data, _ := listener.receive(hush)
				return data == nil
			})
		})
	}
}

// overlap is a call in the middle of a planned move. The anchor of moved has gone from x to z, which has had no order
// for it yet. That of stayed is on another address of x, whose view does not show the move unless seen.
type overlap struct {
	*stepped
	z             *server
	moved, stayed *end
}

func inOverlap(t *testing.T, edit func(moved, stayed *media.Spec), story func(overlap)) {
	t.Helper()
	for name, seen := range map[string]bool{"the old holder has seen the move": true, "it has not": false} {
		t.Run(name, func(t *testing.T) {
			s := newSteppedSite(t)
			x, z := s.server(), s.server()
			moved, leaving := s.end(x, 101), x.ip
			x.ip = s.ip(50)
			s.change(move(x.ip, x, false))
			check(t, x.Hold(x.ip))
			_, stayed := connect(moved, s.end(x, 102), edit)
			x.Release(leaving, z.config.Incarnation)
			if s.change(move(leaving, z, true), z); seen {
				x.SetView(s.view)
			}
			check(t, z.Hold(leaving))
			story(overlap{s.clock, z, moved, stayed})
		})
	}
}

func TestACallAnsweredInAMoveIsHeardAtOnce(t *testing.T) {
	ringing := func(moved, _ *media.Spec) { moved.Peer = netip.AddrPort{} }
	inOverlap(t, ringing, func(o overlap) {
		o.moved.spec.Peer = o.stayed.spec.Anchor
		o.moved.reopenAt(o.z)
		o.carries(o.stayed, o.moved)
	})
}

func TestAnOrderToTheHeirEndsTheOldAnchor(t *testing.T) {
	for name, order := range map[string]func(overlap){
		"hold":     func(o overlap) { o.moved.spec.Mute = true; o.moved.reopenAt(o.z) },
		"transfer": func(o overlap) { o.moved.spec.Peer = above(above(o.stayed.spec.Anchor)); o.moved.reopenAt(o.z) },
		"hang-up":  func(o overlap) { o.z.Remove(o.moved.spec.Anchor, o.moved.spec.Call, o.moved.spec.Epoch) },
	} {
		t.Run(name, func(t *testing.T) {
			inOverlap(t, func(_, _ *media.Spec) {}, func(o overlap) {
				order(o)
				o.drops(o.stayed, o.moved)
			})
		})
	}
}

// The end has opened its NAT with a packet that only the old holder took, and is silent since.
func TestTheHeirLearnsASourceThatIsReportedLate(t *testing.T) {
	inOverlap(t, behindNAT, func(o overlap) {
		o.moved.reopenAt(o.z)
		o.moved.spec.Learnt = media.Learnt{Source: o.moved.at(), SSRC: o.moved.ssrc, Remote: o.moved.spec.Remote}
		o.moved.install()
		o.carries(o.stayed, o.moved)
	})
}

func TestAnOldHolderThatLosesItsLeaseInTheOverlapRelaysNothing(t *testing.T) {
	for name, lose := range map[string]func(s *site, x, z *server){
		"its gate has shut":      func(_ *site, x, _ *server) { x.gate.closed.Store(true) },
		"it is fenced, unawares": func(s *site, x, z *server) { s.change(fence(x), z) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			x, z := s.server(), s.server()
			a, b := s.call(x, z)
			x.Release(x.ip, z.config.Incarnation)
			s.change(move(x.ip, z, true))
			check(t, z.Hold(x.ip))
			lose(s, x, z)
			b.misses(a)
			a.reopenAt(z)
			b.reaches(a)
		})
	}
}

func TestAudioForALapsedServerWaitsForItsHeir(t *testing.T) {
	s := newSteppedSite(t)
	x, y := s.server(), s.server()
	a, b := s.call(x, y)
	s.clock.carries(b, a)
	x.gate.closed.Store(true)
	y.Await(x.config.Incarnation)
	sent := b.speak()
	s.clock.pass(parkTime / 4)
	s.change(fence(x))
	s.change(move(x.ip, y, false))
	a.reopenAt(y)
	s.clock.hears(a, sent)
}

func TestAudioForALapsedServerThatIsNotFencedGoesToItAgain(t *testing.T) {
	s := newSite(t)
	x, y := s.server(), s.server()
	a, b := s.call(x, y)
	y.Await(x.config.Incarnation)
	b.reaches(a)
}

// The tenure is forgotten a little before its anchors are.
func TestAnAddressThatComesBackSoonTakesTheSourceThatItsCallHasStored(t *testing.T) {
	s := newSteppedSite(t)
	x, y := s.server(), s.server()
	a, b := s.call(x, y, behindNAT)
	after := func(d time.Duration, what string, holds func() bool) {
		s.clock.pass(d)
		eventually(t, what, func() bool {
			x.Relay.mu.Lock()
			defer x.Relay.mu.Unlock()
			return holds()
		})
	}
	x.Release(x.ip, y.config.Incarnation)
	s.change(move(x.ip, y, true))
	after(2*media.YieldTime, "the anchor is released", func() bool { return x.anchors.Get(a.spec.Anchor).state == released })
	after(lingerTime-media.YieldTime, "the tenure is forgotten", func() bool { return len(x.tenures) == 0 })
	s.change(move(x.ip, x, true))
	a.spec.Learnt = media.Learnt{Source: a.at(), SSRC: a.ssrc, Remote: a.spec.Remote}
	a.reopenAt(x)
	s.clock.carries(b, a)
}

func TestALateOrderToTheLastHolderDoesNotUndoOneToTheHeir(t *testing.T) {
	inOverlap(t, func(_, _ *media.Spec) {}, func(o overlap) {
		last, open := o.moved.holder, o.moved.spec
		o.moved.spec.Mute = true
		o.moved.reopenAt(o.z)
		last.Amend(open)
		o.drops(o.stayed, o.moved)
	})
}

func TestTheLastHolderOpensNoAnchorThatWasRemovedOrIsAnothers(t *testing.T) {
	s := newSteppedSite(t)
	x, z := s.server(), s.server()
	removed, _ := s.call(x, x)
	x.Remove(removed.spec.Anchor, removed.spec.Call, removed.spec.Epoch)
	promised := s.end(x, 103)
	promised.spec.Call = "another"
	x.Release(x.ip, z.config.Incarnation)
	for _, e := range []*end{removed, promised} {
		if x.Amend(e.spec); x.anchors.Get(e.spec.Anchor).state == installed {
			t.Errorf("the anchor of %s is open", e.spec.Call)
		}
	}
}

func TestTheLastHolderRelaysUntilALateOrderReachesTheHeir(t *testing.T) {
	inOverlap(t, func(_, _ *media.Spec) {}, func(o overlap) {
		for range 14 {
			o.pass(staleAfter / 2)
		}
		o.carries(o.stayed, o.moved)
		o.carries(o.moved, o.stayed)
	})
}
