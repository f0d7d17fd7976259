package sim

import (
	"testing"

	"stayline/internal/base/ident"
	published "stayline/internal/events"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
)

// The judge wants an end for each call that has started, with its record's cause.
func TestFollowersAreToldOfTheEndOfAnUnreadableCall(t *testing.T) {
	tellIn(t, Plan{Followed: true}, func(s *stage) {
		started := published.Event{Type: "call.started", At: epoch, Tenant: "t0", Call: ident.CallID("damaged")}
		s.world.store.ledger.Apply(0, ledger.Lone(&ledger.Commit{Txns: []notes.Txn{{Put: []notes.Note{started.In(published.LogOf(notes.Tenant{}))}}}}))
		inheritUnreadableCall(s)
	})
}
