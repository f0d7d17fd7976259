package sim

import (
	"bytes"
	"testing"
	"time"

	"stayline/internal/lab/trace"
	"stayline/internal/sip/txn"
)

// hangUpUnheard has a silent end hang up while the network loses its BYE for the given time.
func (s *stage) hangUpUnheard(lost time.Duration) (caller, callee *end) {
	caller, callee = s.heldByCallee()
	s.pause(10 * time.Second)
	s.world.street.dropped = "BYE sip:call@"
	callee.HangUp(trace.HungUp)
	s.pause(lost)
	s.world.street.dropped = ""
	return caller, callee
}

func TestASilentEndIsNotBilledForTheLostCopiesOfItsBye(t *testing.T) {
	tellEach(t, Plan{}, []time.Duration{200 * time.Millisecond, time.Second, 3 * time.Second}, func(s *stage, lost time.Duration) {
		s.bob.ignoresPulses = true
		caller, callee := s.hangUpUnheard(lost)
		s.expectBill(caller, callee, 100*time.Millisecond)
		// The third copy looks like a slower timer's first, and the fourth like every later one.
		if doubt := s.recordOf(caller).DoubtMS; doubt > 0 != (lost >= time.Second) {
			s.broken("the doubt is %d ms", doubt)
		}
	})
}

func TestPulsesDateAByeWhoseFirstCopiesAreLost(t *testing.T) {
	for _, byInfo := range []bool{false, true} {
		tellEach(t, Plan{}, []time.Duration{200 * time.Millisecond, time.Second, 3 * time.Second}, func(s *stage, lost time.Duration) {
			s.bob.Quirks.IgnoresOptions = byInfo
			caller, callee := s.hangUpUnheard(lost)
			within := 100 * time.Millisecond
			if lost < txn.T1 { // The second copy may come before the next pulse.
				within += txn.T1
			}
			if s.expectBill(caller, callee, within); s.recordOf(caller).DoubtMS > 0 {
				s.broken("the bill has a doubt")
			}
		})
	}
}

func TestAnHeirDatesTheByeWhoseCopyItsOwnerWaitedFor(t *testing.T) {
	tell(t, func(s *stage) {
		s.bob.ignoresPulses = true
		caller, callee := s.hangUpUnheard(time.Second)
		s.pause(time.Second)
		s.world.faults.strike(Fault{Kind: Crash}, s.world.routes[s.alice.server.Addr()].node)
		s.expectBill(caller, callee, 100*time.Millisecond)
	})
}

func TestOnlyASilentEndWaitsForTheAnswerToItsBye(t *testing.T) {
	tellEach(t, Plan{}, []bool{false, true}, func(s *stage, silent bool) {
		caller, callee := s.call(s.alice, bob, s.bob)
		want, byes := 2, 0
		if silent {
			s.hold(callee, caller, true)
			want++
		}
		s.pause(10 * time.Second)
		s.world.street.detain = func(data []byte, _ func()) bool {
			if bytes.HasPrefix(data, []byte("BYE ")) {
				byes++
			}
			return false
		}
		if callee.HangUp(trace.HungUp); !s.await(200*time.Millisecond, caller.Over) {
			s.broken("the other end was not cleared at once")
		}
		if s.pause(5 * time.Second); byes != want {
			s.broken("%d BYEs were sent, want %d", byes, want)
		}
	})
}

func TestCopiesOfAByeReachALegThatHasChangedCalls(t *testing.T) {
	replaySeeds(t, DrawDrains, map[string][]uint64{"the look-up of its owner dropped them as repeats": {31000009, 31000089}})
}

func TestSeedsThatOnceGaveAShortBill(t *testing.T) {
	t.Run("silent", func(t *testing.T) {
		replaySeeds(t, DrawSilent, map[string][]uint64{"a late BYE came at a fixed address that had returned": {31100198}})
	})
	t.Run("loans", func(t *testing.T) {
		replaySeeds(t, drawLoans, map[string][]uint64{"a heartbeat that had waited for the store dated a loss": {15025334}})
	})
}

// The heir's re-INVITE is lost, and the carrier's BYE ends its copies. So nothing has shown that the new way leads to the phone.
func TestPhoneThatIgnoresOptionsIsClearedAfterItsFixedAddressIsLost(t *testing.T) {
	tellEach(t, Plan{Fixed: true}, []bool{false, true}, func(s *stage, holds bool) {
		s.alice.Quirks.IgnoresOptions = true
		phone, carrier := s.call(s.alice, outside, s.carrier)
		if s.pause(4 * time.Second); holds {
			s.hold(phone, carrier, true)
		}
		s.pause(time.Second)
		s.world.street.dropped = "INVITE "
		s.world.faults.strike(Fault{Kind: Crash, For: time.Minute}, s.owner().node)
		s.pause(100 * time.Millisecond)
		if carrier.HangUp(trace.HungUp); !s.await(4*time.Second, phone.Over) {
			s.broken("the phone is still in its call")
		}
		s.expectBill(phone, carrier, billingError)
	})
}
