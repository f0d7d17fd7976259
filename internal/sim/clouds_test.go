package sim

import (
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/lab/trace"
)

// inClouds tells a story in which addresses take 2 s to move, and one in which they take 20 s. Its call has been up for a while.
func inClouds(t *testing.T, story func(s *stage, move time.Duration, a, b *end)) {
	for _, move := range []time.Duration{2 * time.Second, 20 * time.Second} {
		t.Run(move.String(), func(t *testing.T) {
			tellIn(t, Plan{Move: config.Addresses{Mode: config.ModeHook}.Move()}, func(s *stage) {
				a, b := s.call(s.alice, bob, s.bob)
				s.pause(6 * time.Second)
				s.slowHooks(move)
				story(s, move, a, b)
				s.slowHooks(0)
				s.hangUp(b, a)
			})
		})
	}
}

func (s *stage) movedOnce(e *end) {
	if epoch := s.world.store.view.Addresses[e.anchor.Addr()].Epoch; epoch != 2 {
		s.broken("%v has the epoch %d", e.anchor.Addr(), epoch)
	}
}

func TestASlowAddressMovesOnceForOneLoss(t *testing.T) {
	inClouds(t, func(s *stage, move time.Duration, a, b *end) {
		lost := s.nodeOf(a)
		s.world.faults.strike(Fault{Kind: Crash, For: time.Minute}, lost)
		s.talkFor(move+10*time.Second, move+time.Second, a, b)
		s.movedOnce(a)
		s.nobodyWasReplaced()
	})
}

func TestAShortStallCostsItsOwnLengthWhereMovesAreSlow(t *testing.T) {
	inClouds(t, func(s *stage, _ time.Duration, a, b *end) {
		s.world.faults.strike(Fault{Kind: Freeze, For: 500 * time.Millisecond}, s.nodeOf(a))
		s.talkFor(5*time.Second, 600*time.Millisecond, a, b)
		s.nobodyWasReplaced()
	})
}

func TestADrainCarriesAudioAndSignallingUntilASlowMoveIsDone(t *testing.T) {
	inClouds(t, func(s *stage, move time.Duration, a, b *end) {
		leaver := s.nodeOf(a).current
		leaver.server.Drain()
		s.talkFor(time.Second, 200*time.Millisecond, a, b)
		s.hold(a, b, true)
		if s.hold(a, b, false); leaver.server.Drain() || leaver.server.Needed() < move || !leaver.held[a.anchor.Addr()] {
			s.broken("the address has been given up before it has moved")
		}
		if s.talkFor(move+time.Second, 200*time.Millisecond, a, b); !leaver.server.Drain() {
			s.broken("the drain goes on")
		}
		s.movedOnce(a)
	})
}

func TestASlowDrainPassesOverAnHeirWhoseHookFails(t *testing.T) {
	inClouds(t, func(s *stage, move time.Duration, a, b *end) {
		s.heirOf(a).drawing = drawFails
		s.nodeOf(a).current.server.Drain()
		s.talkFor(2*move+5*time.Second, 200*time.Millisecond, a, b)
		s.movedOnce(a)
	})
}

func TestAnAddressStaysInServiceIfNoHeirCanDrawIt(t *testing.T) {
	inClouds(t, func(s *stage, _ time.Duration, a, b *end) {
		leaver := s.nodeOf(a)
		for _, n := range s.world.nodes {
			n.drawing = drawHangs
		}
		leaver.current.server.Drain()
		if s.talkFor(2*time.Minute, 200*time.Millisecond, a, b); leaver.current.server.Drain() {
			s.broken("the drain is over")
		}
		for _, n := range s.world.nodes {
			n.drawing = drawsWell
		}
	})
}

func TestAnAddressIsDrawnBackFromAnHeirThatIsLostWhileItMoves(t *testing.T) {
	inClouds(t, func(s *stage, move time.Duration, a, b *end) {
		leaver, heir := s.nodeOf(a).current, s.heirOf(a)
		leaver.server.Drain()
		s.pause(time.Second)
		s.world.faults.strike(Fault{Kind: Crash, For: 2 * time.Minute}, heir)
		if s.talkFor(2*move+10*time.Second, move+time.Second, a, b); !leaver.server.Drain() {
			s.broken("the drain goes on")
		}
	})
}

func TestLinksThatLookDeadForAStallReplaceNobodyWhereMovesAreSlow(t *testing.T) {
	tellIn(t, Plan{Move: config.Addresses{MoveTime: 20 * time.Second}.Move()}, func(s *stage) {
		s.pause(2 * steadyAfter)
		stalled, others := s.world.nodes[0], s.world.nodes[1:]
		s.block(&stalled.noAudioTo, others...)
		s.pause(noticeTime + 1500*time.Millisecond)
		stalled.noAudioTo = nil
		s.pause(5 * time.Second)
		s.nobodyWasReplaced()
	})
}

// The judge holds each bill to its doubt.
func TestACallThatIsAnsweredWhileItsAddressMovesIsBilledWithinItsDoubt(t *testing.T) {
	type moved struct {
		kind   FaultKind
		callee bool
	}
	plan := Plan{Move: config.Addresses{MoveTime: 20 * time.Second}.Move()}
	tellEach(t, plan, []moved{{Crash, true}, {Crash, false}, {Drain, true}, {Drain, false}}, func(s *stage, m moved) {
		w := s.world
		s.pause(2 * steadyAfter)
		caller := s.dial(s.alice, carol)
		callee := s.mustRing(caller, s.carol)
		s.slowHooks(20 * time.Second)
		ip := map[bool]*end{true: callee, false: caller}[m.callee].Server().Addr()
		w.faults.strike(Fault{Kind: m.kind, For: 2 * time.Minute}, w.routes[ip].node)
		s.pause(2 * time.Second)
		callee.Answer()
		s.pause(30 * time.Second)
		s.slowHooks(0)
		caller.HangUp(trace.HungUp)
		callee.HangUp(trace.HungUp)
	})
}
