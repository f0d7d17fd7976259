package sim

import (
	"strings"
	"testing"
	"time"
)

// The owner repairs the call, and saves it, on the strength of the fence alone.
func TestEndIsLocalThoughItsHeirWasSlowToWriteTheAddress(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, callee := s.call(s.alice, bob, s.bob)
		owned := s.owned()
		ip := owned.Summary.Ends[1].Signal
		holder := w.store.view.Addresses[ip].Holder
		w.faults.strike(Fault{Kind: Crash}, w.incarnations[holder].node)
		var stallAtFence func()
		stallAtFence = func() {
			if w.store.view.Fenced(holder) {
				w.store.urgentStalled = w.now + time.Second
			} else {
				w.after(50*time.Microsecond, stallAtFence)
			}
		}
		stallAtFence()
		if s.pause(time.Second); w.store.view.Addresses[ip].Holder != holder {
			s.broken("the heir has written the address already")
		}
		s.pause(6 * time.Second)
		w.faults.strike(Fault{Kind: Crash}, w.incarnations[owned.Owner].node)
		s.pause(2 * time.Second)
		if w.store.view.Addresses[ip].Holder != s.owned().Owner {
			s.broken("the heir of the call is not that of the callee's address")
		}
		for key, d := range w.judge.dialogs {
			if strings.HasPrefix(key, callee.SIPCallID) && d.highest>>16 == 2 {
				s.broken("the heir sent the callee a request")
			}
		}
		s.hangUp(caller, callee)
	})
}
