package sim

import (
	"bytes"
	"testing"
	"time"

	"stayline/internal/lab/trace"
)

// expectDoubt wants a bill that is off by over a second, and says so. The judge holds the error to the doubt.
func (s *stage) expectDoubt(caller *end) {
	r := s.record()
	billed, lasted := time.Duration(r.BillableMS)*time.Millisecond, caller.End.Ended.Sub(caller.Answered)
	if miss := (billed - lasted).Abs(); miss < billingError || miss.Milliseconds() > r.DoubtMS {
		s.broken("%v were billed for %v, with a doubt of %d ms", billed, lasted, r.DoubtMS)
	}
}

// The cluster gets the same from a phone that hangs up in the crash.
func TestSilentEndOnAConnectionThatVanishesBeforeAFaultIsBilledToItsLastSign(t *testing.T) {
	tellIn(t, Plan{Seed: 2, Connected: true}, func(s *stage) { // The caller uses TCP, and connects again after the crash.
		w := s.world
		caller, callee := s.call(s.bob, alice, s.alice)
		s.hold(caller, callee, true)
		caller.Drop(trace.HungUp)
		s.pause(20 * time.Second)
		w.faults.strike(Fault{Kind: Crash}, w.routes[caller.Server().Addr()].node)
		s.expectBill(caller, caller, 200*time.Millisecond)
	})
}

func TestTalkingEndWhoseAnchorListensThroughAnOutageIsBilledWithoutDoubt(t *testing.T) {
	tellEach(t, Plan{}, []FaultKind{NoMajority, Blackout, PowerCut}, func(s *stage, kind FaultKind) {
		caller, _ := s.call(s.alice, bob, s.bob)
		s.world.faults.strike(Fault{Kind: kind, For: 12 * time.Second}, s.owner().node)
		s.pause(5 * time.Second)
		caller.Drop(trace.HungUp)
		if kind != NoMajority {
			s.expectDoubt(caller)
		} else if s.expectBill(caller, caller, 200*time.Millisecond); s.record().DoubtMS != 0 {
			s.broken("the record has a doubt")
		}
	})
}

// Its anchor hears just what it does of an end that hangs up as it talks, but the copies of its BYE come at other times.
func TestEndThatFirstMutesInAnOutageAndHangsUpLaterHasADoubt(t *testing.T) {
	tellEach(t, Plan{}, []time.Duration{1500 * time.Millisecond, 3 * time.Second, 6 * time.Second}, func(s *stage, muted time.Duration) {
		w := s.world
		caller, _ := s.call(s.alice, bob, s.bob)
		s.loseMajority(20 * time.Second)
		s.pause(2 * time.Second)
		caller.muted, caller.mutedAt = true, w.now
		s.pause(muted)
		w.street.dropped = "BYE sip:call@"
		caller.HangUp(trace.HungUp)
		s.pause(18*time.Second - muted)
		w.street.dropped = ""
		s.expectDoubt(caller)
	})
}

// Its audio stops with its re-INVITE, which it gives up after 32 s.
func TestEndThatAsksToHoldInALongOutageIsNotTakenToHaveLeftThen(t *testing.T) {
	replaySeeds(t, DrawSilent, map[string][]uint64{"its last packet passed for its leaving": {41001805}})
	replaySeeds(t, DrawHarsh, map[string][]uint64{"no copy of the re-INVITE reached a server": {62045843}})
	replaySeeds(t, DrawSilent, map[string][]uint64{"an end whose BYE no server kept looked the same": {70000907, 70002662}})
}

// A server cannot tell such a BYE from one that it finds in its socket after a freeze.
func TestSilentEndThatHangsUpJustAsTheStoreReturnsIsBilledToItsBye(t *testing.T) {
	tellEach(t, Plan{}, []time.Duration{20 * time.Millisecond, 60 * time.Millisecond, 100 * time.Millisecond}, func(s *stage, after time.Duration) {
		caller, callee := s.heldByCallee()
		s.bob.Quirks.IgnoresOptions = true
		s.loseMajority(8 * time.Second)
		s.pause(8*time.Second + after)
		callee.HangUp(trace.HungUp)
		s.expectBill(caller, callee, 200*time.Millisecond)
	})
}

// The store is slow to take the move, which loses the BYE's first two copies.
func TestSilentEndThatHangsUpInASlowHandoverOfItsAddressIsNotBilledUntilALaterCopy(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, callee := s.call(s.alice, carol, s.carol)
		s.hold(callee, caller, true)
		ip := callee.Server().Addr()
		holder := w.routes[ip]
		w.faults.strike(Fault{Kind: Drain, For: time.Minute}, holder.node)
		s.await(patience, func() bool { return holder.view.Servers[holder.self.Incarnation].Draining })
		for holder.held[ip] {
			w.store.stalled = w.now + 700*time.Millisecond
			s.wait()
		}
		callee.HangUp(trace.HungUp)
		s.expectBill(caller, callee, 300*time.Millisecond)
	})
}

// The owner keeps the ended call until its last request to the callee can no longer be on its way. The link to that holder is
// blocked, and gets the owner replaced meanwhile.
func TestRecordDoesNotWaitForABlockedLink(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, callee := s.call(s.alice, carol, s.carol)
		s.hold(caller, callee, true)
		owner, holder := s.owner().node, w.routes[callee.Server().Addr()].node
		callee.muted, callee.mutedAt = true, w.now
		w.street.detain = func(data []byte, _ func()) bool {
			if bytes.HasPrefix(data, []byte("OPTIONS ")) && bytes.Contains(data, []byte(callee.DialogID())) {
				w.street.detain = nil
				w.faults.noteBlow(span{w.now, time.Minute}, owner, holder)
				w.faults.block(owner, holder, 6*time.Second)
			}
			return false
		}
		s.await(patience, func() bool { return w.street.detain == nil })
		s.pause(time.Second)
		callee.HangUp(trace.HungUp)
		s.await(patience, caller.Over)
		if !s.await(200*time.Millisecond, func() bool { return s.recordOf(caller) != nil }) {
			s.broken("the record is not saved")
		}
		s.expectBill(caller, callee, 200*time.Millisecond)
	})
}
