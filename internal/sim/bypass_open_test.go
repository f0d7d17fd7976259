//go:build open

package sim

import (
	"testing"
	"time"

	"stayline/internal/lab/endpoint/ua"
)

// This fails: see journal/bugs/untagged-emergency-call-is-dialled-twice-in-stall.md.
func TestAnEmergencyServiceThatHasOnlySaidTryingIsDialledOnce(t *testing.T) {
	tellEach(t, Plan{Office: true}, []int{1, 2, 3}, func(s *stage, after int) {
		const stall = 25 * time.Second
		w := s.world
		s.pause(2 * time.Second)
		w.store.stalled = w.now + stall
		w.faults.noteBlow(span{w.now, w.now + stall + recoveryTime}, w.nodes...)
		s.pause(3 * time.Second)
		var offered []*ua.Leg
		ring := s.carrier.Incoming
		s.carrier.Incoming = func(leg *ua.Leg) { offered = append(offered, leg) }
		caller := s.dial(s.bob, emergency)
		s.within(2*time.Second, "the service is dialled", func() bool { return len(offered) > 0 })
		s.pause(time.Second / 2)
		w.faults.strike(Fault{Kind: Crash}, w.nodes[(w.indexOf(s.bob)+after)%w.plan.Servers])
		if s.pause(5 * time.Second); len(offered) > 1 {
			t.Errorf("BUG: the service is dialled %d times", len(offered))
			s.broken("the story cannot go on with a second call")
		}
		s.carrier.Incoming = ring
		ring(offered[0])
		service := s.mustRing(caller, s.carrier)
		s.answerHelp(caller, service)
		s.endHelp(caller, service)
		s.pause(w.store.stalled - w.now)
		s.expectOneRecord()
	})
}
