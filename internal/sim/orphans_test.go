package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"stayline/internal/cluster"
	"stayline/internal/ledger"
)

// failNext makes the next batch with such a command fail: either the ledger cannot read it, or its sender cannot read
// the result.
func failNext[Command any](w *world, applied bool) {
	w.store.spoil = func(commands []any, apply func(bool) []byte) []byte {
		if !slices.ContainsFunc(commands, func(c any) bool { _, is := c.(*Command); return is }) {
			return apply(true)
		}
		w.store.spoil = nil
		apply(applied)
		return nil
	}
}

func TestCallWhoseSaveFailsGoesOn(t *testing.T) {
	for _, applied := range []bool{false, true} {
		t.Run(fmt.Sprint(applied), func(t *testing.T) {
			tell(t, func(s *stage) {
				caller, callee := s.call(s.alice, bob, s.bob)
				failNext[ledger.Save](s.world, applied)
				s.hold(caller, callee, true)
				s.hold(caller, callee, false)
				s.talk(caller, callee)
				failNext[ledger.Save](s.world, applied)
				s.hangUp(caller, callee)
			})
		})
	}
}

func TestCallWhoseAdmissionSeemsToFailGetsItsRecord(t *testing.T) {
	tell(t, func(s *stage) {
		failNext[ledger.Save](s.world, true)
		s.oneAnswer(s.dial(s.alice, bob), s.bob)
		s.record()
	})
}

func TestCallWhoseClaimSeemsToFailGoesOn(t *testing.T) {
	tell(t, func(s *stage) {
		caller, callee := s.call(s.alice, bob, s.bob)
		failNext[ledger.Claim](s.world, true)
		s.world.faults.strike(Fault{Kind: Crash}, s.owner().node)
		s.talk(caller, callee)
		s.hangUp(caller, callee)
	})
}

func TestCallWithAnUnreadableFieldIsBilledAndItsEndsAreCleared(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		w.foreseen = "is unreadable"
		caller, callee := s.call(s.alice, outside, s.carrier)
		s.pause(10 * time.Second)
		w.store.spoil = func(commands []any, apply func(bool) []byte) []byte {
			result := apply(true)
			if _, claims := commands[0].(*ledger.Claim); claims { // A text of the value becomes a list of as many numbers.
				return bytes.Replace(result, []byte("\x68outbound"), append([]byte{0x88}, make([]byte, 8)...), 1)
			}
			return result
		}
		w.faults.strike(Fault{Kind: Crash}, s.owner().node)
		if !s.await(silenceLimit, func() bool { return caller.Over() && callee.Over() }) {
			s.broken("the ends are not cleared")
		}
		s.expectBill(caller, caller, billingError)
		if r := s.record(); r.Cause != "server_lost" || r.Direction != "outbound" || len(r.Legs) != 2 {
			s.broken("the record is %+v", r)
		}
	})
}

// The judge would hold the record against the ends, so the call has none.
func TestUnreadableCallGetsARecordAndKeepsNoServerInTheCluster(t *testing.T) {
	tell(t, inheritUnreadableCall)
}

func inheritUnreadableCall(s *stage) {
	w := s.world
	w.foreseen = "is unreadable"
	owner, damaged := w.routes[s.alice.server.Addr()], []byte{0xff}
	call := ledger.CallOf(cluster.Owned{ID: "damaged", Summary: cluster.CallSummary{Tenant: "t0", StartedAt: epoch, Answered: true}})
	call.Value, call.Audio = damaged, damaged
	ledger.Submit(owner.ledger, ledger.Usual, &ledger.Save{Writes: []ledger.Write{{Call: call}}}, func(ledger.Saved, error) {})
	s.pause(time.Second)
	w.faults.strike(Fault{Kind: Crash}, owner.node)
	if r := s.record(); r.Tenant != "t0" || r.Cause != "server_lost" || r.AnsweredAt == nil || r.BillableMS != 0 {
		s.broken("the record is %+v", r)
	}
}
