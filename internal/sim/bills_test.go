package sim

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"stayline/internal/lab/trace"
	"stayline/internal/records"
)

// expectBill holds a call's billed length to the time from its caller's 200 until an end left.
func (s *stage) expectBill(caller, left *end, within time.Duration) {
	if !s.await(time.Minute, func() bool { return s.recordOf(caller) != nil }) {
		s.broken("the call has no record")
	}
	billed, lasted := time.Duration(s.recordOf(caller).BillableMS)*time.Millisecond, left.End.Ended.Sub(caller.Answered)
	if (billed - lasted).Abs() > within {
		s.world.fail("%v were billed for %v", billed, lasted)
	}
}

// heldByCallee sets up a call whose callee then sends no audio.
func (s *stage) heldByCallee() (caller, callee *end) {
	caller, callee = s.call(s.alice, bob, s.bob)
	s.hold(callee, caller, true)
	return caller, callee
}

func (s *stage) crashHolderOf(e *end) {
	s.world.faults.strike(Fault{Kind: Crash}, s.world.routes[e.anchor.Addr()].node)
}

// The BYE never arrives, and the end's anchor runs through the outage. The other end's anchor may be lost in it.
func TestCallThatEndsInAnOutageIsBilledToWhatASuspendedAnchorHeard(t *testing.T) {
	tellEach(t, Plan{}, []bool{false, true}, func(s *stage, otherLost bool) {
		caller, callee := s.call(s.alice, bob, s.bob)
		s.loseMajority(15 * time.Second)
		if otherLost {
			s.crashHolderOf(caller)
		}
		s.pause(12 * time.Second)
		s.world.street.dropped = "BYE "
		callee.HangUp(trace.HungUp)
		s.pause(5 * time.Second)
		s.world.street.dropped = ""
		s.expectBill(caller, callee, 200*time.Millisecond)
	})
}

// The carrier's address is lost, and its anchor, which is at the phone's server, is not.
func TestByeThatWentToALostFixedAddressIsDatedByTheLivingAnchor(t *testing.T) {
	tellIn(t, Plan{Fixed: true}, func(s *stage) {
		w := s.world
		caller, carrier := s.call(s.alice, outside, s.carrier)
		w.street.dropped = "INVITE " // So it is not told of another.
		w.faults.strike(Fault{Kind: Crash, For: 2 * time.Second}, w.routes[carrier.Server().Addr()].node)
		s.pause(1900 * time.Millisecond)
		carrier.HangUp(trace.HungUp)
		s.expectBill(caller, carrier, 200*time.Millisecond)
	})
}

// The phone goes on sending its requests to the lost address, and sends no audio while it holds.
func TestSilentPhoneWhoseByeCannotArriveIsBilledWithinASecond(t *testing.T) {
	tellIn(t, Plan{Fixed: true}, func(s *stage) {
		caller, callee := s.call(s.alice, bob, s.bob)
		s.hold(caller, callee, true)
		s.alice.Quirks.OutboundProxyOnly = true
		s.crashHolderOf(caller)
		s.pause(9 * time.Second)
		caller.HangUp(trace.HungUp)
		s.expectBill(caller, caller, time.Second)
	})
}

// The carrier holds, and so sends no audio. It hangs up while its re-INVITE waits, or just before the address is back.
func TestSilentCarrierThatKeepsToALostFixedAddressIsBilledWithinASecond(t *testing.T) {
	tellEach(t, Plan{Fixed: true}, []time.Duration{1100 * time.Millisecond, 6 * time.Second}, func(s *stage, after time.Duration) {
		w := s.world
		caller, carrier := s.call(s.alice, outside, s.carrier)
		s.hold(carrier, caller, true)
		s.carrier.Quirks.OutboundProxyOnly = true
		w.faults.strike(Fault{Kind: Crash, For: 7 * time.Second}, w.routes[carrier.Server().Addr()].node)
		s.pause(after)
		carrier.HangUp(trace.HungUp)
		s.expectBill(caller, carrier, billingError)
	})
}

// A transfer has just brought the end in, and it has not answered a takeover's re-INVITE when the outage begins.
func TestEndThatWasBeingAskedIsBilledUntilItsAudioWasLastHeard(t *testing.T) {
	tellEach(t, Plan{}, []FaultKind{NoMajority, PowerCut}, func(s *stage, kind FaultKind) {
		w := s.world
		customer, transferor := s.call(s.carol, alice, s.alice)
		s.hold(transferor, customer, true)
		consulting, target := s.call(s.alice, bob, s.bob)
		transferor.Refer(bob, consulting.Leg)
		s.await(patience, consulting.Over)
		w.street.dropped = "INVITE "
		s.crashHolderOf(target)
		s.pause(4 * time.Second)
		w.faults.strike(Fault{Kind: kind, For: 8 * time.Second}, w.nodes[0])
		s.pause(100 * time.Millisecond)
		w.street.dropped = "BYE "
		target.HangUp(trace.HungUp)
		s.pause(8 * time.Second)
		w.street.dropped = ""
		s.expectBill(customer, target, billingError)
	})
}

func TestEndWhoseFixedAddressDiesJustAfterItsCallWasHandedOverIsBilledUntilThen(t *testing.T) {
	tellEach(t, Plan{Fixed: true}, []bool{false, true}, func(s *stage, holding bool) {
		w := s.world
		caller, callee := s.call(s.alice, outside, s.carrier)
		if holding {
			s.hold(caller, callee, true)
		}
		s.pause(3 * time.Second)
		owner := w.incarnations[s.owned().Owner]
		w.street.dropped = "INVITE "
		w.faults.strike(Fault{Kind: Drain, For: time.Minute}, owner.node)
		for s.owned().Owner == owner.self.Incarnation {
			s.wait()
		}
		w.faults.strike(Fault{Kind: Crash}, owner.node)
		caller.HangUp(trace.HungUp)
		s.pause(time.Second)
		w.street.dropped = ""
		s.expectBill(caller, caller, billingError)
	})
}

func TestByeThatWaitedForAStalledLoopIsDatedFromItsArrival(t *testing.T) {
	tell(t, func(s *stage) {
		caller, callee := s.heldByCallee()
		s.world.faults.strike(Fault{Kind: Stall, For: 950 * time.Millisecond}, s.world.routes[callee.Server().Addr()].node)
		callee.HangUp(trace.HungUp)
		s.expectBill(caller, callee, 200*time.Millisecond)
	})
}

func (s *stage) recordOf(caller *end) *records.Record {
	all := s.world.judge.records
	if i := slices.IndexFunc(all, func(r records.Record) bool { return r.SIPCallID == caller.SIPCallID }); i >= 0 {
		return &all[i]
	}
	return nil
}

// The owner lives, and leaves its calls' repairs until the audio is back. The end's BYE, or its 481, comes first.
func TestEndThatHangsUpAsItsAddressMovesIsBilledUntilThen(t *testing.T) {
	for after := time.Duration(0); after < 700*time.Millisecond; after += 25 * time.Millisecond {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			tell(t, func(s *stage) {
				caller, callee := s.call(s.alice, bob, s.bob)
				s.pause(8500 * time.Millisecond)
				s.crashHolderOf(callee)
				s.pause(after)
				callee.HangUp(trace.HungUp)
				s.expectBill(caller, callee, billingError)
			})
		})
	}
}

// The caller's anchor has been open since the early media, while the save that its 200 waits for hangs.
func TestAnswerThatWaitsForTheStoreIsBilledFromWhenItLeaves(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller := s.dial(s.alice, outside)
		callee := s.mustRing(caller, s.carrier)
		caller.anchor = s.owned().Summary.Ends[0].Anchor
		caller.previewing, w.store.stalled = true, w.now+2500*time.Millisecond
		callee.Answer()
		s.connected(caller)
		s.talk(caller, callee)
		s.hangUp(caller, callee)
		s.expectBill(caller, caller, 200*time.Millisecond)
	})
}

// A planned move loses no more than one copy of a BYE, so the next that comes is not in doubt.
func TestSilentEndThatHangsUpJustAfterAPlannedMoveIsBilledToItsBye(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, callee := s.call(s.alice, bob, s.bob)
		s.bob.Quirks.IgnoresOptions = true
		w.faults.strike(Fault{Kind: Drain, For: time.Minute}, w.routes[callee.Server().Addr()].node)
		s.pause(3 * time.Second)
		if len(w.moves[callee.Server().Addr()]) == 0 {
			s.broken("the address has not moved")
		}
		callee.muted = true
		s.pause(600 * time.Millisecond)
		callee.HangUp(trace.HungUp)
		s.expectBill(caller, callee, 200*time.Millisecond)
	})
}

func TestCalleeThatAnswersInAnOutageIsBilledFromItsFirst200(t *testing.T) {
	tell(t, func(s *stage) {
		caller := s.dial(s.alice, outside)
		callee := s.mustRing(caller, s.carrier)
		s.loseMajority(8 * time.Second)
		s.pause(time.Second)
		callee.Answer()
		s.connected(caller)
		s.talk(caller, callee)
		s.hangUp(callee, caller)
		if billed, lasted := s.billed(callee), callee.End.Ended.Sub(callee.Answered); (billed - lasted).Abs() > 200*time.Millisecond {
			s.broken("%v were billed for %v", billed, lasted)
		}
	})
}

func (s *stage) slowHooks(d time.Duration) {
	for _, n := range s.world.nodes {
		n.drawTime = d
	}
}

func TestSilentEndThatHangsUpWhileAHookRunsIsNotBilledUntilALaterCopy(t *testing.T) {
	tellEach(t, Plan{}, []FaultKind{Crash, Drain}, func(s *stage, kind FaultKind) {
		w := s.world
		_, callee := s.heldByCallee()
		s.pause(2 * steadyAfter)
		s.slowHooks(3 * time.Second)
		ip := callee.Server().Addr()
		w.faults.strike(Fault{Kind: kind, For: time.Minute}, w.routes[ip].node)
		s.await(time.Second, func() bool { return w.store.view.Addresses[ip].Epoch > 1 })
		s.pause(200 * time.Millisecond)
		s.hangUpBilledNoLonger(callee)
	})
}

func TestSilentEndThatHangsUpWhileItsAddressIsMissingIsNotBilledUntilALaterCopy(t *testing.T) {
	tellEach(t, Plan{}, []time.Duration{700 * time.Millisecond, 1502 * time.Millisecond, 1700 * time.Millisecond}, func(s *stage, d time.Duration) {
		w := s.world
		_, callee := s.heldByCallee()
		s.pause(2 * steadyAfter)
		ip := callee.Server().Addr()
		gone := span{w.now, w.now + d}
		w.routes[ip].missing = map[netip.Addr]span{ip: gone}
		w.faults.noteBlow(span{gone.from, gone.to + recoveryTime}, w.routes[ip].node)
		s.hangUpBilledNoLonger(callee)
	})
}

func TestSilenceCountsTheTimeThatAHookTakesAfterACrash(t *testing.T) {
	tell(t, func(s *stage) {
		caller, callee := s.call(s.alice, bob, s.bob)
		s.slowHooks(3 * time.Second)
		s.crashHolderOf(caller)
		s.talk(caller, callee)
		s.hangUp(caller, callee)
		s.expectSilence(3200*time.Millisecond, 300*time.Millisecond)
	})
}

func (s *stage) expectSilence(want, within time.Duration) {
	if silent := time.Duration(s.record().SilentMS) * time.Millisecond; (silent - want).Abs() > within {
		s.broken("the record has %v of silence", silent)
	}
}

func TestSilenceCountsACutUnderAHeldCall(t *testing.T) {
	tell(t, func(s *stage) {
		caller, callee := s.heldByCallee()
		const cut = 12 * time.Second
		caller.muted = true
		s.pause(6 * time.Second)
		s.cutEnds(cut)
		s.pause(cut + 3*time.Second)
		s.hangUp(caller, callee)
		s.expectSilence(cut, 1500*time.Millisecond)
	})
}

func TestEndThatHasVanishedIsClearedThoughFaultsKeepComing(t *testing.T) {
	tellEach(t, Plan{}, []FaultKind{NoMajority, Crash}, func(s *stage, kind FaultKind) {
		w := s.world
		caller, callee := s.call(s.alice, bob, s.bob)
		w.faults.unplugged = s.bob
		callee.Drop(trace.HungUp)
		for range 3 {
			if !s.await(15*time.Second, caller.Over) {
				w.faults.strike(Fault{Kind: kind, For: time.Second}, s.owner().node)
			}
		}
		if !caller.Over() {
			s.broken("%v still waits for an end that has been gone for 45 s", caller)
		}
	})
}

func TestCallerWhoseAckCameJustBeforeAPowerCutIsBilledFromThen(t *testing.T) {
	tell(t, func(s *stage) {
		caller := s.dial(s.alice, bob)
		callee := s.mustRing(caller, s.bob)
		callee.Answer()
		s.connected(caller)
		s.pause(60 * time.Millisecond)
		s.world.faults.strike(Fault{Kind: PowerCut, For: 8 * time.Second}, s.owner().node)
		s.talk(caller, callee)
		s.hangUp(caller, callee)
		s.expectBill(caller, caller, billingError)
	})
}
