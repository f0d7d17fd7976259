package sim

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/lab/trace"
)

// A refresh needs no write, so only a registration that differs shows whether the heir may write for its address.
func TestAPhoneRegistersAnewAtAnInheritedAddress(t *testing.T) {
	tellIn(t, Plan{Office: true}, func(s *stage) {
		w := s.world
		w.faults.strike(Fault{Kind: Crash}, w.routes[s.bob.server.Addr()].node)
		s.pause(3 * time.Second)
		moved := s.bob.NewRegistration(0, time.Hour)
		s.bob.address = netip.AddrPortFrom(s.bob.address.Addr(), s.bob.address.Port()+1)
		w.street.parties[s.bob.address] = s.bob
		moved.Register(trace.Rebind)
		if !s.await(time.Second, func() bool { return !moved.Until.IsZero() }) {
			s.broken("the REGISTER has no answer")
		}
	})
}
