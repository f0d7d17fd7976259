package sim

import (
	"testing"
	"time"

	"stayline/internal/lab/trace"
)

// These stories have a call read, or send, a message long after the step that it belongs to.

func (s *stage) expectLeg(e *end) {
	s.await(patience, e.Over)
	if billed, lasted := s.billed(e), e.End.Ended.Sub(e.Answered); (billed - lasted).Abs() > billingError {
		s.broken("%v was billed %v for %v", e, billed, lasted)
	}
}

func (s *stage) stallOrLoseStore(stalls bool, d time.Duration) {
	if stalls {
		s.world.store.stalled = s.world.now + d
	} else {
		s.loseMajority(d)
	}
}

func TestCarrierThatAnswersBeforeOurCancelLeavesIsBilled(t *testing.T) {
	tellEach(t, Plan{}, []bool{false, true}, func(s *stage, stalls bool) {
		caller := s.dial(s.alice, outside)
		carrier := s.mustRing(caller, s.carrier)
		first, second := carrier.Answer, caller.Cancel
		if s.stallOrLoseStore(stalls, 4*time.Second); stalls {
			first, second = second, first
		}
		s.pause(time.Second)
		first()
		s.pause(time.Second)
		second()
		s.expectLeg(carrier)
	})
}

func TestLegLastsUntilOurByeLeaves(t *testing.T) {
	tellEach(t, Plan{}, []bool{false, true}, func(s *stage, byOperator bool) {
		caller, carrier := s.call(s.alice, outside, s.carrier)
		if s.stallOrLoseStore(true, 3*time.Second); byOperator {
			s.owner().server.HangUp(s.owned().ID)
		} else {
			caller.HangUp(trace.HungUp)
		}
		s.expectLeg(carrier)
		s.expectBill(caller, caller, 200*time.Millisecond)
	})
}

func TestAnswerInAnOutageComesBeforeTheEndOfItsRingTime(t *testing.T) {
	tell(t, func(s *stage) {
		caller := s.dial(s.alice, hunt)
		callee := s.mustRing(caller, s.bob)
		s.loseMajority(4 * time.Second)
		s.pause(500 * time.Millisecond)
		callee.Answer()
		if s.pause(5 * time.Second); !caller.Up() {
			s.broken("the answer was passed over")
		}
		s.hangUp(caller, callee)
	})
}

func TestRecordNamesTheFirstOfTwoThatHangUpInAnOutage(t *testing.T) {
	tellEach(t, Plan{}, []string{"caller", "callee"}, func(s *stage, who string) {
		first, second := s.call(s.alice, outside, s.carrier)
		if who == "callee" {
			first, second = second, first
		}
		s.loseMajority(10 * time.Second)
		s.pause(time.Second)
		first.HangUp(trace.HungUp)
		s.pause(6 * time.Second)
		if second.HangUp(trace.HungUp); s.record().HungUpBy != who {
			s.broken("it names the %s", s.record().HungUpBy)
		}
	})
}

func TestAnswerOutlivesAHolderThatIsDrainedBehindABlockedLink(t *testing.T) {
	replaySeeds(t, DrawAnswered, map[string][]uint64{"the third copy of a 200 passed for the first": {10174289}})
}

func TestByeThatWasFoundAtAThawIsNotDatedByOneDistantCopy(t *testing.T) {
	replaySeeds(t, DrawHarsh, map[string][]uint64{"its fourth copy came 1.5 s after the thaw": {91002332}})
}

func TestPickerThatNeverGetsItsAnswerDoesNotShortenTheCall(t *testing.T) {
	replaySeeds(t, DrawAnswered, map[string][]uint64{"its connection died as it took a parked call": {310}})
}
