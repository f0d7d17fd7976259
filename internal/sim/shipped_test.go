package sim

import (
	"testing"
	"time"
)

// Faults that other servers have shipped, and that need a whole cluster. Package call has the others.

func (s *stage) ownerNode() *node { return s.world.incarnations[s.owned().Owner].node }

// trunkNode returns the node that registers the story's trunk.
func (s *stage) trunkNode() *node { return s.world.routes[s.carrier.server.Addr()].node }

func TestServerThatRestartsAtOnceStillHasItsCallsTakenOver(t *testing.T) {
	tell(t, func(s *stage) {
		caller, callee := s.call(s.alice, outside, s.carrier)
		s.world.faults.strike(Fault{Kind: Crash, For: time.Millisecond}, s.ownerNode())
		s.talk(caller, callee)
		s.hangUp(callee, caller)
		if takeovers := s.record().Takeovers; takeovers != 1 {
			s.broken("the record shows %d takeovers", takeovers)
		}
	})
}

func TestEndedCallStaysEndedWhenItsOldOwnerReturns(t *testing.T) {
	for _, kind := range []FaultKind{Crash, Freeze} {
		t.Run(string(kind), func(t *testing.T) {
			tell(t, func(s *stage) {
				w := s.world
				caller, callee := s.call(s.alice, outside, s.carrier)
				w.faults.strike(Fault{Kind: kind, For: 5 * time.Second}, s.ownerNode())
				s.talk(caller, callee)
				s.hangUp(callee, caller)
				s.pause(time.Second)
				steps := w.outcome.Steps
				if s.pause(time.Minute); kind == Crash && w.outcome.Steps != steps {
					s.broken("the servers took %d more steps for calls", w.outcome.Steps-steps)
				}
				for _, n := range w.nodes[:w.plan.Servers] {
					if n.current.server.Calls() != 0 || len(w.judge.records) != 1 {
						s.broken("%v runs a call, or there are %d records", n.current, len(w.judge.records))
					}
				}
			})
		})
	}
}

func TestStoppingServersLeaveTheTrunkRegistered(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		for _, n := range w.nodes[:w.plan.Servers] {
			w.faults.strike(Fault{Kind: Drain, For: time.Second}, n)
			s.await(patience, func() bool { return w.faults.pending == 0 })
			s.pause(5 * time.Second)
		}
		if s.carrier.unregistered {
			s.broken("the trunk was unregistered")
		}
		s.hangUp(s.call(s.carrier, alice, s.alice))
	})
}

func TestInviteLeavesFromTheRegisteredAddress(t *testing.T) {
	for name, plan := range map[string]Plan{"floating": {}, "fixed": {Fixed: true}} {
		t.Run(name, func(t *testing.T) {
			tellIn(t, plan, func(s *stage) {
				phone := s.alice
				if s.world.routes[phone.server.Addr()].node == s.trunkNode() {
					phone = s.bob
				}
				for range 2 {
					caller, callee := s.call(phone, outside, s.carrier)
					if from := callee.Server(); from != s.carrier.server {
						s.broken("the INVITE came from %v, and the REGISTER from %v", from, s.carrier.server)
					}
					s.hangUp(caller, callee)
					if len(s.world.faults.times) == 0 {
						s.world.faults.strike(Fault{Kind: Crash}, s.trunkNode())
						s.pause(2 * time.Second)
					}
				}
			})
		})
	}
}
