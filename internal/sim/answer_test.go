package sim

import (
	"bytes"
	"testing"
	"time"
)

// The end repeats its ACK, and the answer in it, only for another copy of the 200.
func TestACallThatLacksAnAnswerDoesNotWaitForItsTurnAtTheHeir(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		s.alice.Quirks.LateOffer, w.street.dropped = true, "ACK sip:call"
		caller := s.dial(s.alice, bob)
		callee := s.mustRing(caller, s.bob)
		callee.Answer()
		s.await(time.Second, func() bool { return caller.Answered != 0 })
		acked := false
		w.street.detain = func(data []byte, _ func()) bool {
			acked = acked || bytes.HasPrefix(data, []byte("ACK sip:call"))
			return !acked && bytes.Contains(data, []byte(callee.DialogID())) // A copy of its 200 would wake the call too.
		}
		s.pause(13 * time.Second) // So would one that its holder still kept.
		w.street.dropped = ""
		w.faults.strike(Fault{Kind: Crash}, s.ownerNode())
		s.await(time.Second, func() bool { return s.owned().Epoch > 1 })
		if !s.await(20*time.Millisecond, func() bool { return acked }) {
			s.broken("the call waited")
		}
		s.talk(caller, callee)
		s.hangUp(caller, callee)
	})
}
