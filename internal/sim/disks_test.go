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
