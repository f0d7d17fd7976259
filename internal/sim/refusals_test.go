package sim

import (
	"bytes"
	"testing"
	"time"

	"stayline/internal/server/admission"
)

// The second call is refused at once, and so leaves no trace in the store.
func TestCopyOfARefusedInviteRingsNobodyAfterADrain(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		w.store.stalled = w.now + admission.Patience + 500*time.Millisecond
		s.await(time.Minute, s.dial(s.alice, bob).Over)
		var repeat func()
		w.street.detain = func(data []byte, deliver func()) bool {
			if bytes.HasPrefix(data, []byte("INVITE")) {
				repeat = deliver
			}
			return false
		}
		second := s.dial(s.alice, bob)
		if !s.await(time.Second, second.Over) || second.Status != 503 {
			s.broken("the second call got %d", second.Status)
		}
		holder := w.routes[s.alice.server.Addr()]
		w.faults.strike(Fault{Kind: Drain, For: time.Minute}, holder.node)
		s.await(time.Minute, func() bool { return w.routes[s.alice.server.Addr()] != holder })
		s.pause(100 * time.Millisecond)
		repeat()
		if s.pause(time.Second); len(s.bob.offered) > 0 {
			s.broken("the callee was rung")
		}
	})
}
