package sim

import (
	"slices"
	"testing"
	"time"
)

func TestSiteSeeds(t *testing.T) { playSeeds(t, DrawSites, (*seedCount+19)/20) }

// acrossSites tells a story of a call with an end in each of two sites, and gives it each site's two servers.
func acrossSites(t *testing.T, story func(s *stage, a, b *end, east, west []*node)) {
	t.Helper()
	tellIn(t, Plan{Sites: 2, SiteRTT: 70 * time.Millisecond}, func(s *stage) {
		a, b := s.call(s.alice, bob, s.bob)
		if s.nodeOf(a).place == s.nodeOf(b).place {
			s.broken("the call is in one site")
		}
		s.pause(2 * steadyAfter)
		story(s, a, b, s.nodeOf(a).site()[:2], s.nodeOf(b).site()[:2])
		s.hangUp(b, a)
	})
}

func (s *stage) eachAddressMovedAtMostOnce() {
	for _, address := range s.world.store.view.Addresses {
		if moves := int(address.Epoch) - 1; moves > 1 {
			s.broken("%v has moved %d times", address.IP, moves)
		}
	}
}

func (s *stage) cutSites(east, west []*node) {
	for _, x := range east {
		for _, y := range west {
			s.cutApart(x, y)
		}
	}
}

func TestAPartedSiteTakesOverWhenTheOtherLosesItsUplink(t *testing.T) {
	acrossSites(t, func(s *stage, a, b *end, east, west []*node) {
		s.cutSites(east, west)
		s.talkFor(8*time.Second, 5*time.Second, a, b)
		if s.nodeOf(a) == s.nodeOf(b) {
			s.broken("only one server has an end")
		}
		working := s.nodeOf(a).site()
		s.world.faults.unheard, s.world.faults.unhearing = working, working
		s.talkFor(10*time.Second, 5*time.Second, a, b)
		s.world.faults.unheard, s.world.faults.unhearing = nil, nil
	})
}

func TestALinkBetweenSitesThatFlapsCostsOneDecision(t *testing.T) {
	acrossSites(t, func(s *stage, a, b *end, east, west []*node) {
		for range 3 {
			s.cutSites(east, west)
			s.talkFor(8*time.Second, time.Second, a, b)
			s.replaced(2)
			for _, n := range slices.Concat(east, west) {
				n.noAudioTo, n.noSignallingTo = nil, nil
			}
			s.talkFor(15*time.Second, time.Second, a, b)
		}
		s.eachAddressMovedAtMostOnce()
		s.pause(40 * time.Second)
		s.recovers()
	})
}

func TestASiteWithoutItsUplinkGivesItsAddressesToTheOther(t *testing.T) {
	acrossSites(t, func(s *stage, a, b *end, east, _ []*node) {
		s.world.faults.unheard, s.world.faults.unhearing = east, east
		s.talkFor(10*time.Second, 5*time.Second, a, b)
		s.eachAddressMovedAtMostOnce()
		s.world.faults.unheard, s.world.faults.unhearing = nil, nil
	})
}

func TestALostSitesAddressesMoveOnceAndReturn(t *testing.T) {
	acrossSites(t, func(s *stage, a, b *end, east, _ []*node) {
		for _, n := range east {
			s.world.faults.strike(Fault{Kind: Crash, For: 4 * time.Second}, n)
		}
		s.talkFor(3*time.Second, time.Second, a, b)
		s.eachAddressMovedAtMostOnce()
		s.recovers()
	})
}

func TestTheEndsLeaveAddressesThatCannotLeaveTheirSite(t *testing.T) {
	plan := Plan{Sites: 2, SiteRTT: 70 * time.Millisecond, Routed: true}
	type loss struct {
		kind FaultKind
		end  int
	}
	tellEach(t, plan, []loss{{Crash, 0}, {Crash, 1}, {Drain, 0}, {Drain, 1}}, func(s *stage, l loss) {
		a, b := s.call(s.alice, bob, s.bob)
		s.pause(2 * steadyAfter)
		for _, n := range s.nodeOf([]*end{a, b}[l.end]).site()[:2] {
			s.world.faults.strike(Fault{Kind: l.kind, For: 10 * time.Second}, n)
		}
		s.talkFor(9*time.Second, map[FaultKind]time.Duration{Crash: 2 * time.Second, Drain: 200 * time.Millisecond}[l.kind], a, b)
		s.recovers()
		s.hangUp(b, a)
	})
}

func TestACutBetweenTwoServersCostsHalfASecond(t *testing.T) {
	acrossSites(t, func(s *stage, a, b *end, _, _ []*node) {
		s.cutApart(s.nodeOf(a), s.nodeOf(b))
		s.talkFor(10*time.Second, 500*time.Millisecond, a, b)
		s.replaced(1)
		s.recovers()
	})
}

// Whichever site has the addresses loses its uplink just after the other has got its own back.
func TestASiteThatWasCutOffTakesOverWhenTheOtherIs(t *testing.T) {
	acrossSites(t, func(s *stage, a, b *end, _, _ []*node) {
		for range 4 {
			working := s.nodeOf(a).site()
			s.world.faults.unheard, s.world.faults.unhearing = working, working
			s.talkFor(7*time.Second, 5*time.Second, a, b)
			s.world.faults.unheard, s.world.faults.unhearing = nil, nil
			s.pause(500 * time.Millisecond)
		}
	})
}

// The other site's short cut sends the addresses back to one whose uplink is still dead.
func TestATryOfADeadUplinkIsShort(t *testing.T) {
	acrossSites(t, func(s *stage, a, b *end, east, west []*node) {
		f := &s.world.faults
		f.unheard, f.unhearing = east, east
		s.talkFor(7*time.Second, 5*time.Second, a, b)
		s.talkFor(40*time.Second, 2*time.Second, a, b)
		f.unheard, f.unhearing = slices.Concat(east, west), slices.Concat(east, west)
		s.pause(4 * time.Second)
		f.unheard, f.unhearing = east, east
		s.talkFor(10*time.Second, 5*time.Second, a, b)
		f.unheard, f.unhearing = nil, nil
	})
}

// Nothing can be handed across the cut, so the servers keep their work until they stop.
func TestASiteThatIsDrainedInACutIsTakenOverWhenItStops(t *testing.T) {
	acrossSites(t, func(s *stage, a, b *end, east, west []*node) {
		s.cutSites(east, west)
		s.talkFor(8*time.Second, time.Second, a, b)
		working, epoch := s.nodeOf(a).site()[:2], s.owned().Epoch
		for range 2 {
			for _, n := range working {
				n.current.server.Drain()
			}
			s.talkFor(5*time.Second, 0, a, b)
		}
		if s.replaced(2); s.owned().Epoch > epoch+1 {
			s.broken("the call has gone from epoch %d to %d", epoch, s.owned().Epoch)
		}
		for _, n := range working {
			s.world.faults.strike(Fault{Kind: Drain, For: 6 * time.Second}, n)
		}
		s.talkFor(5*time.Second, time.Second, a, b)
		s.recovers()
	})
}

func TestADrainGivesItsHeirsOneAddressOfManyConnectionsAtATime(t *testing.T) {
	tellIn(t, Plan{Sites: 2, SiteRTT: siteRTT, Moving: true, Connections: 4000}, func(s *stage) {
		a, b := s.call(s.alice, bob, s.bob)
		s.pause(2 * steadyAfter)
		leaver := s.nodeOf(a)
		leaver.current.server.Drain()
		s.talkFor(5*time.Second, 200*time.Millisecond, a, b)
		first, second := s.world.moves[leaver.own[0].IP], s.world.moves[leaver.own[1].IP]
		if rest := (first[0] - second[0]).Abs(); rest < 4*time.Second/3 || !leaver.current.server.Drain() { // It has three heirs.
			s.broken("its addresses left %v apart, or it is not empty", rest)
		}
		s.hangUp(b, a)
	})
}

// Neither site can take the other's addresses, but both reach the servers of a third.
func TestAudioGoesRoundACutBetweenSitesWithSubnetsOfTheirOwn(t *testing.T) {
	tellIn(t, Plan{Sites: 3, SiteRTT: 70 * time.Millisecond, Routed: true}, func(s *stage) {
		a, b := s.call(s.alice, bob, s.bob)
		s.pause(2 * steadyAfter)
		s.cutSites(s.nodeOf(a).site(), s.nodeOf(b).site())
		s.talkFor(15*time.Second, time.Second, a, b)
		s.recovers()
		s.hangUp(b, a)
	})
}

// Its audio needs the answer in the ACK, which would wait for the offer's save, the claim and the heir's save.
func TestADrainLetsALateOfferTakeItsAnswerFirst(t *testing.T) {
	tellEach(t, Plan{Sites: 2, SiteRTT: siteRTT}, []time.Duration{0, siteRTT / 2, siteRTT}, func(s *stage, ahead time.Duration) {
		s.pause(2 * steadyAfter)
		s.alice.Quirks.LateOffer = true
		caller := s.dial(s.alice, bob)
		callee := s.mustRing(caller, s.bob)
		s.pause(time.Second)
		s.world.faults.strike(Fault{Kind: Drain, For: 5 * time.Second}, s.owner().node)
		s.pause(ahead)
		callee.Answer()
		s.connected(caller)
		answered := s.world.now
		s.await(5*time.Second, func() bool { return s.hears(caller, callee) && s.hears(callee, caller) })
		if took := s.world.now - answered; took > 4*siteRTT {
			s.broken("the audio began after %v", took)
		}
		s.pause(3 * time.Second)
		s.hangUp(caller, callee)
	})
}
