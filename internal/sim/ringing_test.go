package sim

import (
	"testing"
	"time"

	"stayline/internal/server/admission"
)

// The first save is applied after the caller has had its 503, and the owner dies before it can take that back.
func TestACallThatWasRefusedDoesNotRingAfterATakeover(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		w.store.ledgerStalled = w.now + admission.Patience + time.Second
		caller := s.dial(s.alice, bob)
		w.store.spoil = func(_ []any, apply func(bool) []byte) []byte {
			answer := apply(true)
			if calls := w.store.liveCalls(); len(calls) > 0 {
				w.store.spoil = nil
				w.faults.strike(Fault{Kind: Crash}, w.incarnations[calls[0].Owner].node)
			}
			return answer
		}
		if s.pause(12 * time.Second); caller.Status != 503 || len(s.bob.offered) > 0 || len(w.judge.heads) != 1 {
			s.broken("the caller got %d, and %d calls rang its callee %d times", caller.Status, len(w.judge.heads), len(s.bob.offered))
		}
	})
}

func TestACallThatHasRungForLongRingsOn(t *testing.T) {
	for _, kind := range []FaultKind{Crash, Freeze, Drain} {
		tell(t, func(s *stage) {
			caller := s.dial(s.carrier, group)
			first, second := s.mustRing(caller, s.bob), s.mustRing(caller, s.carol)
			s.pause(10 * time.Second)
			s.world.faults.strike(Fault{Kind: kind, For: 2 * time.Second}, s.owner().node)
			if s.pause(5 * time.Second); !first.Ringing() || !second.Ringing() {
				s.broken("the phones have stopped ringing")
			}
			second.Answer()
			s.connected(caller)
			s.talk(caller, second)
			s.hangUp(caller, second)
		})
	}
}

func TestSeedsThatOnceDroppedARingingCall(t *testing.T) {
	replaySeeds(t, Draw, map[string][]uint64{
		"one member of a group had never had its INVITE":     {18000745},
		"a second heir did not learn that the call had rung": {18001374, 18001951},
	})
	replaySeeds(t, DrawHarsh, map[string][]uint64{
		"one member of a group had never had its INVITE":      {18001295, 18001615},
		"an owner's second save did not say that it had rung": {19020748},
		"an heir's hunt moved on before the callee had said":  {19027617, 18000728},
	})
}
