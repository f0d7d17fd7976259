package sim

import (
	"testing"
	"time"

	"stayline/internal/ledger"
	"stayline/internal/sip/txn"
)

// The call is refused in its first step, so its record is in the write that waits.
func TestAnExportIsNotCompletePastARecordThatWaitsForTheStore(t *testing.T) {
	tellEach(t, Plan{}, []string{"all writes", "only saves"}, func(s *stage, what string) {
		const stall = 100 * time.Second
		w := s.world
		s.pause(2 * time.Second)
		if w.store.savesStalled = w.now + stall; what == "all writes" {
			w.store.ledgerStalled = w.now + stall
		}
		w.faults.noteBlow(span{w.now, w.now + stall + recoveryTime}, w.nodes...)
		s.dial(s.alice, "199")
		complete := func() time.Time {
			return txn.Earliest(epoch.Add(w.now-ledger.AdmissionSlack), ledger.Inspect(w.store.ledger, &ledger.FindOldest{}).Since)
		}
		s.pause(stall - time.Second)
		promised := complete()
		if ended := s.record().EndedAt; ended.Before(promised) {
			s.broken("a record ends %v before the time until which an export was complete", promised.Sub(ended))
		}
		if s.pause(10 * time.Second); epoch.Add(w.now).Sub(complete()) > ledger.AdmissionSlack+2*time.Second {
			s.broken("exports are still complete only until %v", complete())
		}
	})
}
