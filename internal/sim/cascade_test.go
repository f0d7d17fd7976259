package sim

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"stayline/internal/cluster/lease"
	"stayline/internal/lab/trace"
)

// secondFlow is a party's flow to another server.
type secondFlow struct {
	*party
	to netip.AddrPort
}

func (f secondFlow) Server() netip.AddrPort { return f.to }

// The callee moves to its second flow, whose server dies before the call is saved on the new anchor.
func TestEndLeavesAFixedAddressThatIsLostBeforeTheCallIsSavedOnIt(t *testing.T) {
	tellIn(t, Plan{Fixed: true}, func(s *stage) {
		w := s.world
		second := w.nodes[3]
		s.bob.Flows = append(s.bob.Flows, secondFlow{s.bob, netip.AddrPortFrom(second.own[0].IP, sipPort)})
		s.bob.registration.Register(trace.Retry)
		s.pause(time.Second)
		s.bob.NewRegistration(1, time.Hour).Register(trace.Retry)
		s.pause(time.Second)
		// Both flows ring, in either order, and the one to the second server is answered.
		caller := s.dial(s.alice, bob)
		callee := s.mustRing(caller, s.bob)
		if w.routes[callee.Server().Addr()].node != second {
			callee = s.mustRing(caller, s.bob)
		}
		callee.Answer()
		s.connected(caller)
		s.talk(caller, callee)
		s.pause(2 * time.Second)

		for _, unsaved := range []bool{false, true} {
			ip := callee.anchor.Addr()
			if w.routes[ip] == s.owner() || unsaved == slices.Contains(s.owned().Summary.Addresses(), ip) {
				s.broken("the callee is on %v, and the call is saved as %+v", ip, s.owned())
			}
			w.faults.strike(Fault{Kind: Crash}, w.routes[ip].node)
			if !s.await(lease.Cautious+100*time.Millisecond, func() bool {
				return callee.anchor.Addr() != ip && s.hears(caller, callee) && s.hears(callee, caller)
			}) {
				s.broken("the callee has not left %v", ip)
			}
		}
		s.hangUp(caller, callee)
	})
}

func TestHolderIsToldWhileNoHeirWouldKnowOfAnAnchor(t *testing.T) {
	tellIn(t, Plan{Fixed: true}, func(s *stage) {
		w := s.world
		phone, carrier := s.call(s.alice, outside, s.carrier)
		s.pause(time.Second)
		lost := phone.anchor
		unsaved := func() bool { return w.routes[phone.anchor.Addr()].relay.anchors[phone.anchor].Unsaved }
		w.faults.strike(Fault{Kind: Crash}, w.routes[lost.Addr()].node)
		if !s.await(5*time.Second, func() bool { return phone.anchor != lost }) || !unsaved() {
			s.broken("the new anchor %v passes for a saved one", phone.anchor)
		}
		if s.pause(time.Second); unsaved() {
			s.broken("the anchor is still taken for unsaved")
		}
		s.talk(phone, carrier)
		s.hangUp(phone, carrier)
	})
}
