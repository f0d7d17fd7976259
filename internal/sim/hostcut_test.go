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

func TestACarrierThatReportsNoneOfOurAudioGetsItFromAnotherServer(t *testing.T) {
	tellEach(t, Plan{}, []bool{false, true}, func(s *stage, pinned bool) {
		s.moveAlice(pinned)
		alice, carrier := s.call(s.alice, outside, s.carrier)
		s.pause(3 * time.Second)
		s.world.faults.hostCut = hostCut{s.nodeOf(carrier), s.carrier.address.Addr(), audioOut}
		s.talkFor(20*time.Second, 11*time.Second, alice, carrier)
		s.hangUp(carrier, alice)
		s.nobodyWasReplaced()
	})
}

func TestACallThatBeginsInACutOfAudioGetsItAtAnotherServer(t *testing.T) {
	tell(t, func(s *stage) {
		s.moveAlice(false)
		s.world.faults.hostCut = hostCut{s.world.routes[s.alice.server.Addr()].node, s.carrier.address.Addr(), audioIn | audioOut}
		alice := s.dial(s.alice, outside)
		carrier := s.mustRing(alice, s.carrier)
		carrier.Answer()
		s.connected(alice)
		s.talkFor(6*time.Second, 3*time.Second, alice, carrier)
		s.hangUp(alice, carrier)
	})
}

func TestACarrierThatIsGoneForAllServersMovesNothing(t *testing.T) {
	tellEach(t, Plan{}, []time.Duration{time.Second, 2 * time.Second, 3 * time.Second, 10 * time.Second}, func(s *stage, gone time.Duration) {
		s.moveAlice(true)
		alice, carrier := s.call(s.alice, outside, s.carrier)
		anchor, server := carrier.anchor, s.nodeOf(carrier)
		s.pause(3 * time.Second)
		s.world.faults.unplugged = s.carrier
		s.pause(gone)
		s.world.faults.unplugged = nil
		if s.talkFor(8*time.Second, 0, alice, carrier); carrier.anchor != anchor || s.nodeOf(carrier) != server {
			s.broken("its audio has moved to %v at %v", carrier.anchor, s.nodeOf(carrier).name)
		}
		s.hangUp(alice, carrier)
	})
}

// The server at which it is tried does not hear it, and nothing shows that while it is muted.
func TestAMutedCarrierReturnsToWhereItWasHeardAndStaysThere(t *testing.T) {
	tell(t, func(s *stage) {
		s.moveAlice(false)
		alice, carrier := s.call(s.alice, outside, s.carrier)
		first := carrier.anchor
		s.world.faults.hostCut = hostCut{s.world.routes[s.carrier.server.Addr()].node, s.carrier.address.Addr(), audioIn}
		s.pause(3 * time.Second)
		carrier.muted, carrier.mutedAt = true, s.world.now
		s.pause(6 * time.Second)
		if s.talkFor(time.Minute, 0, alice, carrier); carrier.anchor != first {
			s.broken("it is at %v, and was at %v", carrier.anchor, first)
		}
		carrier.muted = false
		s.hangUp(alice, carrier)
	})
}

// Some ends latch to the first audio that follows a description, and that still comes from their old anchor.
func TestAMutedCarrierIsHeardAtEitherAnchorOfItsTrial(t *testing.T) {
	tellEach(t, Plan{}, []time.Duration{3 * time.Second, 20 * time.Second}, func(s *stage, mute time.Duration) {
		alice, carrier := s.call(s.alice, outside, s.carrier)
		s.pause(3 * time.Second)
		carrier.muted, carrier.mutedAt = true, s.world.now
		anchors := []netip.AddrPort{carrier.anchor}
		for until := s.world.now + mute; s.world.now < until; s.wait() {
			anchors = slices.Compact(append(anchors, carrier.anchor))
		}
		for _, anchor := range anchors {
			if len(anchors) < 2 || s.world.destination(carrier.Stream.Local(), anchor) != alice.Stream.Local() {
				s.broken("of %v, %v passes no audio", anchors, anchor)
			}
		}
		carrier.muted = false
		s.talkFor(5*time.Second, 0, alice, carrier)
		s.hangUp(alice, carrier)
	})
}

func TestAMutedCarrierThatIgnoresItsTrialStaysInTheCall(t *testing.T) {
	tell(t, func(s *stage) {
		alice, carrier := s.call(s.alice, outside, s.carrier)
		s.pause(3 * time.Second)
		carrier.muted, carrier.mutedAt, s.world.street.dropped = true, s.world.now, "INVITE"
		s.talkFor(time.Minute, 0, alice, carrier)
		carrier.muted, s.world.street.dropped = false, ""
		s.hangUp(alice, carrier)
	})
}

// A stalled link looks like a cut, and its backlog would come to an anchor that no longer records.
func TestACarrierThatFallsSilentInAMessageKeepsItsAnchor(t *testing.T) {
	tellIn(t, Plan{Office: true}, func(s *stage) {
		v := s.visit(s.carrier, box)
		v.reply(replies{"leave_message": "#"}, v.tapped)
		s.pause(3 * time.Second)
		first := v.anchor
		v.muted, v.mutedAt = true, s.world.now
		for until := s.world.now + 6*time.Second; s.world.now < until; s.wait() {
			if v.anchor != first {
				s.broken("it was moved from %v to %v", first, v.anchor)
			}
		}
		v.muted = false
		v.endRecording(v.hears("message_saved"))
		v.isDismissed()
	})
}
