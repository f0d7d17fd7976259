package sim

import (
	"testing"
	"time"

	"stayline/internal/lab/endpoint/ua"
	"stayline/internal/lab/trace"
)

// connectPatiently moves a party to a connection that only a reset makes it give up.
func (s *stage) connectPatiently(p *party) {
	p.stream = &stream{party: p, patient: true, port: 40000}
	p.Flows, s.world.street.streams = []ua.Flow{p.stream}, append(s.world.street.streams, p.stream)
	p.stream.connect()
}

// TCP's third copy of a segment leaves after about 1.4 s, so a stall of 0.6 s is enough for these delays.
func TestByeThatAShortStallHeldBackIsNotBilledUntilItCame(t *testing.T) {
	type mishap struct {
		sound        string
		after, delay time.Duration
	}
	var all []mishap
	for after := 3 * time.Second; after < 3700*time.Millisecond; after += 140 * time.Millisecond {
		for _, delay := range []time.Duration{1100 * time.Millisecond, 1400 * time.Millisecond, 1700 * time.Millisecond} {
			all = append(all, mishap{"talks", after, delay}, mishap{"holds", after, delay})
		}
	}
	for _, delay := range []time.Duration{0, 1100 * time.Millisecond, 1400 * time.Millisecond, 1700 * time.Millisecond} {
		all = append(all, mishap{"pauses", 3 * time.Second, delay}, mishap{"holds without pulses", 9 * time.Second, delay})
	}
	tellEach(t, Plan{}, all, func(s *stage, m mishap) {
		s.connectPatiently(s.bob)
		s.pause(time.Second)
		caller, callee := s.call(s.bob, alice, s.alice)
		switch s.bob.ignoresPulses = m.sound == "holds without pulses"; m.sound {
		case "talks":
		case "pauses":
			caller.muted, caller.mutedAt = true, s.world.now
		default:
			s.hold(caller, callee, true)
		}
		s.pause(m.after)
		way := s.bob.stream
		way.stalled, way.gaps = true, append(way.gaps, span{s.world.now, s.world.now + m.delay})
		caller.HangUp(trace.HungUp)
		s.pause(m.delay)
		way.stalled = false
		way.current.flush()
		s.expectBill(caller, caller, billingError)
	})
}
