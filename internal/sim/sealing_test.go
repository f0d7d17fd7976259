package sim

import (
	"bytes"
	"testing"

	"stayline/internal/ledger"
)

func TestKeysAreSealedInTheLedgerAndOpenedByAnHeir(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		s.alice.Party.SRTP = true
		caller, callee := s.call(s.alice, outside, s.carrier)
		var snapshot bytes.Buffer
		if err := w.store.ledger.Snapshot()(&snapshot); err != nil || len(ledger.Inspect(w.store.ledger, &ledger.ListCalls{}).Calls) != 1 {
			s.broken("the call is not in a snapshot: %v", err)
		}
		for _, a := range w.routes[caller.anchor.Addr()].relay.opened {
			if keys := a.SRTP; a.Anchor == caller.anchor && (keys.LocalKey == "" ||
				bytes.Contains(snapshot.Bytes(), []byte(keys.LocalKey)) || bytes.Contains(snapshot.Bytes(), []byte(keys.RemoteKey))) {
				s.broken("the call has no keys, or they can be read in the ledger")
			}
		}
		w.faults.strike(Fault{Kind: Crash}, s.owner().node)
		s.talk(caller, callee)
		s.hangUp(caller, callee)
	})
}
