package sim

import (
	"slices"
	"testing"
	"time"

	"stayline/internal/cluster/lease"
	"stayline/internal/lab/trace"
)

// standbysOf returns the nodes that keep a copy of an end's anchor.
func (s *stage) standbysOf(e *end) (nodes []*node) {
	view := s.world.store.view
	for _, inc := range view.StandbysFor(view.Addresses[e.anchor.Addr()]) {
		nodes = append(nodes, s.world.incarnations[inc].node)
	}
	if nodes == nil {
		s.broken("%v has no standby", e.anchor)
	}
	return nodes
}

const leaseAndPackets = lease.Cautious + 3*packetTime

func TestAudioWaitsForNoStore(t *testing.T) {
	tellEach(t, Plan{}, []FaultKind{Crash, Freeze, Partition}, func(s *stage, kind FaultKind) {
		a, b := s.call(s.alice, bob, s.bob)
		s.pause(2 * steadyAfter)
		s.world.faults.hangStore(8 * time.Second)
		s.world.faults.strike(Fault{Kind: kind, For: 2 * time.Second}, s.nodeOf(a))
		s.talkFor(12*time.Second, leaseAndPackets, a, b)
		s.hangUp(b, a)
		if silent := s.record().SilentMS; silent > 2*leaseAndPackets.Milliseconds() {
			s.broken("the record has %d ms of silence", silent)
		}
	})
}

func TestAudioWaitsForNoStoreWhenASiteIsLost(t *testing.T) {
	acrossSites(t, func(s *stage, a, b *end, east, _ []*node) {
		s.world.faults.hangStore(4 * time.Second)
		for _, n := range east {
			s.world.faults.strike(Fault{Kind: Crash, For: 9 * time.Second}, n)
		}
		s.talkFor(8*time.Second, 400*time.Millisecond, a, b)
		s.eachAddressMovedAtMostOnce()
	})
}

// The judge finds any audio that reaches a held end.
func TestAStandbyThatMissedAHoldGetsNoLoan(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		a, b := s.call(s.alice, outside, s.carrier)
		s.pause(2 * steadyAfter)
		holder := s.nodeOf(a)
		s.block(&holder.noSignallingTo, slices.Concat(s.standbysOf(a), s.standbysOf(b))...)
		began := w.now
		if s.hold(a, b, true); w.now-began > 600*time.Millisecond {
			s.broken("the hold took %v", w.now-began)
		}
		s.world.faults.hangStore(2 * time.Second)
		w.faults.strike(Fault{Kind: Crash}, holder)
		s.pause(3 * time.Second)
		s.hangUp(a, b)
	})
}

// The standbys hear neither from the holder nor from the store, and the grantors' views are old too. So none of them knows of the drain.
func TestAStandbyThatMissedAMoveGetsNoLoan(t *testing.T) {
	tellEach(t, Plan{}, []int{0, 1, 2, 3}, func(s *stage, server int) {
		w, holder := s.world, s.world.nodes[server]
		s.pause(3 * steadyAfter)
		behind := []*thread{w.nodes[4].main, w.nodes[5].main, w.nodes[6].main}
		for _, standby := range w.store.view.Standbys[holder.current.self.Incarnation].List {
			behind = append(behind, w.incarnations[standby.Server].renewer)
			s.block(&holder.noSignallingTo, w.incarnations[standby.Server].node)
		}
		s.stopMirrors(true, behind...)
		holder.current.server.Drain()
		s.pause(time.Second)
		w.faults.strike(Fault{Kind: Crash}, holder)
		s.pause(time.Second)
		s.stopMirrors(false, behind...)
		s.pause(time.Second)
		s.hangUp(s.call(s.alice, bob, s.bob))
	})
}

func (s *stage) stopMirrors(stopped bool, of ...*thread) {
	for _, m := range s.world.store.mirrors {
		if slices.Contains(of, m.thread) {
			m.busy = stopped
			m.refresh()
		}
	}
}

func TestAHoldWaitsForNoStandbyBeyondItsSave(t *testing.T) {
	took := map[bool]time.Duration{}
	for _, without := range []bool{false, true} {
		tellIn(t, Plan{Sites: 2, SiteRTT: 70 * time.Millisecond, NoStandbys: without}, func(s *stage) {
			a, b := s.call(s.alice, outside, s.carrier)
			s.pause(3 * steadyAfter)
			began := s.world.now
			a.Hold(true, func(int) { took[without] = s.world.now - began })
			s.pause(time.Second)
			s.hangUp(a, b)
		})
	}
	if t.Log(took); took[false] > took[true]+10*time.Millisecond {
		t.Errorf("a hold takes %v with standbys, and %v without", took[false], took[true])
	}
}

// drawLoans returns a seed's plan in which the store often hangs, so that standbys carry the audio for seconds.
func drawLoans(seed uint64) Plan {
	plan := Draw(seed)
	if seed%3 == 0 {
		plan = DrawSites(seed)
	}
	plan.Fixed, plan.Hasty, plan.HangFor = false, true, time.Duration(1+seed%4)*500*time.Millisecond
	return plan
}

func TestLoanSeeds(t *testing.T) { playSeeds(t, drawLoans, (*seedCount+9)/10) }

// The transfer moves an anchor to the other call, and the standbys' copies still have it in the first.
func TestAnHeirReopensAnAnchorThatItsCopyHadInAnotherCall(t *testing.T) {
	tell(t, func(s *stage) {
		customer, transferor := s.call(s.carol, alice, s.alice)
		s.hold(transferor, customer, true)
		consulting, target := s.call(s.alice, bob, s.bob)
		s.pause(2 * steadyAfter)
		holder, anchor := s.nodeOf(target), target.anchor
		s.block(&holder.noSignallingTo, s.standbysOf(target)...)
		transferor.Refer(bob, consulting.Leg)
		s.pause(200 * time.Millisecond)
		s.world.faults.hangStore(time.Second)
		s.world.faults.strike(Fault{Kind: Crash}, holder)
		s.pause(5 * time.Second)
		transferor.HangUp(trace.Transferred)
		if s.talk(customer, target); target.anchor != anchor {
			s.broken("the target was moved from %v to %v", anchor, target.anchor)
		}
		s.hangUp(target, customer)
	})
}
