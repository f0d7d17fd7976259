package sim

import (
	"bytes"
	"testing"
	"time"

	"stayline/internal/base/limit"
	"stayline/internal/lab/trace"
	"stayline/internal/provision/directory"
)

// Each of these faults would also have lost its BYE, or loses its answer to ours.
func TestSilentEndWithoutAPulseThatVanishesIsNotBilledUntilALaterFault(t *testing.T) {
	type mishap struct{ who, fault string }
	var all []mishap
	for _, who := range []string{"carrier", "phone", "reticent phone"} {
		all = append(all, mishap{who, "long outage"}, mishap{who, "crash at our BYE"})
	}
	tellEach(t, Plan{}, all, func(s *stage, m mishap) {
		w, from := s.world, s.bob
		if s.bob.Quirks.IgnoresOptions = m.who == "reticent phone"; m.who == "carrier" {
			from = s.carrier
		}
		from.ignoresPulses = true
		caller, callee := s.call(from, alice, s.alice)
		s.hold(caller, callee, true)
		caller.Drop(trace.HungUp)
		s.pause(20 * time.Second)
		if owner := s.owner().node; m.fault == "long outage" {
			w.faults.strike(Fault{Kind: PowerCut, For: 30 * time.Second}, owner)
		} else {
			w.street.detain = func(data []byte, _ func()) bool {
				if bytes.Contains(data, []byte(caller.DialogID())) {
					w.street.detain = nil
					w.faults.strike(Fault{Kind: Crash}, owner)
				}
				return false
			}
			callee.HangUp(trace.HungUp)
		}
		s.expectBill(caller, caller, 200*time.Millisecond)
	})
}

// The outage outlasts every copy of the BYE.
func TestAnySilentEndThatHangsUpInALongOutageIsBilledUntilThat(t *testing.T) {
	tellEach(t, Plan{}, []string{"carrier", "phone", "reticent phone"}, func(s *stage, who string) {
		from := s.bob
		if s.bob.Quirks.IgnoresOptions = who == "reticent phone"; who == "carrier" {
			from = s.carrier
		}
		caller, callee := s.call(from, alice, s.alice)
		s.hold(caller, callee, true)
		s.pause(20 * time.Second)
		s.world.faults.strike(Fault{Kind: PowerCut, For: 40 * time.Second}, s.owner().node)
		caller.HangUp(trace.HungUp)
		s.expectBill(caller, caller, billingError)
	})
}

func TestManySilentCarrierLegsThatVanishAreEachBilledToTheSecond(t *testing.T) {
	tellEach(t, Plan{}, []limit.Positive{0, 1000}, func(s *stage, rate limit.Positive) {
		file := provisioning()
		file.Trunks[0].ReinvitesPerSecond = rate
		s.world.changed = build(file).(*directory.Snapshot)
		var calls [][2]*end
		for range 12 {
			caller, carrier := s.call(s.alice, outside, s.carrier)
			s.hold(carrier, caller, true)
			calls = append(calls, [2]*end{caller, carrier})
		}
		s.pause(5 * time.Second)
		for _, c := range calls {
			c[1].Drop(trace.HungUp)
		}
		for _, c := range calls {
			s.expectBill(c[0], c[1], billingError)
		}
	})
}

// The heir has none of its answers, and gets no BYE.
func TestSilentEndWithAPulseThatVanishesInAFaultIsBilledUntilThat(t *testing.T) {
	replaySeeds(t, DrawSilent, map[string][]uint64{"it was billed until it began to hold": {95000092}})
	tellIn(t, Plan{Fixed: true}, func(s *stage) {
		caller, callee := s.heldByCallee()
		s.pause(20 * time.Second)
		s.world.faults.strike(Fault{Kind: PowerCut, For: 8 * time.Second}, s.owner().node)
		callee.Drop(trace.HungUp)
		s.expectBill(caller, callee, billingError)
	})
}
