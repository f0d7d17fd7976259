package sim

import (
	"testing"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/cluster/peer"
	"stayline/internal/lab/trace"
)

// The callee answers no probe, so only its anchor shows that it has outlasted the outage. A link that has delivered nothing
// for a second gives up all that waits, and so the owner's first question too.
func TestAnEndThatTalksAfterAnOutageIsBilledUntilItsHolderIsLost(t *testing.T) {
	type mishap struct {
		outage    time.Duration
		linkStuck bool
	}
	var all []mishap
	for d := 2 * time.Second; d < 2200*time.Millisecond; d += 40 * time.Millisecond {
		all = append(all, mishap{d, false}, mishap{d, true})
	}
	tellEach(t, Plan{}, all, func(s *stage, m mishap) {
		w := s.world
		caller, callee := s.call(s.alice, bob, s.bob)
		owner, holder := w.incarnations[s.owned().Owner], w.routes[callee.anchor.Addr()]
		if owner == holder {
			s.broken("the owner holds the callee's anchor")
		}
		s.loseMajority(m.outage)
		w.faults.unplugged = s.bob
		if m.linkStuck {
			l := owner.links[holder.self.Incarnation]
			l.queue, l.stuck = [][]byte{codec.Encode(peer.Message{})}, m.outage
			w.after(m.outage+retransmit, l.transmit)
		}
		s.pause(m.outage + 2*time.Second)
		s.crashHolderOf(callee)
		callee.HangUp(trace.HungUp)
		s.pause(time.Second)
		w.faults.unplugged = nil
		s.expectBill(caller, callee, billingError)
	})
}

// The BYE dies with the owner and its anchors, so the heir has only the date of the loss.
func TestAHangUpThatWaitsForAnElectionAndDiesWithItsOwnerIsBilledToASecond(t *testing.T) {
	type timing struct{ talk, wait time.Duration }
	var all []timing
	for talk := time.Second; talk < 2*time.Second; talk += 200 * time.Millisecond {
		for wait := 500 * time.Millisecond; wait <= 1500*time.Millisecond; wait += 100 * time.Millisecond {
			all = append(all, timing{talk, wait})
		}
	}
	tellEach(t, Plan{}, all, func(s *stage, c timing) {
		w := s.world
		caller, _ := s.call(s.alice, bob, s.bob)
		s.pause(c.talk)
		w.store.ledgerStalled = w.now + 100*time.Millisecond + c.wait + packetTime
		w.elections = append(w.elections, span{w.now, w.store.ledgerStalled})
		s.pause(100 * time.Millisecond)
		caller.HangUp(trace.HungUp)
		s.pause(c.wait)
		s.crashHolderOf(caller)
		s.expectBill(caller, caller, billingError)
	})
}

func TestSeedsOfTheseStories(t *testing.T) {
	replaySeeds(t, Draw, map[string][]uint64{"a BYE waited behind a write that was slow both ways": {8140015328}, "a link gave a question to an anchor up": {8140029451}})
	replaySeeds(t, drawLoans, map[string][]uint64{"a callee's 200 went to a duplicate of its call": {47000132}})
	replaySeeds(t, DrawNeighbours, map[string][]uint64{"a callee on a connection answered as a server was lost": {47000106}})
}

// The end keeps a transaction for 32 s, and then takes its copy for a new request whose CSeq is not new.
func TestNoCopyOfAProbeFollowsALongOutage(t *testing.T) {
	var times []time.Duration
	for d := time.Duration(0); d < 700*time.Millisecond; d += packetTime {
		times = append(times, d)
	}
	tellEach(t, Plan{}, times, func(s *stage, after time.Duration) {
		caller, callee := s.heldByCallee()
		s.pause(3*time.Second + after)
		s.world.faults.strike(Fault{Kind: Blackout, For: 40 * time.Second}, s.world.nodes[0])
		s.pause(42 * time.Second)
		s.hangUp(caller, callee)
	})
}

// The caller has had no response, so its next copy begins the call anew at the heir, until the store says that it exists.
func TestAnAnswerThatReachesADuplicateOfItsCallIsPassedOn(t *testing.T) {
	tellEach(t, Plan{}, []time.Duration{2 * time.Second, 2200 * time.Millisecond, 2400 * time.Millisecond}, func(s *stage, outage time.Duration) {
		w := s.world
		s.bob.server = s.alice.server
		s.bob.registration.Register(trace.Retry)
		s.pause(time.Second)
		w.street.dropped = "SIP/2.0 1"
		caller := s.dial(s.alice, bob)
		callee := s.mustRing(caller, s.bob)
		s.pause(400 * time.Millisecond) // The next copy then comes in the outage, just before the 200.
		w.faults.strike(Fault{Kind: Crash}, w.incarnations[s.owned().Owner].node)
		w.store.ledgerStalled = w.now + time.Second
		s.pause(400 * time.Millisecond)
		s.loseMajority(outage)
		s.pause(700 * time.Millisecond)
		callee.Answer()
		s.connected(caller)
		s.talk(caller, callee)
		s.hangUp(caller, callee)
		if billed, lasted := s.billed(callee), callee.End.Ended.Sub(callee.Answered); (billed - lasted).Abs() > billingError {
			w.fail("the callee was billed %v for %v", billed, lasted)
		}
	})
}

// The holder has lately doubted its way to the ends, so the BYE may be a third copy, sent as the audio stopped. No other comes.
func TestAnEndThatMutesAndThenEndsOurReinviteIsBilledPastItsMute(t *testing.T) {
	replaySeeds(t, DrawDrains, map[string][]uint64{"its 487 showed that it had stayed": {9271002099}})
}
