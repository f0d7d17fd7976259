package sim

import (
	"fmt"
	"testing"
	"time"

	"stayline/internal/lab/trace"
)

// The judge checks the bills of these stories.

// A holding end's BYE is lost just before every machine stands still, and its call's owner just after.
func TestOwnerThatIsLostAsAShortOutageEndsDoesNotMakeABillLonger(t *testing.T) {
	for outage := 700 * time.Millisecond; outage <= 1200*time.Millisecond; outage += 100 * time.Millisecond {
		for phase := time.Duration(0); phase < time.Second; phase += 200 * time.Millisecond {
			t.Run(fmt.Sprint(outage, phase), func(t *testing.T) {
				tell(t, func(s *stage) {
					w := s.world
					caller, callee := s.call(s.alice, bob, s.bob)
					s.hold(caller, callee, true)
					s.pause(time.Second + phase)
					owner := s.owner().node
					caller.Drop(trace.HungUp)
					s.pause(200 * time.Millisecond)
					w.faults.strike(Fault{Kind: Blackout, For: outage}, owner)
					w.after(outage+3*time.Millisecond, func() { w.faults.strike(Fault{Kind: Crash}, owner) })
					s.billedToItsBye(caller)
				})
			})
		}
	}
}

// The calls have long saved the first outage when the second comes.
func TestOwnerThatIsLostSoonAfterAnOutageDoesNotMakeABillShorter(t *testing.T) {
	for after := 1500 * time.Millisecond; after < 3*time.Second; after += 100 * time.Millisecond {
		for _, bye := range []bool{true, false} {
			t.Run(fmt.Sprint(after, bye), func(t *testing.T) {
				tell(t, func(s *stage) {
					caller, callee := s.call(s.alice, bob, s.bob)
					s.hold(callee, caller, true)
					s.loseMajority(2 * time.Second)
					s.pause(2*time.Second + after)
					s.world.faults.strike(Fault{Kind: PowerCut, For: 5 * time.Second}, s.owner().node)
					known := s.world.now
					if bye {
						callee.HangUp(trace.HungUp)
					} else {
						callee.Drop(trace.HungUp)
						known = s.world.judge.lastRead(callee)
					}
					if billed, lasted := s.billed(callee), known-sinceStart(callee.Answered); (billed - lasted).Abs() > billingError {
						s.broken("%v were billed for %v", billed, lasted)
					}
				})
			})
		}
	}
}

// Only its pulses tell an end that goes in a fault from one that had gone before.
func TestServersCanTellWhenASilentEndWentWithoutABye(t *testing.T) {
	for _, early := range []bool{true, false} {
		tellEach(t, Plan{}, []FaultKind{Crash, Drain, NoMajority, PowerCut}, func(s *stage, kind FaultKind) {
			caller, callee := s.heldByCallee()
			owner := s.owner().node
			if s.pause(100 * time.Millisecond); early {
				callee.Drop(trace.HungUp)
			}
			s.pause(10 * time.Second)
			if s.world.faults.strike(Fault{Kind: kind, For: 5 * time.Second}, owner); !early {
				callee.Drop(trace.HungUp)
			}
			s.expectBill(caller, callee, billingError)
		})
	}
}

// The end's anchor has heard it all through the outage. It is lost with the owner, and the end leaves before an heir hears it.
func TestOwnerThatIsLostJustAfterALongOutageHasSavedWhoOutlivedThat(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, _ := s.call(s.alice, bob, s.bob)
		owner := s.owner()
		s.loseMajority(9 * time.Second)
		s.pause(time.Second)
		s.await(time.Minute, owner.open)
		s.pause(100 * time.Millisecond)
		w.faults.strike(Fault{Kind: Crash}, owner.node)
		caller.Drop(trace.HungUp)
		if billed, lasted := s.billed(caller), caller.End.Ended.Sub(caller.Answered); billed < lasted-billingError {
			s.broken("%v were billed for %v", billed, lasted)
		}
	})
}

// The end's BYE dies with its holder. The owner is lost before it has heard of that, so only the heir can tell.
func TestHeirKnowsOfTheFaultThatStruckAnEndBeforeItsOwnerWasLost(t *testing.T) {
	tellEach(t, Plan{}, []bool{false, true}, func(s *stage, holding bool) {
		w := s.world
		caller, callee := s.call(s.alice, bob, s.bob)
		if holding {
			s.hold(callee, caller, true)
		}
		s.pause(time.Second)
		owner := s.owner()
		for _, m := range w.store.mirrors {
			m.busy = m.busy || m.node == owner.node
		}
		s.crashHolderOf(callee)
		w.street.dropped = "BYE "
		callee.HangUp(trace.HungUp)
		s.pause(2 * time.Second)
		w.faults.strike(Fault{Kind: Crash}, owner.node)
		w.street.dropped = ""
		s.billedToItsBye(callee)
	})
}

// The BYE waits at a holder that reaches no other server, and is lost when that is replaced.
func TestEndWhoseHolderIsReplacedForABlockedLinkIsNotBilledUntilThen(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, callee := s.call(s.alice, bob, s.bob)
		s.hold(callee, caller, true)
		holder := w.routes[callee.Server().Addr()].node
		w.faults.noteBlow(span{w.now, w.now + 10*time.Second}, holder)
		holder.noSignallingTo = map[*node]time.Duration{}
		for _, n := range w.nodes[:w.plan.Servers] {
			if n != holder {
				holder.noSignallingTo[n], n.noSignallingTo = w.now, map[*node]time.Duration{holder: w.now}
			}
		}
		s.hangUpBilledNoLonger(callee)
	})
}

// The phone has lost its power and started again, and so has only 481 for the probe that follows the fault.
func TestSilentEndThatForgotItsCallIsNotBilledUntilALaterFault(t *testing.T) {
	tellEach(t, Plan{}, []FaultKind{Crash, NoMajority}, func(s *stage, kind FaultKind) {
		caller, callee := s.call(s.alice, bob, s.bob)
		s.hold(callee, caller, true)
		callee.Drop(trace.HungUp)
		s.pause(20 * time.Second)
		s.world.faults.strike(Fault{Kind: kind, For: 2 * time.Second}, s.world.routes[callee.Server().Addr()].node)
		s.billedToItsBye(callee)
	})
}

// The end answers nothing from then on, and the owner is lost while it waits for that.
func TestTalkingEndThatVanishesJustBeforeItsOwnerIsLostIsNotBilledUntilThen(t *testing.T) {
	for after := time.Second; after < 3*time.Second; after += 300 * time.Millisecond {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			tell(t, func(s *stage) {
				caller, _ := s.call(s.alice, bob, s.bob)
				s.pause(time.Second)
				s.world.faults.unplugged = s.alice
				caller.Drop(trace.HungUp)
				s.pause(after)
				s.world.faults.strike(Fault{Kind: Crash}, s.owner().node)
				s.billedToItsBye(caller)
			})
		})
	}
}

// The BYE lies unread at the end's holder, which writes a heartbeat as it wakes and dies before it has passed anything on.
func TestHolderThatDiesAsItWakesIsTakenToHaveStoppedWhenItStalled(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, callee := s.call(s.alice, bob, s.bob)
		s.hold(callee, caller, true)
		holder := w.routes[callee.Server().Addr()]
		w.faults.strike(Fault{Kind: Stall, For: 2500 * time.Millisecond}, holder.node)
		s.choke(holder, s.owner(), 3*time.Second, true)
		w.after(2510*time.Millisecond, func() { w.faults.strike(Fault{Kind: Crash}, holder.node) })
		s.hangUpBilledNoLonger(callee)
	})
}

// Its probe has had 481, and its bill still waits for a BYE when the fault comes.
func TestEndThatHasJustDeniedItsCallIsNotPresumedToHaveStayedUntilAFault(t *testing.T) {
	tellEach(t, Plan{}, []FaultKind{Crash, NoMajority}, func(s *stage, kind FaultKind) {
		caller, callee := s.call(s.bob, alice, s.alice)
		s.hold(caller, callee, true)
		caller.Drop(trace.HungUp)
		s.await(time.Minute, callee.Over)
		s.pause(time.Second)
		s.world.faults.strike(Fault{Kind: kind, For: 5 * time.Second}, s.ownerNode())
		s.billedToItsBye(caller)
	})
}
