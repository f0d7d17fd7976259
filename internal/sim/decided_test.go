package sim

import (
	"fmt"
	"testing"
	"time"

	"stayline/internal/cluster/peer"
	"stayline/internal/lab/trace"
	"stayline/internal/ledger"
	"stayline/internal/server/admission"
)

// oneAnswer fails if a caller that got 503 has rung its callee.
func (s *stage) oneAnswer(caller *end, callee *party) {
	if s.pause(12 * time.Second); caller.Status == 503 && len(callee.offered) > 0 {
		s.broken("the caller got 503, and its callee was rung")
	} else if caller.Status != 503 && len(callee.offered) != 1 {
		s.broken("the caller got %d, and its callee was rung %d times", caller.Status, len(callee.offered))
	}
	caller.Cancel()
}

// The carrier's server has an overdue call, so it refuses the next at once. The phone's server has none.
func TestCopiesOfAnInviteShareOneDecision(t *testing.T) {
	for left := 100 * time.Millisecond; left < 3*time.Second; left += 100 * time.Millisecond {
		t.Run(fmt.Sprint(left), func(t *testing.T) {
			tell(t, func(s *stage) {
				w := s.world
				w.store.ledgerStalled = w.now + admission.Patience + left
				s.dial(s.carrier, alice)
				s.pause(admission.Patience + 100*time.Millisecond)
				s.oneAnswer(s.dial(s.carrier, alice), s.alice)
			})
		})
	}
}

func TestCallWhoseServerStallsAsItIsAdmittedGetsOneAnswer(t *testing.T) {
	for after := time.Duration(0); after < 30*time.Millisecond; after += time.Millisecond {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			tell(t, func(s *stage) {
				w := s.world
				near := w.routes[s.alice.server.Addr()]
				caller := s.dial(s.carrier, alice)
				w.after(after, func() { w.faults.strike(Fault{Kind: Stall, For: 9 * time.Second}, near.node) })
				s.oneAnswer(caller, s.alice)
			})
		})
	}
}

// cutEnds keeps all servers from all ends.
func (s *stage) cutEnds(d time.Duration) {
	w := s.world
	w.faults.unheard, w.faults.unhearing = w.nodes, w.nodes
	w.faults.noteBlow(span{w.now - time.Second, w.now + d + recoveryTime}, w.nodes...) // The last probe is that old.
	w.after(d, func() { w.faults.unheard, w.faults.unhearing = nil, nil })
}

func (s *stage) billedToItsBye(e *end) {
	if billed, lasted := s.billed(e), e.End.Ended.Sub(e.Answered); billed > lasted+billingError {
		s.broken("%v were billed for %v", billed, lasted)
	}
}

func (s *stage) hangUpBilledNoLonger(e *end) {
	e.HangUp(trace.HungUp)
	s.billedToItsBye(e)
}

func TestSilentEndThatHangsUpWhileNoServerReachesItIsNotBilledUntilItsByeComes(t *testing.T) {
	for _, cut := range []time.Duration{3 * time.Second, 9 * time.Second, 18 * time.Second} {
		for _, connected := range []bool{false, true} {
			t.Run(fmt.Sprint(cut, connected), func(t *testing.T) {
				tellIn(t, Plan{Connected: connected}, func(s *stage) {
					caller, callee := s.call(s.alice, bob, s.bob)
					s.hold(callee, caller, true)
					s.pause(6 * time.Second)
					s.cutEnds(cut)
					s.pause(time.Second)
					s.hangUpBilledNoLonger(callee)
				})
			})
		}
	}
}

func TestByeThatWasCutOffFromASuspendedServerIsNotTakenForItsFirstCopy(t *testing.T) {
	tell(t, func(s *stage) {
		_, carrier := s.call(s.alice, outside, s.carrier)
		s.loseMajority(20 * time.Second)
		s.cutEnds(10 * time.Second)
		s.pause(time.Second)
		s.hangUpBilledNoLonger(carrier)
	})
}

func TestSilenceCountsAnOutageThatAClaimWaitedThrough(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, callee := s.call(s.alice, bob, s.bob)
		const outage = 8 * time.Second
		w.store.spoil = func(commands []any, apply func(bool) []byte) []byte {
			if _, fences := commands[0].(*ledger.Fence); fences {
				w.store.spoil = nil
				w.after(20*time.Millisecond, func() { s.loseMajority(outage) })
			}
			return apply(true)
		}
		w.faults.strike(Fault{Kind: Crash}, s.owner().node)
		s.pause(outage + 3*time.Second)
		s.talk(caller, callee)
		s.hangUp(caller, callee)
		if silent := time.Duration(s.record().SilentMS) * time.Millisecond; (silent - outage).Abs() > time.Second {
			s.broken("the record has %v of silence", silent)
		}
	})
}

// Its BYE is given up before the way is back, and so never comes.
func TestSilentEndThatHangsUpInALongCutIsAskedAtOnceAndNotBilledForIt(t *testing.T) {
	tell(t, func(s *stage) {
		caller, callee := s.call(s.alice, bob, s.bob)
		s.hold(callee, caller, true)
		s.pause(6 * time.Second)
		s.cutEnds(20 * time.Second)
		s.pause(time.Second)
		callee.Drop(trace.HungUp)
		if s.pause(19 * time.Second); !s.await(3*time.Second, caller.Over) {
			s.broken("the other end is still in the call")
		}
		s.billedToItsBye(callee)
	})
}

func TestSilenceCountsACutThatReplacedNobody(t *testing.T) {
	tell(t, func(s *stage) {
		caller, callee := s.call(s.alice, bob, s.bob)
		const cut = 12 * time.Second
		s.pause(6 * time.Second)
		s.cutEnds(cut)
		s.pause(cut + 3*time.Second)
		s.talk(caller, callee)
		s.hangUp(caller, callee)
		if silent := time.Duration(s.record().SilentMS) * time.Millisecond; (silent - cut).Abs() > 1500*time.Millisecond {
			s.broken("the record has %v of silence", silent)
		}
	})
}

// The holder has refused one copy by the time that the admission of another is answered.
func TestCallThatIsAdmittedAfterItsRefusalIsEnded(t *testing.T) {
	tell(t, func(s *stage) {
		caller := s.dial(s.alice, bob)
		callee := s.mustRing(caller, s.bob)
		owner := s.owner()
		owner.server.FromPeer(owner.self.Incarnation, peer.Message{ToOwner: &peer.ToOwner{Call: s.owned().ID, Refused: true}})
		if !s.await(time.Second, callee.Over) || s.record().Cause != "overloaded" {
			s.broken("the callee goes on ringing, or the record has another cause")
		}
	})
}

// The leases hold, so the REFER is taken at once. Its 202 waits for the store.
func TestReferThatIsSavedAfterItsSenderGaveUpRingsNobody(t *testing.T) {
	tell(t, func(s *stage) {
		caller, callee := s.call(s.alice, bob, s.bob)
		s.world.store.ledgerStalled = s.world.now + 33*time.Second
		s.world.judge.outages = append(s.world.judge.outages, span{s.world.now, s.world.store.ledgerStalled})
		callee.Refer(carol, nil)
		if s.pause(40 * time.Second); len(s.carol.offered) > 0 {
			s.broken("the target was rung")
		}
		caller.HangUp(trace.HungUp)
	})
}

// The phone's server passes each INVITE on, some to the holder of the carrier's address. Only that knows of their refusal.
func TestCallThatFullServersHaveRefusedRingsNobodyAfterACrash(t *testing.T) {
	tellIn(t, Plan{MaxCalls: 1}, func(s *stage) {
		w := s.world
		if s.pause(2 * steadyAfter); w.routes[s.alice.server.Addr()].node == s.trunkNode() {
			s.broken("the phone is at the carrier's server")
		}
		var fillers []*end
		for len(w.store.liveCalls()) < w.plan.Servers {
			fillers = append(fillers, s.dial(s.bob, outside))
			s.pause(100 * time.Millisecond)
		}
		for range 12 {
			if caller := s.dial(s.carrier, alice); !s.await(time.Second, caller.Over) || caller.Status != 503 {
				s.broken("%v got %d", caller, caller.Status)
			}
		}
		for _, e := range fillers {
			e.Cancel()
		}
		s.pause(500 * time.Millisecond)
		w.faults.strike(Fault{Kind: Crash}, s.trunkNode())
		if s.pause(6 * time.Second); len(s.alice.offered) > 0 {
			s.broken("%d refused calls rang", len(s.alice.offered))
		}
	})
}

func TestDrainIsNoTakeoverThoughItsHeirDiesBeforeItsFirstSave(t *testing.T) {
	tell(t, func(s *stage) {
		caller, callee := s.call(s.alice, bob, s.bob)
		first := s.owner()
		first.server.Drain()
		s.await(time.Second, func() bool { return s.owner() != first })
		s.world.faults.strike(Fault{Kind: Crash}, s.owner().node)
		s.talk(caller, callee)
		if s.hangUp(caller, callee); s.record().Takeovers != 1 {
			s.broken("the record has %d takeovers", s.record().Takeovers)
		}
	})
}
