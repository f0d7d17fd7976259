package sim

import (
	"testing"
	"time"

	"stayline/internal/lab/trace"
)

// resumption is a transferor's, at some time after its REFER.
type resumption struct {
	to          string
	held        bool
	save, after time.Duration
}

// resumptions has one in each save that a transfer needs.
func resumptions(to string, saves int) (all []resumption) {
	for _, save := range slowSaves {
		for after := time.Second; after < time.Duration(saves)*save; after += save / 2 {
			all = append(all, resumption{to, true, save, after}, resumption{to, false, save, after})
		}
	}
	return all
}

// answering has a phone answer whatever rings, until the condition holds.
func (s *stage) answering(phone *party, until func() bool) {
	s.await(patience, func() bool {
		for _, e := range phone.offered {
			if e.Ringing() {
				e.Answer()
			}
		}
		return until()
	})
}

func TestATransferorThatResumesKeepsItsCall(t *testing.T) {
	tellEach(t, Plan{}, append(resumptions(bob, 3), resumptions(slot, 2)...), func(s *stage, r resumption) {
		customer, transferor := s.call(s.carrier, alice, s.alice)
		if r.held {
			s.hold(transferor, customer, true)
		}
		s.pause(time.Second)
		s.slowDisks(r.save)
		transferor.Refer(r.to, nil)
		due, status := s.world.now+r.after, 0
		s.answering(s.bob, func() bool { return s.world.now >= due })
		transferor.holding = false
		transferor.Hold(false, func(final int) { status = final })
		if s.answering(s.bob, func() bool { return status != 0 && transferor.notified != 0 }); status != 200 || transferor.notified < 300 {
			s.broken("the re-INVITE got %d, and the transfer %d", status, transferor.notified)
		}
		s.talk(customer, transferor)
		if s.pause(3 * r.save); s.slotTaken() || len(s.bob.offered) > 0 && !s.bob.offered[0].Over() {
			s.broken("the target is not released")
		}
		s.hangUpSlowly(transferor, customer)
	})
}

func TestATransferorThatResumesBeforeTheJoinKeepsBothCalls(t *testing.T) {
	tellEach(t, Plan{}, slowSaves, func(s *stage, save time.Duration) {
		customer, transferor := s.call(s.carol, alice, s.alice)
		s.hold(transferor, customer, true)
		consulting, target := s.call(s.alice, bob, s.bob)
		s.slowDisks(save)
		transferor.Refer(bob, consulting.Leg)
		s.pause(save + time.Second)
		s.hold(transferor, customer, false)
		s.pause(3 * save)
		s.hangUpSlowly(consulting, target)
		s.hangUpSlowly(transferor, customer)
	})
}

func TestABlindTransferTakesThreeSaves(t *testing.T) {
	tellEach(t, Plan{}, slowSaves, func(s *stage, save time.Duration) {
		customer, transferor := s.call(s.carrier, alice, s.alice)
		s.slowDisks(save)
		began := s.world.now
		transferor.Refer(bob, nil)
		target := s.ring(s.bob, transferor.Over)
		s.pause(time.Second)
		target.Answer()
		if s.await(patience, func() bool { return s.hears(customer, target) }); s.world.now-began > 3*save+2*time.Second {
			s.broken("it took %v", s.world.now-began)
		}
		s.transferred(transferor, customer)
		transferor.HangUp(trace.Transferred)
		s.hangUpSlowly(target, customer)
	})
}
