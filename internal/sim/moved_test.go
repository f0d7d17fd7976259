package sim

import (
	"testing"
	"time"

	"stayline/internal/cluster/lease"
)

func TestReplacesFindsADialogThatHasChangedCalls(t *testing.T) {
	for name, wait := range map[string]time.Duration{"at once": 0, "once its first call is gone": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			defer delete(stories, t.Name())
			stories[t.Name()] = func(s *stage) {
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
			}
			// Only the story counts. The judge of bills looks for a call's talking legs in its own record, which lacks them here.
			if outcome := play(Plan{Servers: 4, Separate: true, Lease: lease.Cautious, Calls: []string{t.Name()}}); outcome.Told != 1 {
				t.Error(outcome.Broken)
			}
		})
	}
}
