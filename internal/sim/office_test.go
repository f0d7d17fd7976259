package sim

import (
	"testing"
	"time"

	"stayline/internal/cluster/lease"
)

func TestOfficeSeeds(t *testing.T) { playSeeds(t, DrawOffice, (*seedCount+4)/5) }

func TestLampOfACallThatRangOnALostServerFollowsThatCall(t *testing.T) {
	tellIn(t, Plan{Office: true}, func(s *stage) {
		lamp := s.watch(s.carol.newConsole(), "dialog", alice)
		caller := s.dial(s.carrier, alice)
		callee := s.mustRing(caller, s.alice)
		s.shows(lamp, "early", always)
		s.world.faults.strike(Fault{Kind: Crash}, s.owner().node)
		if s.pause(lease.Cautious + 500*time.Millisecond); lamp.shown != "early" {
			s.broken("the lamp shows %q", lamp.shown)
		}
		callee.Answer()
		s.shows(lamp, "confirmed", always)
	})
}

func TestRecordGivesTheSilenceThatItsEndsHad(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, callee := s.call(s.alice, outside, s.carrier)
		w.faults.strike(Fault{Kind: Crash}, s.owner().node)
		lost := w.now
		s.await(patience, func() bool { return s.hears(caller, callee) && s.hears(callee, caller) })
		silence := w.now - lost
		s.talk(caller, callee)
		s.hangUp(caller, callee)
		if recorded := time.Duration(s.record().SilentMS) * time.Millisecond; (recorded - silence).Abs() > 2*packetTime {
			s.broken("a silence of %v is recorded as %v", silence, recorded)
		}
	})
}

func TestKeepAliveNotifyIsAnswered(t *testing.T) {
	tell(t, func(s *stage) {
		desk := s.alice.newConsole()
		alive, unknown := desk.ask("NOTIFY", "", "", "Event: keep-alive"), desk.ask("NOTIFY", bob, "", "Event: check-sync")
		if !s.await(time.Second, func() bool { return alive.status == 200 && unknown.status == 489 }) {
			s.broken("the answers are %d and %d", alive.status, unknown.status)
		}
	})
}

func TestEveryStepInAnOffice(t *testing.T) { strikeEveryStep(t, Plan{Office: true}, OfficeStories()) }
