package sim

import (
	"fmt"
	"testing"
	"time"

	"stayline/internal/server/health"
)

func (s *stage) block(links *map[*node]time.Duration, to ...*node) {
	if *links == nil {
		*links = map[*node]time.Duration{}
	}
	for _, n := range to {
		(*links)[n] = s.world.now
	}
}

func (s *stage) cutApart(a, b *node) {
	s.block(&a.noAudioTo, b)
	s.block(&b.noAudioTo, a)
	s.block(&a.noSignallingTo, b)
	s.block(&b.noSignallingTo, a)
}

// replaced fails unless just that many servers have been, and each of them is without work.
func (s *stage) replaced(want int) (aside []*node) {
	w := s.world
	for _, server := range w.store.view.SortedServers() {
		if server.Standing.SetAside() {
			aside = append(aside, w.incarnations[server.Incarnation].node)
		}
	}
	for _, address := range w.store.view.Addresses {
		if w.store.view.Servers[address.Holder].Standing.SetAside() {
			s.broken("%v has gone back to a server that limps", address.IP)
		}
	}
	if made := len(w.incarnations) - w.plan.Servers; made != want || len(aside) != want {
		s.broken("%d servers were replaced and %d are set aside, not %d", made, len(aside), want)
	}
	return aside
}

func (s *stage) recovers() {
	for _, n := range s.world.nodes {
		n.noAudioTo, n.noSignallingTo, n.starvedAt = nil, nil, 0
	}
	s.pause(20 * time.Second)
	for _, address := range s.world.store.view.Addresses {
		if s.world.store.view.Servers[address.Holder].Name != address.Home {
			s.broken("%v has not gone home", address.IP)
		}
	}
}

// across returns a call whose ends are on two servers.
func across(t *testing.T, story func(s *stage, a, b *end)) {
	t.Helper()
	for _, fixed := range []bool{false, true} {
		t.Run(fmt.Sprint("fixed=", fixed), func(t *testing.T) {
			tellIn(t, Plan{Fixed: fixed}, func(s *stage) {
				a, b := s.call(s.alice, bob, s.bob)
				if s.nodeOf(a) != s.nodeOf(b) {
					s.pause(2 * steadyAfter)
					story(s, a, b)
					s.recovers()
				} else {
					s.broken("the call is on one server")
				}
				s.hangUp(b, a)
			})
		})
	}
}

func TestOneOfTwoServersThatAreCutApartIsReplaced(t *testing.T) {
	across(t, func(s *stage, a, b *end) {
		x, y := s.nodeOf(a), s.nodeOf(b)
		s.cutApart(x, y)
		s.talkFor(30*time.Second, 5*time.Second, a, b)
		if aside := s.replaced(1)[0]; aside != x && aside != y || !aside.troubles[health.SetAside] || !x.troubles[health.AudioLink] || !y.troubles[health.SignallingLink] {
			s.broken("%s is set aside; the two have the troubles %v and %v", aside.name, x.troubles, y.troubles)
		}
	})
}

func TestTheServerWithTheFaultIsReplaced(t *testing.T) {
	for name, fault := range map[string]func(s *stage, victim, other *node){
		"audio port":      func(s *stage, victim, other *node) { s.block(&other.noAudioTo, victim) },
		"signalling port": func(s *stage, victim, other *node) { s.block(&other.noSignallingTo, victim) },
		"dialling":        func(s *stage, victim, other *node) { s.block(&victim.noSignallingTo, other) },
		"starvation":      func(s *stage, victim, _ *node) { victim.starvedAt = s.world.now },
	} {
		t.Run(name, func(t *testing.T) {
			across(t, func(s *stage, a, b *end) {
				victim := s.nodeOf(a)
				for _, other := range s.world.nodes {
					if other != victim {
						fault(s, victim, other)
					}
				}
				s.talkFor(30*time.Second, 5*time.Second, a, b)
				if aside := s.replaced(1)[0]; aside != victim {
					s.broken("%s was replaced for the fault of %s", aside.name, victim.name)
				}
			})
		})
	}
}

func TestASecondCutAmongThreeServersIsMended(t *testing.T) {
	across(t, func(s *stage, a, b *end) {
		nodes := s.world.nodes[:3]
		s.cutApart(s.nodeOf(a), s.nodeOf(b))
		s.talkFor(10*time.Second, 5*time.Second, a, b)
		aside := s.replaced(1)[0]
		for i, n := range nodes {
			if n == aside {
				s.cutApart(n, nodes[(i+1)%3])
				s.cutApart(n, nodes[(i+2)%3])
				s.cutApart(nodes[(i+1)%3], nodes[(i+2)%3])
			}
		}
		s.talkFor(30*time.Second, 5*time.Second, a, b)
		s.replaced(2)
	})
}

func TestTheServerThatTwoFaultsHaveInCommonIsReplaced(t *testing.T) {
	for spared := range 3 {
		t.Run(fmt.Sprint("spared=", spared), func(t *testing.T) {
			tellIn(t, Plan{}, func(s *stage) {
				nodes := s.world.nodes
				healthy, victim, other := nodes[spared], nodes[(spared+1)%3], nodes[(spared+2)%3]
				s.pause(2 * steadyAfter)
				s.cutApart(victim, other)
				s.pause(10 * time.Second)
				if s.replaced(1)[0] == victim {
					victim, other = other, victim
				}
				s.block(&healthy.noAudioTo, victim)
				before := healthy.current
				s.pause(10 * time.Second)
				if healthy.current != before || !victim.standing.SetAside() {
					s.broken("%s has bad links to %s and %s, and was not the one replaced", victim.name, other.name, healthy.name)
				}
				s.recovers()
			})
		})
	}
}

func TestStarvationOfAllReplacesNobody(t *testing.T) {
	across(t, func(s *stage, a, b *end) {
		for _, n := range s.world.nodes {
			n.starvedAt = s.world.now
		}
		s.talkFor(20*time.Second, time.Second, a, b)
		s.replaced(0)
	})
}
