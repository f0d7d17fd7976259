package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"stayline/internal/lab/trace"
)

// hangUpAndStrike has a fault strike the owner once it has saved the caller's BYE, and before it can save that the callee
// accepted ours. The bill then rests on when the heir takes the owner to have stopped.
func (s *stage) hangUpAndStrike(caller, callee *end, kind FaultKind) {
	w, owner := s.world, s.owner().node
	w.street.detain = func(data []byte, _ func()) bool {
		if bytes.HasPrefix(data, []byte("BYE ")) && bytes.Contains(data, []byte(callee.DialogID())) {
			w.street.detain = nil
			w.faults.strike(Fault{Kind: kind, For: 2 * time.Second}, owner)
		}
		return false
	}
	s.hangUp(caller, callee)
	s.expectBill(caller, caller, 600*time.Millisecond)
}

func TestHeartbeatStopsTellingOfAnOutageOnceTheCallsHaveSavedIt(t *testing.T) {
	for _, outage := range []time.Duration{450 * time.Millisecond, 900 * time.Millisecond, 1300 * time.Millisecond} {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			tell(t, func(s *stage) {
				caller, callee := s.call(s.alice, bob, s.bob)
				s.hold(callee, caller, true)
				s.world.faults.strike(Fault{Kind: Blackout, For: outage}, s.owner().node)
				s.pause(outage + 700*time.Millisecond)
				s.hangUpAndStrike(caller, callee, Deafness)
			})
		})
	}
}

func TestOwnerThatSavedAfterItsHeirsOutageIsNotTakenToHaveStoppedInThat(t *testing.T) {
	tell(t, func(s *stage) {
		const stall = 1200 * time.Millisecond
		w := s.world
		caller, callee := s.call(s.alice, bob, s.bob)
		s.hold(callee, caller, true)
		for _, n := range w.nodes[:w.plan.Servers] {
			if n != s.owner().node {
				w.faults.strike(Fault{Kind: Stall, For: stall}, n)
			}
		}
		s.pause(stall + 300*time.Millisecond)
		s.hangUpAndStrike(caller, callee, Crash)
	})
}

// The target's holder passes its first 200 to the dead owner. Its next view has that owner removed already.
func TestMessageToALostOwnerIsRepeatedByAServerThatNeverSawTheFence(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		customer, transferor := s.call(s.bob, alice, s.alice)
		transferor.refer(carol, nil)
		target := s.mustRing(customer, s.carol)
		owner, holder := s.owner(), w.routes[target.Server().Addr()]
		setBusy := func(busy bool) {
			for _, m := range w.store.mirrors {
				if m.thread == holder.renewer {
					m.busy = busy
					m.refresh()
				}
			}
		}
		setBusy(true)
		w.faults.strike(Fault{Kind: Crash}, owner.node)
		target.Answer()
		if !s.await(silenceLimit, func() bool { _, listed := w.store.view.Servers[owner.self.Incarnation]; return !listed }) {
			s.broken("the owner has not been removed")
		}
		setBusy(false)
		s.transferred(transferor, customer)
		transferor.HangUp(trace.Transferred)
		s.talk(customer, target)
		s.hangUp(target, customer)
		if billed, lasted := s.billed(target), target.End.Ended.Sub(target.Answered); (billed - lasted).Abs() > 50*time.Millisecond {
			s.broken("%v were billed for %v", billed, lasted)
		}
	})
}
