package sim

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/cluster/peer"
	"stayline/internal/lab/trace"
	"stayline/internal/media"
)

// choke holds back what one server sends to another, as TCP does after a loss. If the connection breaks, that is lost.
func (s *stage) choke(from, to *incarnation, d time.Duration, breaks bool) {
	l := &link{from: from, to: to, queue: [][]byte{codec.Encode(peer.Message{})}}
	from.links[to.self.Incarnation] = l
	s.world.after(d, func() {
		if breaks {
			l.queue = l.queue[:1]
		}
		l.transmit()
	})
}

// scattered returns a call whose owner holds neither anchor, and whose carrier has its signalling and its anchor on
// different servers.
func (s *stage) scattered() (carrier, phone *end) {
	w := s.world
	for _, n := range w.nodes[:w.plan.Servers] {
		if n != s.trunkNode() && n != w.routes[s.bob.server.Addr()].node {
			s.alice.server = netip.AddrPortFrom(n.own[0].IP, sipPort)
		}
	}
	s.alice.registration.Register(trace.Retry)
	s.pause(time.Second)
	carrier, phone = s.call(s.carrier, alice, s.alice)
	s.handTo(s.trunkNode())
	if s.ownerNode() == w.routes[carrier.anchor.Addr()].node || s.ownerNode() == w.routes[phone.anchor.Addr()].node {
		s.broken("the owner holds an anchor")
	}
	return carrier, phone
}

// dismiss has the operator hang up the call of the given ends.
func (s *stage) dismiss(ends ...*end) {
	s.owner().server.HangUp(s.owned().ID)
	for _, e := range ends {
		e.dismissedAt = s.world.now
	}
}

func (s *stage) handTo(n *node) {
	s.owner().server.FromPeer(n.current.self.Incarnation, peer.Message{ToOwner: &peer.ToOwner{Call: s.owned().ID, YieldTo: n.current.self.Incarnation}})
	s.pause(time.Second)
}

// Each story relies on checkPrivacy.
func TestEndIsToldOnlyOnceItsAudioIsCut(t *testing.T) {
	acts := map[string]func(s *stage, carrier, phone *end){
		"hold": func(s *stage, carrier, phone *end) {
			s.hold(carrier, phone, true)
			s.stayHeld(carrier, phone)
			s.hold(carrier, phone, false)
			s.talk(carrier, phone)
			s.hangUp(carrier, phone)
		},
		"operator's hang-up": func(s *stage, carrier, phone *end) {
			s.owner().server.HangUp(s.owned().ID)
			if !s.await(2*time.Second, func() bool { return carrier.Over() && phone.Over() }) {
				s.broken("the ends were not cleared")
			}
		},
	}
	for name, act := range acts {
		for link, breaks := range map[string]bool{"slow": false, "broken": true} {
			t.Run(name+"/"+link, func(t *testing.T) {
				tell(t, func(s *stage) {
					carrier, phone := s.scattered()
					s.choke(s.owner(), s.world.routes[carrier.anchor.Addr()], 800*time.Millisecond, breaks)
					act(s, carrier, phone)
				})
			})
		}
	}
}

// The owner saves the end of the call and is lost before its orders leave.
func TestHeirCutsTheAudioOfACallThatHasEnded(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		carrier, phone := s.scattered()
		w.plan.Faults = []Fault{{Kind: Crash, Step: w.outcome.Steps + 2}}
		s.owner().server.HangUp(s.owned().ID)
		if !s.await(time.Second, func() bool { return carrier.Over() && phone.Over() }) || w.outcome.Takeovers != 1 {
			s.broken("no heir cleared the ends")
		}
		s.pause(time.Second)
	})
}

func TestHoldWaitsForADeadHolderOnlyUntilItIsReplaced(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		carrier, phone := s.scattered()
		w.faults.strike(Fault{Kind: Crash}, w.routes[carrier.anchor.Addr()].node)
		began := w.now
		if s.hold(carrier, phone, true); w.now-began > 2*w.plan.Lease {
			s.broken("the hold took %v", w.now-began)
		}
		s.stayHeld(carrier, phone)
		s.hangUp(carrier, phone)
	})
}

func TestHoldWaitsForAHolderThatCannotBeReachedAndDoesNotCostTheCall(t *testing.T) {
	tell(t, func(s *stage) {
		carrier, phone := s.scattered()
		s.choke(s.owner(), s.world.routes[carrier.anchor.Addr()], 10*time.Second, false)
		status := 0
		carrier.Hold(true, func(final int) { status = final })
		if s.pause(9 * time.Second); status != 0 {
			s.broken("the hold got %d while the audio still passed", status)
		}
		if !s.await(2*time.Second, func() bool { return status == 200 }) {
			s.broken("the hold got %d", status)
		}
		carrier.holding = true
		s.pause(6 * time.Second)
		s.hangUp(carrier, phone)
	})
}

// The carrier's anchor is on the transferor's server, and the target's on another.
func TestHangUpDoesNotWaitForASlowHolderOnceTheOtherHasCutTheAudio(t *testing.T) {
	tell(t, func(s *stage) {
		carrier, transferor := s.scattered()
		transferor.Refer(bob, nil)
		target := s.mustRing(carrier, s.bob)
		target.Answer()
		s.talk(carrier, target)
		s.choke(s.owner(), s.world.routes[carrier.anchor.Addr()], 3*time.Second, false)
		s.owner().server.HangUp(s.owned().ID)
		if !s.await(100*time.Millisecond, carrier.Over) {
			s.broken("the carrier was not cleared")
		}
	})
}

// An owner may be lost before it has saved a new anchor, so that its heir knows nothing of that one.
func TestAnchorThatNoHeirKnowsIsRemovedAtItsNextReport(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, callee := s.call(s.alice, bob, s.bob)
		holder := w.routes[callee.anchor.Addr()].relay
		unsaved := holder.anchors[callee.anchor].Spec
		unsaved.Anchor, _ = holder.Allocate(callee.anchor.Addr(), unsaved.Call)
		if err := holder.Install(unsaved); err != nil {
			s.broken("%v", err)
		}
		w.faults.strike(Fault{Kind: Crash}, s.ownerNode())
		if s.pause(media.ReportEvery + time.Second); holder.anchors[unsaved.Anchor] != nil {
			s.broken("the anchor is still open")
		}
		s.talk(caller, callee)
		s.hangUp(caller, callee)
	})
}

// A drain has moved the phone to a new anchor, and the order to close its old one is held up.
func TestEndThatHasMovedIsToldOnlyOnceItsOldAnchorIsMuted(t *testing.T) {
	tellIn(t, Plan{Fixed: true}, func(s *stage) {
		w := s.world
		s.bob.server = s.alice.server
		s.bob.registration.Register(trace.Retry)
		s.pause(time.Second)
		caller, callee := s.call(s.alice, bob, s.bob)
		leaving, old := s.owner(), callee.anchor
		w.street.detain = func(data []byte, _ func()) bool {
			if bytes.HasPrefix(data, []byte("SIP/2.0 200")) && bytes.Contains(data, []byte(callee.SIPCallID)) && s.owner() != leaving {
				w.street.detain = nil
				s.choke(s.owner(), leaving, 500*time.Millisecond, false)
			}
			// The caller is slow to follow.
			return bytes.HasPrefix(data, []byte("INVITE")) && bytes.Contains(data, []byte(caller.SIPCallID))
		}
		leaving.server.Drain()
		s.await(time.Second, func() bool { return callee.anchor != old })
		s.pause(50 * time.Millisecond)
		s.hold(callee, caller, true)
		s.stayHeld(callee, caller)
		s.hangUp(callee, caller)
	})
}

func TestByeWaitsPastItsOwnTimeLimitWhileAudioStillPasses(t *testing.T) {
	tell(t, func(s *stage) {
		carrier, phone := s.scattered()
		for _, e := range []*end{carrier, phone} {
			s.choke(s.owner(), s.world.routes[e.anchor.Addr()], 45*time.Second, false)
		}
		s.dismiss(carrier, phone)
		if !s.await(50*time.Second, func() bool { return carrier.Over() && phone.Over() }) {
			s.broken("the ends were not cleared")
		}
	})
}

// The slow holder still bridges the carrier to the transferor, so the target's anchor cannot vouch for the silence.
func TestHangUpWaitsForASlowHolderThatHasMissedATransfer(t *testing.T) {
	tell(t, func(s *stage) {
		carrier, transferor := s.scattered()
		transferor.Refer(bob, nil)
		target := s.mustRing(carrier, s.bob)
		s.choke(s.owner(), s.world.routes[carrier.anchor.Addr()], time.Second, false)
		target.Answer()
		s.pause(100 * time.Millisecond)
		s.dismiss(carrier, target)
		if !s.await(2*time.Second, carrier.Over) {
			s.broken("the carrier was not cleared")
		}
		s.pause(time.Second)
	})
}
