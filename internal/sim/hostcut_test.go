package sim

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"stayline/internal/lab/trace"
)

// moveAlice has her use the server of the carrier's trunk, or another. Her calls have the carrier's anchor there too.
func (s *stage) moveAlice(toTrunk bool) {
	w := s.world
	pin := w.routes[s.carrier.server.Addr()].node
	home := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n == pin == toTrunk && len(n.own) > 0 })]
	s.alice.server = netip.AddrPortFrom(home.own[0].IP, sipPort)
	s.alice.registration.Register(trace.Retry)
	s.pause(time.Second)
}

func TestAServerThatIsCutFromOneCarrierGivesUpItsAudio(t *testing.T) {
	cuts := map[string]traffic{"all": sipIn | sipOut | audioIn | audioOut, "in": sipIn | audioIn, "out": sipOut | audioOut, "audio": audioIn | audioOut}
	for name, lost := range cuts {
		for _, fixed := range []bool{false, true} {
			for _, pinned := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/fixed=%t/pinned=%t", name, fixed, pinned), func(t *testing.T) {
					tellIn(t, Plan{Fixed: fixed}, func(s *stage) {
						s.moveAlice(pinned)
						alice, carrier := s.call(s.alice, outside, s.carrier)
						s.pause(3 * time.Second)
						s.world.faults.hostCut = hostCut{s.nodeOf(carrier), s.carrier.address.Addr(), lost}
						s.talkFor(8*time.Second, 4500*time.Millisecond, alice, carrier)
						s.hangUp(carrier, alice)
						alice, carrier = s.call(s.alice, outside, s.carrier)
						s.talkFor(3*time.Second, 500*time.Millisecond, alice, carrier)
						s.hangUp(alice, carrier)
						s.nobodyWasReplaced()
						s.world.faults.hostCut = hostCut{}
					})
				})
			}
		}
	}
}
