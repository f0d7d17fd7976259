package sim

import (
	"testing"
	"time"

	"stayline/internal/call/order"
	published "stayline/internal/events"
	"stayline/internal/ledger/notes"
	"stayline/internal/server/admission"
)

// The INVITE's next copy comes 15 s after the outage.
func TestCallThatWasNotChallengedInAnOutageRingsAsThatEnds(t *testing.T) {
	tell(t, func(s *stage) {
		s.loseMajority(17 * time.Second)
		s.pause(time.Second)
		caller := s.dial(s.alice, outside)
		if s.pause(19 * time.Second); len(s.carrier.offered) == 0 {
			s.broken("nobody rings 3 s after the outage")
		}
		s.mustRing(caller, s.carrier)
		caller.Cancel()
	})
}

func TestCallThatIsPlacedAsAnOutageBeginsNeitherRingsLateNorLeavesAnEmptyRecord(t *testing.T) {
	tellEach(t, Plan{}, []time.Duration{0, time.Second}, func(s *stage, after time.Duration) {
		const id = "0123456789abcdef01234567"
		w := s.world
		in := w.routes[s.alice.server.Addr()]
		s.loseMajority(31 * time.Second)
		s.pause(after)
		in.server.Order(id, order.Order{Key: "key", Tenant: "t0", Action: order.Place, Party: alice, To: outside}, func(order.Refusal, bool) {})
		if s.pause(40 * time.Second); len(s.alice.offered) > 0 {
			s.broken("the phone rang long after its order had failed")
		}
		for _, r := range w.judge.records {
			if r.Tenant != "t0" || r.Cause != "overloaded" {
				s.broken("the record is %+v", r)
			}
		}
	})
}

func TestCallThatIsRefusedForASlowStoreHasOneCause(t *testing.T) {
	tellIn(t, Plan{Followed: true}, func(s *stage) {
		w := s.world
		w.store.stalled = w.now + admission.Patience + 500*time.Millisecond
		s.dial(s.alice, bob)
		causes := s.record().Cause
		for _, note := range w.store.notes(published.LogOf(notes.Tenant{}).Entries()).Notes {
			if e, _ := published.Read(note); e.Cause != "" {
				causes += " " + e.Cause
			}
		}
		if causes != "overloaded overloaded" {
			s.broken("its record and its events say %s", causes)
		}
	})
}
