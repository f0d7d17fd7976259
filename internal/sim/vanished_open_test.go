//go:build open

package sim

import (
	"testing"
	"time"

	"stayline/internal/lab/endpoint/ua"
	"stayline/internal/lab/trace"
)

// See journal/bug-vanished-end-on-a-connection-billed-to-a-fault.md.
func TestSilentEndOnAConnectionThatVanishesIsNotBilledUntilALaterFault(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		s.bob.stream = &stream{party: s.bob, patient: true, port: 40000}
		s.bob.Flows, w.street.streams = []ua.Flow{s.bob.stream}, append(w.street.streams, s.bob.stream)
		s.bob.stream.connect()
		s.pause(time.Second)
		caller, callee := s.call(s.bob, alice, s.alice)
		s.hold(caller, callee, true)
		caller.Drop(trace.HungUp)
		s.pause(20 * time.Second)
		w.faults.strike(Fault{Kind: Crash}, s.owner().node)
		s.pause(3 * time.Minute) // It has 2 minutes to reconnect.
		s.billedToItsBye(caller)
	})
}
