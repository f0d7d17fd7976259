package sim

import (
	"bytes"
	"testing"
	"time"

	"stayline/internal/lab/trace"
)

func TestAnInfoThatIsAcceptedForAVanishedEndAddsNothingToItsBill(t *testing.T) {
	tell(t, func(s *stage) {
		caller, callee := s.call(s.carrier, alice, s.alice)
		s.carrier.Quirks.IgnoresOptions = true
		s.answerAny(caller, map[string]int{"INFO": 200})
		s.hold(caller, callee, true)
		caller.Drop(trace.HungUp)
		s.pause(20 * time.Second)
		callee.HangUp(trace.HungUp)
		s.expectBill(caller, caller, billingError)
	})
}

func TestASlowSilentEndGetsFewReinvitesAndPulsesOnceItIsQuickAgain(t *testing.T) {
	tellEach(t, Plan{}, []string{"OPTIONS", "INFO"}, func(s *stage, pulse string) {
		s.carrier.Quirks.IgnoresOptions = pulse == "INFO"
		caller, callee := s.call(s.carrier, alice, s.alice)
		s.hold(caller, callee, true)
		s.pause(5 * time.Second)
		slow, sent := true, map[string]int{}
		seen := map[string]bool{}
		s.world.street.detain = func(data []byte, deliver func()) bool {
			first, _, _ := bytes.Cut(data, []byte(" "))
			method := string(first)
			if method != "INVITE" && method != pulse || !bytes.Contains(data, []byte(caller.DialogID())) {
				return false
			}
			if !seen[string(data)] {
				sent[method]++
			}
			if seen[string(data)] = true; slow {
				s.world.after(1200*time.Millisecond, deliver)
			}
			return slow
		}
		if s.pause(30 * time.Second); sent["INVITE"] > 2 {
			s.broken("it got %d re-INVITEs", sent["INVITE"])
		}
		slow = false
		s.pause(30 * time.Second)
		clear(sent)
		if s.pause(7 * time.Second); sent[pulse] < 9 {
			s.broken("it got %d pulses in 7 s", sent[pulse])
		}
		caller.HangUp(trace.HungUp)
		s.expectBill(caller, callee, billingError)
	})
}

// An heir dates the fault by the last heartbeat, up to half a second late.
func TestAnEndWhoseLastAnswerIsLostJustBeforeAFaultIsNotBilledForLong(t *testing.T) {
	replaySeeds(t, DrawSilent, map[string][]uint64{"a pulse is lost just before a fault": {52000372}})
	type mishap struct {
		pulses int // Each shifts the fault against the heartbeats.
		after  time.Duration
	}
	var all []mishap
	for pulses := range 10 {
		all = append(all, mishap{pulses, 300 * time.Millisecond}, mishap{pulses, 460 * time.Millisecond})
	}
	tellEach(t, Plan{}, all, func(s *stage, m mishap) {
		w := s.world
		caller, callee := s.heldByCallee()
		s.pause(3 * time.Second)
		w.street.detain = func(data []byte, _ func()) bool {
			if !bytes.HasPrefix(data, []byte("SIP/2.0 200")) || !bytes.Contains(data, []byte(callee.DialogID())) {
				return false
			}
			m.pulses--
			return m.pulses < 0
		}
		s.await(patience, func() bool { return m.pulses < 0 })
		callee.Drop(trace.HungUp)
		s.pause(m.after)
		w.faults.strike(Fault{Kind: PowerCut, For: 40 * time.Second}, s.owner().node)
		s.expectBill(caller, callee, billingError)
	})
}
