package sim

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"stayline/internal/lab/trace"
)

// Each of these is the cause of a seed that once failed. Any change shifts the seeds, and a story stays as it is.

// The callee's BYE waits at a holder whose link to the owner is blocked, and the caller hangs up meanwhile.
func TestCallEndsWithTheFirstByeThoughTheSecondArrivesFirst(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, callee := s.call(s.alice, bob, s.bob)
		s.hold(callee, caller, true)
		w.faults.block(s.ownerNode(), w.routes[callee.Server().Addr()].node, 2500*time.Millisecond)
		callee.HangUp(trace.HungUp)
		s.pause(2 * time.Second)
		caller.HangUp(trace.HungUp)
		s.expectBill(caller, callee, 200*time.Millisecond)
	})
}

// A short freeze has made every BYE suspect, and the save of one then waits out a whole outage.
func TestBillThatOpensAsAnOutageBeginsStillAsksItsAnchors(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, callee := s.call(s.alice, bob, s.bob)
		w.faults.strike(Fault{Kind: Blackout, For: 600 * time.Millisecond}, w.nodes[0])
		s.pause(3 * time.Second)
		s.loseMajority(40 * time.Second)
		caller.HangUp(trace.HungUp)
		s.pause(40 * time.Second)
		s.expectBill(caller, caller, 200*time.Millisecond)
		s.await(patience, callee.Over)
	})
}

// The judge fails the run if the ACK of a 200 that made an offer has no answer.
func TestOfferInA200ThatComesAfterItsCallIsGoneIsAnswered(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		s.alice.Quirks.LateOffer = true
		caller := s.dial(s.alice, bob)
		callee := s.mustRing(caller, s.bob)
		var held func()
		w.street.detain = func(data []byte, deliver func()) bool {
			answer := bytes.HasPrefix(data, []byte("SIP/2.0 200")) && bytes.Contains(data, []byte(" INVITE\r\n"))
			if answer {
				held = deliver
			}
			return answer || bytes.HasPrefix(data, []byte("BYE"))
		}
		callee.Answer()
		caller.Cancel()
		s.pause(6 * time.Second)
		w.street.detain = nil
		if held(); !s.await(time.Second, callee.Over) {
			s.broken("the callee was not cleared")
		}
	})
}

// Nothing is sent before it is saved, so the callee has no ACK and gives up. Both ends must then be cleared.
func TestAnswerWhoseSaveRunsIntoALongOutageIsClearedAndNotBilled(t *testing.T) {
	tell(t, func(s *stage) {
		caller := s.dial(s.alice, bob)
		callee := s.mustRing(caller, s.bob)
		s.loseMajority(40 * time.Second)
		callee.Answer()
		if !s.await(patience, func() bool { return caller.Over() && callee.Over() }) || s.record().BillableMS > 250 {
			s.broken("the call was kept or billed: %+v", s.record())
		}
	})
}

// The phone's holder still takes the last owner for the present one, which passes the BYE on to a server that has just
// died. The phone is on hold and on TCP, so nothing else would tell of its hang-up for 30 s.
func TestByeThatIsForwardedTwiceOutlivesItsOwner(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		s.bob.server = netip.AddrPortFrom(w.nodes[3].own[0].IP, sipPort)
		s.bob.registration.Register(trace.Retry)
		s.pause(time.Second)
		caller, callee := s.call(s.alice, bob, s.bob)
		s.hold(callee, caller, true)
		heir := w.nodes[0]
		s.choke(heir.current, w.nodes[3].current, time.Minute, true)
		s.handTo(heir)
		w.faults.strike(Fault{Kind: Crash}, heir)
		copies := 0
		w.street.detain = func(data []byte, _ func()) bool {
			bye := bytes.HasPrefix(data, []byte("BYE")) && bytes.Contains(data, []byte(callee.SIPCallID))
			if bye {
				copies++
			}
			return bye && copies > 1 || bytes.HasPrefix(data, []byte("INVITE")) || bytes.HasPrefix(data, []byte("OPTIONS"))
		}
		callee.HangUp(trace.HungUp)
		if !s.await(time.Second, caller.Over) {
			s.broken("the call is still up")
		}
		w.street.detain = nil
	})
}

// The holder gets its lease back a moment after the owner has asked, and dies before it would be asked again.
func TestWhatAnAnchorHeardInAnOutageIsReportedAsSoonAsItCanBe(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, callee := s.call(s.alice, bob, s.bob)
		holder := w.routes[callee.anchor.Addr()]
		s.loseMajority(20 * time.Second)
		s.pause(19 * time.Second)
		w.street.dropped = "BYE "
		callee.HangUp(trace.HungUp)
		holder.renewer.freeze(1050 * time.Millisecond)
		s.await(patience, func() bool { return w.store.hasMajority() && holder.open() })
		s.pause(50 * time.Millisecond)
		w.faults.strike(Fault{Kind: Crash}, holder.node)
		s.pause(time.Second)
		w.street.dropped = ""
		s.expectBill(caller, callee, billingError)
	})
}

// Only the first copy of the BYE arrives, at a holder that cannot reach the owner and is soon replaced for that.
func TestRequestGoesRoundABlockedLink(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, callee := s.call(s.alice, bob, s.bob)
		s.hold(callee, caller, true)
		w.faults.block(s.ownerNode(), w.routes[callee.Server().Addr()].node, 10*time.Second)
		callee.HangUp(trace.HungUp)
		w.street.dropped = "BYE sip:call"
		if !s.await(1500*time.Millisecond, caller.Over) {
			s.broken("the call is still up")
		}
		s.expectBill(caller, callee, 200*time.Millisecond)
	})
}
