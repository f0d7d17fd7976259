package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"stayline/internal/lab/trace"
)

var slowSaves = []time.Duration{4 * time.Second, 8 * time.Second}

func (s *stage) slowDisks(save time.Duration) {
	w := s.world
	w.store.saveTime = save
	w.faults.noteBlow(span{w.now, runLimit}, w.nodes...)
}

// reinvited reports whether an heir has sent the end an INVITE.
func (e *end) reinvited() bool {
	return slices.ContainsFunc(e.party.stage.world.street.datagrams, func(d *datagram) bool {
		return d.from == nil && e.has(d) && bytes.HasPrefix(d.data, []byte("INVITE")) && bytes.Contains(d.data, []byte("CSeq: 131"))
	})
}

func TestACalleeWhoseAnswerDiedInASlowSaveIsReinvitedAfterOneSave(t *testing.T) {
	tellEach(t, Plan{}, slowSaves, func(s *stage, save time.Duration) {
		caller := s.dial(s.carrier, alice)
		callee := s.mustRing(caller, s.alice)
		s.pause(time.Second)
		s.slowDisks(save)
		callee.Answer()
		s.pause(2 * time.Second)
		s.world.faults.strike(Fault{Kind: Crash}, s.owner().node)
		if s.pause(2*time.Second + save); !callee.reinvited() { // The next copy of its 200 comes in 1.5 s.
			s.broken("%v has had no re-INVITE", callee)
		}
		s.connected(caller)
		s.hangUpSlowly(caller, callee)
	})
}

// The heir's first save is one that nothing need wait for.
func TestAReinviteThatMissesTheHeirsFirstStepWaitsForNoSave(t *testing.T) {
	tellEach(t, Plan{}, slowSaves, func(s *stage, save time.Duration) {
		w := s.world
		caller, callee := s.call(s.carrier, alice, s.alice)
		s.pause(2 * time.Second)
		s.slowDisks(save)
		w.street.dropped = "INVITE"
		w.faults.strike(Fault{Kind: Crash}, s.owner().node)
		s.await(time.Second, caller.reinvited)
		w.street.dropped, w.street.datagrams = "", slices.DeleteFunc(w.street.datagrams, func(d *datagram) bool { return d.lost })
		if s.pause(time.Second); !caller.reinvited() {
			s.broken("%v has had no re-INVITE", caller)
		}
		s.hangUpSlowly(caller, callee)
	})
}

func TestAStepWaitsForItsOwnSaveAlone(t *testing.T) {
	tellEach(t, Plan{}, slowSaves, func(s *stage, save time.Duration) {
		caller, callee := s.call(s.carrier, alice, s.alice)
		s.slowDisks(save)
		s.hold(callee, caller, true)
		s.pause(time.Second) // Its ACK is being saved.
		began := s.world.now
		if s.hold(callee, caller, false); s.world.now-began > save+time.Second {
			s.broken("resuming took %v", s.world.now-began)
		}
		s.hangUpSlowly(caller, callee)
	})
}

// hangUpSlowly lets two ends talk, and gives the hang-up time for its saves.
func (s *stage) hangUpSlowly(e, other *end) {
	s.talk(e, other)
	if e.HangUp(trace.HungUp); !s.await(patience, other.Over) {
		s.broken("%v is not cleared", other)
	}
}

// The BYE's copy comes after the end's 481, and waits behind other messages until the time for it has passed.
func TestAByeThatWaitsForASlowSaveStillCounts(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		s.alice.ignoresPulses = true
		caller, callee := s.call(s.alice, bob, s.bob)
		s.hold(caller, callee, true)
		s.pause(10 * time.Second)
		s.slowDisks(9 * time.Second)
		w.street.dropped = "BYE sip:call@"
		w.faults.strike(Fault{Kind: Crash}, s.owner().node)
		caller.HangUp(trace.HungUp)
		s.pause(7 * time.Second)
		w.street.dropped = ""
		s.expectBill(caller, caller, billingError)
	})
}

func TestATransferIsDatedFromWhenItsSaveWasDone(t *testing.T) {
	tellEach(t, Plan{}, []bool{false, true}, func(s *stage, attended bool) {
		caller, callee := s.call(s.carrier, alice, s.alice)
		s.hold(callee, caller, true)
		var consulting, target *end
		if attended {
			consulting, target = s.call(s.alice, bob, s.bob)
			s.slowDisks(2 * time.Second)
			callee.Refer(bob, consulting.Leg)
		} else {
			callee.Refer(bob, nil)
			target = s.mustRing(caller, s.bob)
			s.slowDisks(2 * time.Second)
			target.Answer()
		}
		s.await(patience, func() bool { return s.hears(caller, target) })
		made := epoch.Add(s.world.now)
		s.hangUpSlowly(caller, target)
		s.await(patience, func() bool { return s.recordOf(caller) != nil && (!attended || s.recordOf(consulting) != nil) })
		times := []time.Time{s.recordOf(caller).Transfers[0].At}
		if attended {
			times = append(times, s.recordOf(consulting).EndedAt)
		}
		for _, at := range times {
			if off := at.Sub(made); off.Abs() > 100*time.Millisecond {
				s.broken("the record's time is %v off", off)
			}
		}
	})
}

func TestACallThatWeEndWhileItAwaitsATransferLastsUntilOurBye(t *testing.T) {
	tell(t, func(s *stage) {
		caller, callee := s.call(s.carrier, alice, s.alice)
		callee.Refer(bob, nil)
		s.mustRing(caller, s.bob)
		s.pause(time.Second)
		s.slowDisks(1100 * time.Millisecond)
		s.owner().server.HangUp(s.owned().ID)
		s.expectBill(caller, caller, 200*time.Millisecond)
	})
}

func TestSlowSavesTakeNothingFromARingTime(t *testing.T) {
	replaySeeds(t, drawLoans, map[string][]uint64{"a group's last member rang for 0.2 s": {5697, 97000293}})
	tell(t, func(s *stage) {
		caller := s.dial(s.alice, hunt)
		s.mustRing(caller, s.bob)
		s.slowDisks(800 * time.Millisecond)
		last := s.mustRing(caller, s.carol)
		const jitter = time.Millisecond // The INVITE's way between servers may take longer than the CANCEL's.
		if s.await(patience, last.Over); last.End.Ended.Sub(last.Invited) < time.Second+s.world.store.saveTime-jitter {
			s.broken("%v rang for %v, with the save of its CANCEL", last, last.End.Ended.Sub(last.Invited))
		}
	})
}
