package archive_test

import (
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/base/nettest"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/records/archive"
)

// A backup begins with this question.
func TestTheRecordsCompletenessWaitsForANewLedgerToOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := ledgertest.Unopened()
		defer time.AfterFunc(time.Second, func() { _, _ = ledger.Do(t.Context(), log, &ledger.Open{}) }).Stop()
		_, err := archive.NewReader(nil, log).CompleteUntil(t.Context())
		nettest.Must(t, err)
	})
}
