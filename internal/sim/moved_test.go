package sim

import (
	"testing"
	"time"
)

func TestReplacesFindsADialogThatHasChangedCalls(t *testing.T) {
	for name, wait := range map[string]time.Duration{"at once": 0, "once its first call is gone": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *stage) {
				join := func(by, named, a, b *end) {
					if by.Refer(bob, named.Leg); !s.transferred(by, a) {
						s.broken("the transfer of %v failed with %d", by, by.notified)
					}
					s.talk(a, b)
				}
				first, customer := s.call(s.alice, outside, s.carrier)
				second, moved := s.call(s.alice, carol, s.carol)
				join(first, second, customer, moved)
				s.pause(wait)
				third, target := s.call(s.carol, bob, s.bob)
				join(third, moved, target, customer)
				s.hangUp(target, customer)
			})
		})
	}
}

func TestPickupTakesTheCallThatHasRungLongestForSomebodyElse(t *testing.T) {
	for name, rival := range map[string]func(s *stage, desk *end){
		"an older call that rings later": func(_ *stage, desk *end) { desk.Refer(bob, nil) },
		"the picker's own":               nil,
	} {
		t.Run(name, func(t *testing.T) {
			tellIn(t, Plan{Office: true}, func(s *stage) {
				var desk, other *end
				if rival != nil {
					other, desk = s.call(s.carrier, alice, s.alice)
				} else {
					other = s.dial(s.carol, bob)
					s.mustRing(other, s.bob)
				}
				caller := s.dial(s.carrier, alice)
				s.mustRing(caller, s.alice)
				if rival != nil {
					rival(s, desk)
					s.mustRing(other, s.bob)
				}
				picker := s.dial(s.carol, "*8")
				s.connected(picker)
				s.talk(caller, picker)
				s.hangUp(picker, caller)
			})
		})
	}
}
