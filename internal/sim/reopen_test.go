package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"stayline/internal/cluster"
	"stayline/internal/cluster/lease"
	"stayline/internal/cluster/peer"
	"stayline/internal/server/plan"
	"stayline/internal/sip/txn"
)

func (s *stage) owner() *incarnation { return s.world.incarnations[s.owned().Owner] }

// suspect has servers list the incarnation's calls, as they do when it is silent for half a lease.
func (s *stage) suspect(in *incarnation, by ...*node) {
	for _, n := range by {
		n.current.server.Suspected(in.self.Incarnation)
	}
	s.pause(20 * time.Millisecond)
}

// throughout breaks the story unless the condition holds at each millisecond of the next second.
func (s *stage) throughout(what string, holds func() bool) {
	for at := time.Duration(0); at < time.Second; at += time.Millisecond {
		s.world.after(at, func() {
			if !holds() {
				s.world.fail("it is no longer so that %s", what)
			}
		})
	}
	s.pause(time.Second)
}

// The heir of one anchor is slow to hear of the claim, which the other anchor's holder makes.
func TestAudioIsBackBeforeTheClaimAndDoesNotNoticeIt(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, callee := s.call(s.alice, bob, s.bob)
		lost := s.owner()
		flows := func() bool { return s.hears(caller, callee) && s.hears(callee, caller) }
		w.faults.strike(Fault{Kind: Crash}, lost.node)
		if !s.await(lease.Cautious+40*time.Millisecond, flows) || s.owner() != lost {
			s.broken("the audio was not back before the claim")
		}
		heir := w.routes[caller.anchor.Addr()]
		heir.loop.freeze(300 * time.Millisecond)
		s.throughout("the ends hear each other", flows)
		if s.owner() == lost || s.owner() == heir {
			s.broken("%v owns the call", s.owner())
		}
		accounts := w.store.core.List(cluster.TakeoverPrefix)
		for _, entry := range accounts {
			account := decode[cluster.Takeover](entry.Value)
			// No list is final before both logs have the fence.
			if fenced := txn.Latest(account.QuietAt, w.incarnations[account.Survivor].fenceAnsweredAt); account.ListedAt.Sub(fenced).Abs() > time.Microsecond { // The store rounds.
				s.broken("%s waited %v for its list", account.SurvivorName, account.ListedAt.Sub(fenced))
			}
		}
		if len(accounts) == 0 {
			s.broken("nobody gave an account")
		}
		s.hangUp(caller, callee)
	})
}

// One survivor, or none, lists again after the hold, and is the first to fence.
func TestListFromBeforeAHoldBridgesNothing(t *testing.T) {
	for again := range 4 {
		t.Run(fmt.Sprint(again), func(t *testing.T) {
			tell(t, func(s *stage) {
				w := s.world
				caller, callee := s.call(s.alice, bob, s.bob)
				lost := s.owner()
				s.suspect(lost, w.nodes[:4]...)
				s.hold(caller, callee, true)
				s.suspect(lost, w.nodes[again])
				for _, n := range w.nodes[:4] {
					if n != w.nodes[again] {
						n.current.loop.freeze(20 * time.Millisecond)
					}
				}
				lost.leave()
				s.throughout("the callee does not hear the caller", func() bool { return !w.destination(caller.Stream.Local(), caller.anchor).IsValid() })
				if s.owner() == lost {
					s.broken("the call was not taken over")
				}
				s.hangUp(caller, callee)
			})
		})
	}
}

// An offered call is claimed and ends with no further write by the server that offered it.
func TestListOfAnOfferedCallReopensNothing(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		s.call(s.carol, outside, s.carrier)
		lost := s.owner()
		var holdUpOffer func() // The questions that precede it must pass.
		holdUpOffer = func() {
			if s.owned().Offered {
				lost.node.lagUntil = w.now + 2*time.Second
			} else {
				w.after(20*time.Microsecond, holdUpOffer)
			}
		}
		holdUpOffer()
		lost.server.Drain()
		if !s.await(time.Second, func() bool { return s.owned().Offered }) {
			s.broken("the call was not offered")
		}
		s.pause(5 * time.Millisecond)
		lost.loop.freeze(time.Minute)
		s.suspect(lost, w.nodes[:4]...)
		// As in a transfer, it goes to another server than its heir, which so hears nothing of it.
		heir := plan.New(w.store.view).Adopter(s.owned())
		taker := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.current != lost && n.current.self.Incarnation != heir })].current
		taker.server.FromPeer(lost.self.Incarnation, peer.Message{Offer: &peer.Offer{Call: s.owned()}})
		if !s.await(time.Second, func() bool { return s.owner() == taker }) {
			s.broken("the offer was not taken")
		}
		taker.server.HangUp(s.owned().ID)
		s.pause(50 * time.Millisecond) // Its end is saved.
		lost.leave()
		s.throughout("no anchor is reopened", func() bool {
			for _, in := range w.incarnations {
				for _, a := range in.relay.anchors {
					if a.Unclaimed {
						return false
					}
				}
			}
			return true
		})
	})
}

// The fence is the only write that the audio waits for.
func TestAnHeirHoldsItsAddressOnceTheHolderIsQuiet(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, callee := s.call(s.alice, bob, s.bob)
		ip := caller.anchor.Addr()
		lost := w.routes[ip]
		w.faults.strike(Fault{Kind: Crash}, lost.node)
		var watch func()
		watch = func() {
			inherited := func(in *incarnation) bool { return in != lost && in.held[ip] }
			switch {
			case w.routes[ip] != lost && lost.open():
				w.fail("the address was drawn while its holder had a lease")
			case !slices.ContainsFunc(slices.Collect(maps.Values(w.incarnations)), inherited):
				w.after(time.Microsecond, watch)
			case !w.judge.quiet[lost.self.Incarnation]:
				w.fail("the address was taken before its holder was quiet")
			case w.store.view.Addresses[ip].Holder != lost.self.Incarnation:
				w.fail("the heir waited until the store showed it as the holder")
			}
		}
		watch()
		s.pause(time.Second)
		s.hangUp(caller, callee)
	})
}
