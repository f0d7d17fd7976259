package replica_test

import (
	"strings"
	"testing"

	"stayline/internal/store/replica"
	"stayline/internal/store/replica/voter"
	"stayline/internal/store/storetest"
)

// olderJournal cannot read a batch that ends in "newer".
type olderJournal struct{ *storetest.Journal }

func (j olderJournal) Apply(index replica.Index, batch []byte) []byte {
	if strings.HasSuffix(string(batch), "newer") {
		return nil
	}
	return j.Journal.Apply(index, batch)
}

func TestALeaderKeepsAnUnreadableBatchOutOfTheLog(t *testing.T) {
	_, log := up(t)
	if result, err := storetest.Await(t.Context(), log.Propose, []byte("short"), false); string(result) != "unreadable" {
		t.Errorf("the result is %q: %v", result, err)
	}
	expect(t, log, fill(t, log, 1), 1)
}

func TestAMemberStopsAtABatchThatItCannotRead(t *testing.T) {
	t.Parallel()
	c := storetest.New(t, 1)
	c.Ledger = func(int) *voter.State { return voter.NewState(olderJournal{storetest.NewJournal()}) }
	c.Up(1)
	log := c.LedgerClient(t)
	log.Propose(t.Context(), storetest.NewWriter().Next([]byte("newer"), false), false, func([]byte, error) {})
	storetest.Eventually(t, "the member says why it has stopped", func() bool { return strings.Contains(c.Nodes[1].LedgerWaiting(), "cannot read the batch") })
	c.Stop(1)
	c.Ledger = nil
	c.Up(1)
	expect(t, log, 1, 1)
}
