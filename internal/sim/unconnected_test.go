package sim

import (
	"testing"
	"time"

	"stayline/internal/lab/trace"
)

// Its 200 dies with its connection. The judge holds its leg against the time for which it waited for our ACK.
func TestPhoneThatAnswersAsItsFixedAddressIsLostHasADoubt(t *testing.T) {
	tellEach(t, Plan{Seed: 2, Fixed: true, Connected: true}, []time.Duration{0, 20 * time.Millisecond, 50 * time.Millisecond}, func(s *stage, after time.Duration) {
		w := s.world
		s.pause(time.Second)
		caller := s.dial(s.alice, bob)
		callee := s.mustRing(caller, s.bob)
		w.faults.strike(Fault{Kind: Crash, For: 7 * time.Second}, w.routes[callee.Server().Addr()].node)
		s.pause(after)
		callee.Answer()
		s.pause(2 * time.Second)
		caller.Cancel()
		s.await(time.Minute, callee.Over)
		if billed, lasted := s.billed(callee), callee.End.Ended.Sub(callee.Answered); lasted-billed < billingError {
			s.broken("its answer was heard: %v were billed for %v", billed, lasted)
		}
	})
}

// The BYE comes on a new connection, long after its address was back. So it did not wait for that.
func TestEndThatFirstMutesWhileItsClaimWaitsHasADoubt(t *testing.T) {
	tellEach(t, Plan{}, []time.Duration{1800 * time.Millisecond, 4 * time.Second}, func(s *stage, after time.Duration) {
		const stall = 7 * time.Second
		w := s.world
		s.connectPatiently(s.bob)
		s.pause(time.Second)
		caller, _ := s.call(s.bob, alice, s.alice)
		s.pause(3 * time.Second)
		w.store.ledgerStalled, w.elections = w.now+stall, append(w.elections, span{w.now, w.now + stall})
		w.faults.strike(Fault{Kind: Crash, For: 20 * time.Second}, s.owner().node)
		s.pause(after)
		caller.muted, caller.mutedAt = true, w.now
		s.pause(1800 * time.Millisecond)
		caller.HangUp(trace.HungUp)
		s.expectDoubt(caller)
	})
}

func TestSeedsWhoseBillsWereAtTheEdgeOfADoubt(t *testing.T) {
	replaySeeds(t, Draw, map[string][]uint64{
		"a stalled holder held our BYE while its end talked on":         {5550208},
		"a start was 1 s late, and the last round trip came on top":     {5550386},
		"a callee answered too late, and its 200 to our BYE was lost":   {5550660},
		"a callee answered too late, and stayed for just over a second": {862, 1700},
	})
}

func TestSeedsWhoseUnconnectedCalleesWereBilledNothing(t *testing.T) {
	replaySeeds(t, DrawHarsh, map[string][]uint64{
		"a callee answered as its CANCEL left, and a blackout held our BYE":     {9280002060},
		"a callee answered in an outage, forgot that, and refused a later copy": {67},
	})
}
