package sim

import (
	"testing"
	"time"

	"stayline/internal/lab/trace"
)

func TestSignedSeeds(t *testing.T) { playSeeds(t, DrawSigned, (*seedCount+4)/5) }

func TestWaitForAMobileOutlivesItsServer(t *testing.T) {
	tellEach(t, Plan{Signed: true}, []time.Duration{0, 100 * time.Millisecond, 3 * time.Second, 14 * time.Second}, func(s *stage, waking time.Duration) {
		caller := s.dial(s.alice, carol)
		s.await(patience, s.pushed)
		s.world.faults.strike(Fault{Kind: Crash}, s.owner().node)
		if s.pause(waking); len(s.carol.offered) > 0 {
			s.broken("the mobile was rung in its sleep")
		}
		s.carol.registration.Register(trace.Retry)
		callee := s.mustRing(caller, s.carol)
		callee.Answer()
		s.connected(caller)
		s.talk(caller, callee)
		if s.hangUp(caller, callee); s.record().Takeovers != 1 {
			s.broken("%d takeovers", s.record().Takeovers)
		}
	})
}

func TestAttestationIsRecordedAfterATakeover(t *testing.T) {
	tellIn(t, Plan{Signed: true}, func(s *stage) {
		caller := s.dial(s.alice, outside)
		callee := s.mustRing(caller, s.carrier)
		s.world.faults.strike(Fault{Kind: Crash}, s.owner().node)
		s.pause(time.Second)
		callee.Answer()
		s.connected(caller)
		s.hangUp(caller, callee)
		for _, leg := range s.record().Legs {
			if (leg.Attestation == "A") != (leg.Trunk != "") {
				s.broken("the record has the leg %+v", leg)
			}
		}
	})
}
