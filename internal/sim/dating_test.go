package sim

import (
	"bytes"
	"fmt"
	"slices"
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
	tellEach(t, Plan{}, []time.Duration{450 * time.Millisecond, 900 * time.Millisecond, 1300 * time.Millisecond}, func(s *stage, outage time.Duration) {
		caller, callee := s.heldByCallee()
		s.world.faults.strike(Fault{Kind: Blackout, For: outage}, s.owner().node)
		s.pause(outage + 700*time.Millisecond)
		s.hangUpAndStrike(caller, callee, Deafness)
	})
}

func (s *stage) stallAllBut(spared *node, d time.Duration) {
	for _, n := range s.world.nodes[:s.world.plan.Servers] {
		if n != spared {
			s.world.faults.strike(Fault{Kind: Stall, For: d}, n)
		}
	}
}

func TestOwnerThatSavedAfterItsHeirsOutageIsNotTakenToHaveStoppedInThat(t *testing.T) {
	tell(t, func(s *stage) {
		const stall = 1200 * time.Millisecond
		caller, callee := s.heldByCallee()
		s.stallAllBut(s.owner().node, stall)
		s.pause(stall + 300*time.Millisecond)
		s.hangUpAndStrike(caller, callee, Crash)
	})
}

// The target's holder passes its first 200 to the dead owner. Its next view has that owner removed already.
// With standbys it would be an heir, without which the owner is never removed.
func TestMessageToALostOwnerIsRepeatedByAServerThatNeverSawTheFence(t *testing.T) {
	tellIn(t, Plan{NoStandbys: true}, func(s *stage) {
		w := s.world
		customer, transferor := s.call(s.bob, alice, s.alice)
		transferor.Refer(carol, nil)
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

// The heir's loop is stalled when the grantors report the owner, and reads that report long after they gave it.
func TestReportThatWaitedForAStalledHeirDatesTheLossAsExactly(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 250 * time.Millisecond {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			tell(t, func(s *stage) {
				caller, _ := s.call(s.alice, bob, s.bob)
				s.pause(phase)
				s.stallAllBut(s.owner().node, 900*time.Millisecond)
				s.world.faults.strike(Fault{Kind: Crash}, s.owner().node)
				caller.HangUp(trace.HungUp)
				s.expectBill(caller, caller, 200*time.Millisecond)
			})
		})
	}
}

// The heir's anchor hears the end, which then leaves before the next heir can.
func TestHeirThatIsLostJustAfterALongOutageHasSavedWhomItHeard(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, _ := s.call(s.alice, bob, s.bob)
		first := s.owned().Owner
		w.faults.strike(Fault{Kind: PowerCut, For: 9 * time.Second}, s.owner().node)
		var watch func()
		watch = func() {
			heir, holder := s.owner(), w.routes[caller.anchor.Addr()]
			if a := holder.relay.anchors[caller.anchor]; heir.self.Incarnation == first || a == nil || a.Owner != heir.self.Incarnation {
				w.after(time.Millisecond, watch)
				return
			}
			holder.relay.Ask(caller.anchor) // Its first packet comes now.
			w.after(2*quickSave, func() {
				w.faults.strike(Fault{Kind: PowerCut, For: time.Second}, heir.node)
				caller.HangUp(trace.HungUp)
			})
		}
		watch()
		s.await(time.Minute, caller.Over)
		s.expectBill(caller, caller, billingError)
	})
}

// The end's address was elsewhere while its heir's probes went unanswered, so no copy of its BYE can have been lost then.
func TestHeirsEarlierDoubtDoesNotMakeAByeLateOnAnAddressThatItWasGivenSince(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, callee := s.call(s.alice, carol, s.carol)
		holder := w.routes[callee.Server().Addr()].node
		w.faults.unheard = slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == holder })
		s.pause(1300 * time.Millisecond)
		w.faults.unheard = nil
		s.pause(500 * time.Millisecond)
		w.faults.strike(Fault{Kind: Drain, For: time.Minute}, holder)
		s.await(2*time.Second, func() bool { return w.routes[callee.Server().Addr()].node != holder })
		s.carol.Quirks.IgnoresOptions = true
		s.pause(200 * time.Millisecond)
		callee.muted = true
		s.pause(600 * time.Millisecond)
		callee.HangUp(trace.HungUp)
		s.expectBill(caller, callee, 200*time.Millisecond)
	})
}

// The move loses the BYE's first copy, and the network its second. The servers get the same from an end that hangs up
// 1.5 s later.
func TestByeThatAPlannedMoveAndTheNetworkHaveBothDelayedIsBilledWithinASecond(t *testing.T) {
	type story struct{ after, earlierOutage time.Duration }
	const third, outage = 1500 * time.Millisecond, 1100 * time.Millisecond
	tellEach(t, Plan{}, []story{{0, 0}, {third, 0}, {0, outage}, {third, outage}}, func(s *stage, c story) {
		w := s.world
		caller, callee := s.heldByCallee()
		if c.earlierOutage > 0 { // The BYE then counts as late for that too.
			w.faults.strike(Fault{Kind: Blackout, For: c.earlierOutage}, s.owner().node)
			s.pause(c.earlierOutage + 300*time.Millisecond)
		}
		ip := callee.Server().Addr()
		w.faults.strike(Fault{Kind: Drain, For: time.Minute}, w.routes[ip].node)
		s.await(time.Second, func() bool { return len(w.moves[ip]) > 0 })
		w.street.dropped = "BYE "
		w.after(time.Second, func() { w.street.dropped = "" })
		s.pause(c.after)
		callee.HangUp(trace.HungUp)
		s.expectBill(caller, callee, billingError)
	})
}

// It ignores the probe that follows the outage, and its audio spares it a re-INVITE, so nothing brings it back in touch.
func TestEndThatWasHeardAfterAnOutageDatesItsLaterRequests(t *testing.T) {
	tell(t, func(s *stage) {
		caller, callee := s.call(s.alice, bob, s.bob)
		s.bob.Quirks.IgnoresOptions = true
		s.loseMajority(900 * time.Millisecond)
		s.pause(7 * time.Second)
		s.hold(callee, caller, true)
		s.pause(600 * time.Millisecond)
		callee.HangUp(trace.HungUp)
		s.expectBill(caller, callee, 200*time.Millisecond)
	})
}

func TestCallLastsUntilItsTransferThoughTheTargetHadGoneBefore(t *testing.T) {
	tell(t, func(s *stage) {
		customer, transferor := s.call(s.carol, alice, s.alice)
		s.hold(transferor, customer, true)
		consulting, target := s.call(s.alice, bob, s.bob)
		s.world.faults.unplugged = s.bob
		target.Drop(trace.HungUp)
		s.pause(3 * time.Second)
		transferor.Refer(bob, consulting.Leg)
		s.await(patience, transferor.Over)
		s.expectBill(customer, transferor, 200*time.Millisecond)
	})
}

// The carrier sends its requests to another address than ours come from, so its call hears nothing of that one's loss.
func TestLateByeOnALostServersAddressIsNotBilledPastThatLoss(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, carrier := s.call(s.alice, outside, s.carrier)
		s.hold(carrier, caller, true)
		lost := w.routes[s.carol.server.Addr()].node
		s.carrier.Quirks.OutboundProxyOnly, s.carrier.server = true, s.carol.server
		w.faults.strike(Fault{Kind: Crash}, lost)
		w.street.dropped = "BYE "
		carrier.HangUp(trace.HungUp)
		s.pause(time.Second)
		w.street.dropped = ""
		s.expectBill(caller, carrier, 300*time.Millisecond)
	})
}

// Our re-INVITE is older than the outage, so its 491 does not bring the end back in touch.
func TestUnresponsiveEndIsAskedAgainAtOnceAfterAGlare(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, callee := s.call(s.alice, bob, s.bob)
		callee.muted, w.faults.unplugged = true, s.bob
		s.pause(3 * time.Second)
		w.street.dropped = "INVITE sip:call"
		callee.Refresh(func(int) {})
		s.loseMajority(900 * time.Millisecond)
		s.pause(time.Second)
		w.faults.unplugged = nil
		refusals := func(n int) func() bool {
			return func() bool { return len(w.judge.readings[readingKey{callee.DialogID(), "491"}]) >= n }
		}
		if !s.await(patience, refusals(1)) || !s.await(time.Second, refusals(2)) {
			s.broken("%v was left out of touch", callee)
		}
		w.street.dropped, callee.muted = "", false
		s.talk(caller, callee)
		s.hangUp(caller, callee)
	})
}

// The call is offered to a server that has just died, and has no owner while the callee's address moves.
func TestCallThatIsBeingHandedOverHearsOfAnAddressLostMeanwhile(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, callee := s.heldByCallee()
		w.faults.strike(Fault{Kind: Drain, For: time.Minute}, s.owner().node)
		s.pause(60 * time.Millisecond)
		s.crashHolderOf(callee)
		w.street.dropped = "BYE sip:call"
		callee.HangUp(trace.HungUp)
		s.pause(3 * time.Second)
		if w.street.dropped = ""; len(w.judge.readings[readingKey{callee.DialogID(), "481"}]) == 0 {
			s.broken("nobody has asked %v", callee)
		}
		s.expectBill(caller, callee, billingError)
	})
}

// The server's probes go unanswered, which it cannot tell from a cut. It then takes each BYE for a late copy.
func TestSilentEndIsBilledUntilItsByeThoughItsServerHasDoubtedThatItIsReached(t *testing.T) {
	tell(t, func(s *stage) {
		caller, callee := s.heldByCallee()
		s.pause(2 * time.Second)
		s.world.faults.unheard = s.world.nodes
		s.pause(2200 * time.Millisecond)
		s.world.faults.unheard = nil
		s.pause(100 * time.Millisecond)
		callee.HangUp(trace.HungUp)
		s.expectBill(caller, callee, 200*time.Millisecond)
		if !s.await(time.Second, func() bool { return !s.bob.Leaving() }) {
			s.broken("the BYE has had no answer")
		}
	})
}

// The holder is replaced before a request would have waited long enough to be sent another way.
func TestByeGoesRoundALinkThatIsKnownToBeBlocked(t *testing.T) {
	tellEach(t, Plan{}, []time.Duration{-200 * time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond}, func(s *stage, after time.Duration) {
		caller, callee := s.call(s.alice, carol, s.carol)
		s.hold(callee, caller, true)
		owner, holder := s.owner().node, s.world.routes[callee.Server().Addr()].node
		s.world.faults.noteBlow(span{s.world.now, time.Minute}, owner, holder)
		s.world.faults.block(owner, holder, 6*time.Second)
		s.pause(noticeTime + after)
		callee.HangUp(trace.HungUp)
		s.expectBill(caller, callee, 200*time.Millisecond)
	})
}

// The end's messages still name the call that it has left.
func TestDrainDoesNotWaitForAnAnsweredReinviteOfAnEndThatHasChangedCalls(t *testing.T) {
	tellIn(t, Plan{Seed: 2, Connected: true}, func(s *stage) {
		w := s.world
		if s.bob.stream == nil {
			s.broken("the target has no connection that a move would cut")
		}
		customer, transferor := s.call(s.carol, alice, s.alice)
		s.hold(transferor, customer, true)
		consulting, target := s.call(s.alice, bob, s.bob)
		transferor.Refer(bob, consulting.Leg)
		s.transferred(transferor, customer)
		transferor.HangUp(trace.Transferred)
		s.bob.Quirks.IgnoresOptions, target.muted = true, true
		s.pause(2 * time.Second)
		holder := w.routes[target.Server().Addr()]
		w.faults.strike(Fault{Kind: Drain, For: time.Minute}, holder.node)
		if !s.await(2*time.Second, func() bool { return w.routes[target.Server().Addr()] != holder }) {
			s.broken("the address has not moved")
		}
		s.hangUp(customer, target)
	})
}

// The copies that lay in the socket are dated at the thaw, which the next one happens to follow by T1.
func TestByeThatIsDatedAtAThawIsNotTakenForTheFirstCopy(t *testing.T) {
	tell(t, func(s *stage) {
		_, callee := s.heldByCallee()
		s.world.faults.strike(Fault{Kind: Blackout, For: 12 * time.Second}, s.owner().node)
		s.pause(time.Second)
		s.hangUpBilledNoLonger(callee)
	})
}

// One that had hung up in the fault would have found its connection dead, and made another.
func TestSilentEndThatNeverConnectsAgainIsNotBilledUntilALaterFault(t *testing.T) {
	tell(t, func(s *stage) {
		s.connectPatiently(s.bob)
		s.bob.Quirks.IgnoresOptions, s.bob.ignoresPulses = true, true // Or it would be missed before the fault.
		s.pause(time.Second)
		caller, callee := s.call(s.bob, alice, s.alice)
		s.hold(caller, callee, true)
		caller.Drop(trace.HungUp)
		s.pause(20 * time.Second)
		s.world.faults.strike(Fault{Kind: Crash}, s.owner().node)
		s.pause(3 * time.Minute)
		s.expectBill(caller, caller, billingError)
	})
}

// Nothing but the BYE shows that the end outlived its audio. The crash takes its first copy, and the network may take the second.
func TestEndThatHasJustMutedIsBilledUntilAByeWhoseFirstCopiesACrashTook(t *testing.T) {
	tellEach(t, Plan{}, []time.Duration{100 * time.Millisecond, 700 * time.Millisecond}, func(s *stage, lostFor time.Duration) {
		w := s.world
		caller, callee := s.call(s.alice, outside, s.carrier)
		s.carrier.Quirks.IgnoresOptions = true
		callee.muted, callee.mutedAt = true, w.now
		w.street.dropped = "INVITE "
		s.pause(1200 * time.Millisecond)
		w.street.dropped = "BYE "
		callee.HangUp(trace.HungUp)
		w.faults.strike(Fault{Kind: Crash}, w.routes[callee.Server().Addr()].node)
		s.pause(lostFor)
		w.street.dropped = ""
		s.expectBill(caller, callee, 200*time.Millisecond)
	})
}

// The end goes without a BYE as its holder is replaced, so only what its anchor has reported can date that.
func TestReportGoesRoundALinkThatIsKnownToBeBlocked(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, callee := s.call(s.alice, carol, s.carol)
		owner, holder := s.owner().node, w.routes[callee.anchor.Addr()]
		w.faults.noteBlow(span{w.now, time.Minute}, owner, holder.node)
		w.faults.block(owner, holder.node, 6*time.Second)
		s.pause(noticeTime + 300*time.Millisecond)
		callee.Drop(trace.HungUp)
		if !s.await(2*time.Second, func() bool { return w.store.view.Fenced(holder.self.Incarnation) }) {
			s.broken("the holder has not been replaced")
		}
		s.expectBill(caller, callee, 500*time.Millisecond)
	})
}

// Both copies of the BYE are replayed when the outage is over, one after the other.
func TestSilentEndThatHangsUpLateInAnOutageIsBilledToItsFirstCopy(t *testing.T) {
	const outage = 8 * time.Second
	tellEach(t, Plan{}, []time.Duration{300 * time.Millisecond, 600 * time.Millisecond, 900 * time.Millisecond, 1200 * time.Millisecond}, func(s *stage, before time.Duration) {
		caller, callee := s.call(s.alice, bob, s.bob)
		s.hold(caller, callee, true)
		s.loseMajority(outage)
		s.pause(outage - before)
		caller.HangUp(trace.HungUp)
		s.expectBill(caller, caller, 200*time.Millisecond)
	})
}

// The store takes the owner's heartbeats, but not the save of the BYE, which only that server has had.
func TestHeirDoesNotBillPastAByeThatWaitedForASlowSave(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, callee := s.call(s.alice, bob, s.bob)
		s.hold(caller, callee, true)
		s.pause(time.Second)
		owner := s.owner()
		w.store.savesStalled = w.now + 5*time.Second
		w.faults.noteBlow(span{w.now, w.store.savesStalled}, owner.node)
		caller.HangUp(trace.HungUp)
		s.pause(4 * time.Second)
		w.faults.strike(Fault{Kind: Crash}, owner.node)
		s.expectBill(caller, caller, billingError)
	})
}

func TestHeirDoesNotBillPastAByeThatWaitedBehindAnotherSave(t *testing.T) {
	tell(t, func(s *stage) {
		caller, callee := s.heldByCallee()
		owner := s.owner()
		s.world.store.savesStalled = s.world.now + 5*time.Second
		callee.Hold(true, func(int) {})
		s.pause(200 * time.Millisecond)
		callee.HangUp(trace.HungUp)
		s.pause(4 * time.Second)
		s.world.faults.strike(Fault{Kind: Crash}, owner.node)
		s.expectBill(caller, callee, billingError)
	})
}

// A short freeze of every machine stretches the leases, which then hide the next fault for over a second.
func TestSilentEndThatHasVanishedIsNotBilledForAStretchedLease(t *testing.T) {
	tellIn(t, Plan{Lease: 400 * time.Millisecond}, func(s *stage) {
		_, callee := s.heldByCallee()
		s.world.faults.strike(Fault{Kind: Blackout, For: time.Second}, s.owner().node)
		s.pause(2 * time.Second)
		callee.Drop(trace.HungUp)
		s.pause(time.Second)
		s.loseMajority(40 * time.Second)
		s.pause(time.Minute)
	})
}
