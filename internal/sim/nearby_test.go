package sim

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"stayline/internal/lab/trace"
)

const siteRTT = 70 * time.Millisecond

// fromEachCaller tells a story in two sites, with a phone and with a carrier as the caller.
func fromEachCaller(t *testing.T, story func(*stage, *party)) {
	t.Helper()
	tellEach(t, Plan{Sites: 2, SiteRTT: siteRTT, Office: true}, []string{"phone", "carrier"}, func(s *stage, caller string) {
		s.pause(2 * steadyAfter)
		story(s, map[string]*party{"phone": s.bob, "carrier": s.carrier}[caller])
	})
}

// moveUnseen has Alice register from another port, of which the nearest member's copy knows nothing.
func (s *stage) moveUnseen(caller *party) {
	w := s.world
	s.hangUp(s.call(caller, alice, s.alice))
	w.store.nearbyLags = true
	moved := s.alice.NewRegistration(0, time.Hour)
	w.street.parties[s.alice.address] = s.carol
	s.alice.address = netip.AddrPortFrom(s.alice.address.Addr(), s.alice.address.Port()+1)
	w.street.parties[s.alice.address] = s.alice
	moved.Register(trace.Rebind)
	if !s.await(time.Second, func() bool { return !moved.Until.IsZero() }) {
		s.broken("the REGISTER has no answer")
	}
}

func TestBetweenSitesAPhoneRingsWithoutAReadOfTheLeader(t *testing.T) {
	fromEachCaller(t, func(s *stage, from *party) {
		s.world.store.readsStalled = s.world.now + 5*time.Second
		caller := s.dial(from, alice)
		if !s.await(8*siteRTT, func() bool { return len(s.alice.offered) > 0 }) {
			s.broken("the phone does not ring yet")
		}
		callee := s.mustRing(caller, s.alice)
		callee.Answer()
		s.connected(caller)
		s.hangUp(caller, callee)
	})
}

func TestAPhoneRingsWhereItHasJustRegisteredThoughTheNearestMemberIsBehind(t *testing.T) {
	fromEachCaller(t, func(s *stage, from *party) {
		s.moveUnseen(from)
		caller := s.dial(from, alice)
		if !s.await(16*siteRTT, func() bool { return len(s.alice.offered) > 0 }) {
			s.broken("the phone does not ring yet")
		}
		callee := s.mustRing(caller, s.alice)
		callee.Answer()
		s.connected(caller)
		s.hangUp(caller, callee)
	})
}

func TestACallThatBeginsAgainKeepsItsCancel(t *testing.T) {
	fromEachCaller(t, func(s *stage, from *party) {
		s.moveUnseen(from)
		s.world.store.savesStalled = s.world.now + time.Second
		caller := s.dial(from, alice)
		s.pause(600 * time.Millisecond)
		for _, d := range slices.Backward(s.world.street.datagrams) { // The lab's callers would wait for a response first.
			if d.from == from && bytes.HasPrefix(d.data, []byte("INVITE")) {
				from.Send(bytes.ReplaceAll(d.data, []byte("INVITE"), []byte("CANCEL")), caller.Server())
				break
			}
		}
		if !s.await(2*time.Second, caller.Over) || len(s.alice.offered) > 0 {
			s.broken("the caller is over: %t, and the phone has %d calls", caller.Over(), len(s.alice.offered))
		}
	})
}

func TestACallIsPlacedThoughTheNearestMemberIsBehind(t *testing.T) {
	fromEachCaller(t, func(s *stage, from *party) {
		s.moveUnseen(from)
		placeByOrder(s)
	})
}
