package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestAnEndThatAcceptsAReinviteGetsItsAckThoughASaveHangs(t *testing.T) {
	tellEach(t, Plan{}, []string{"SIP/2.0 200", "ACK"}, func(s *stage, lost string) {
		w := s.world
		caller, callee := s.call(s.carrier, alice, s.alice)
		s.pause(2 * time.Second)
		w.street.detain = func(data []byte, _ func()) bool {
			return bytes.HasPrefix(data, []byte(lost)) && bytes.Contains(data, []byte(caller.SIPCallID))
		}
		w.faults.strike(Fault{Kind: Crash}, s.owner().node)
		s.pause(7 * time.Second)
		w.store.savesStalled = w.now + 28*time.Second
		w.faults.noteBlow(span{w.now, w.store.savesStalled}, w.nodes...)
		callee.Hold(true, func(int) {})
		s.pause(200 * time.Millisecond)
		w.street.detain = nil
		if s.pause(35 * time.Second); !caller.reinvited() || caller.Over() {
			s.broken("%v has had no re-INVITE, or has given its ACK up", caller)
		}
		s.hold(callee, caller, false)
		s.hangUpSlowly(caller, callee)
	})
}

func TestAnAnswerThatIsNotSavedGetsNoAck(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller := s.dial(s.carrier, alice)
		callee := s.mustRing(caller, s.alice)
		s.pause(time.Second)
		w.store.savesStalled = w.now + 15*time.Second
		w.faults.noteBlow(span{w.now, w.store.savesStalled}, w.nodes...)
		callee.Answer()
		s.pause(14 * time.Second)
		for _, d := range w.street.datagrams {
			if callee.has(d) && bytes.HasPrefix(d.data, []byte("ACK")) {
				s.broken("%v has had an ACK", callee)
			}
		}
		s.connected(caller)
		s.hangUpSlowly(caller, callee)
	})
}

func TestMessagesThatHaveWaitedOutOneSlowSaveShareTheNext(t *testing.T) {
	tell(t, func(s *stage) {
		const save, refusals = 6 * time.Second, 8 // Each refusal needs a save.
		w := s.world
		caller, callee := s.call(s.carrier, alice, s.alice)
		s.pause(2 * time.Second)
		starting := func(text string) []*datagram {
			return slices.DeleteFunc(slices.Clone(w.street.datagrams), func(d *datagram) bool { return !caller.has(d) || !bytes.HasPrefix(d.data, []byte(text)) })
		}
		s.slowDisks(save)
		for i := range refusals {
			numbered := bytes.Replace(starting("ACK")[0].data, []byte("CSeq: 1 "), fmt.Appendf(nil, "CSeq: %d ", 2+i), 1)
			s.carrier.Send(bytes.ReplaceAll(numbered, []byte("ACK"), []byte("PUBLISH")), caller.Server())
			s.pause(50 * time.Millisecond)
		}
		var held int
		callee.Hold(true, func(status int) { held = status })
		if s.pause(2*save - time.Second); len(starting("SIP/2.0 405")) != 1 || held != 0 {
			s.broken("%d refusals and the status %d have come after one save", len(starting("SIP/2.0 405")), held)
		}
		if s.pause(2 * time.Second); len(starting("SIP/2.0 405")) != refusals || held != 200 {
			s.broken("%d refusals and the status %d have come after two saves", len(starting("SIP/2.0 405")), held)
		}
		s.hold(callee, caller, false)
		s.hangUpSlowly(callee, caller)
	})
}

func TestASessionIsTimedFromItsRefreshAndNotFromTheSaveThatHeldThatUp(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		s.carrier.Quirks.SessionTimer = true
		caller, callee := s.call(s.carrier, alice, s.alice)
		var accept func()
		w.street.detain = func(data []byte, deliver func()) bool {
			refreshed := bytes.HasPrefix(data, []byte("SIP/2.0 200")) && bytes.Contains(data, []byte("Session-Expires"))
			if refreshed {
				accept = deliver
			}
			return refreshed
		}
		if !s.await(50*time.Second, func() bool { return accept != nil }) {
			s.broken("%v has had no refresh", caller)
			return
		}
		w.street.detain, w.store.savesStalled = nil, w.now+20*time.Second
		w.faults.noteBlow(span{w.now, w.store.savesStalled}, w.nodes...)
		callee.Hold(true, func(int) {})
		s.pause(200 * time.Millisecond)
		accept()
		if s.pause(70 * time.Second); caller.Over() {
			s.broken("the session of %v has expired", caller)
		}
		s.hold(callee, caller, false)
		s.hangUpSlowly(caller, callee)
	})
}

func TestAStarvedHeirClaimsAheadOfItsOtherWork(t *testing.T) {
	const lag = 400 * time.Millisecond
	tellIn(t, Plan{AsksHolders: true}, func(s *stage) {
		w := s.world
		caller, callee := s.call(s.alice, bob, s.bob)
		s.pause(2 * time.Second)
		lost := s.owner()
		w.faults.strike(Fault{Kind: Crash}, lost.node)
		s.await(patience, func() bool { return w.store.view.Fenced(lost.self.Incarnation) })
		fencedAt := w.now
		for _, in := range w.incarnations {
			in.loop.lag = lag
		}
		s.await(patience, func() bool { return s.owner() != lost })
		if took := w.now - fencedAt; took >= lag {
			s.broken("the claim followed the fence by %v", took)
		}
		for _, in := range w.incarnations {
			in.loop.lag = 0
		}
		s.talk(caller, callee)
		s.hangUp(caller, callee)
	})
}
