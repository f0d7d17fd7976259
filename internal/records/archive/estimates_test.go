package archive_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/records"
	"stayline/internal/records/archive"
	"stayline/internal/store"
	"stayline/internal/store/storetest"
)

// stranding returns a stopped site with a live call that node 1 lacks.
func stranding(t *testing.T, at level.Level, call int) *site {
	t.Helper()
	s := newSite(t, func(config *archive.Config) {
		config.Stranded = func(stored *ledger.Call, _, _ time.Time) (*records.Record, error) {
			return codec.Decode[*records.Record](stored.Value)
		}
	})
	s.write(1)
	s.awaitTrim()
	if _, err := s.client.Do(t.Context(), store.Txn{Then: cluster.StartAt(at)}); err != nil {
		t.Fatal(err)
	}
	s.write(1)
	s.awaitTrim()
	s.Stop(1)
	s.save(ledger.Write{Call: ledger.Call{OpenSince: epoch, Value: codec.Encode(record(call))}})
	s.write(1)
	s.Stop(2, 3)
	return s
}

func TestACallThatIsLiveOnlyInAReturningLedgerGetsARecord(t *testing.T) {
	s := stranding(t, level.Three, 3)
	s.written++
	s.forceAndExpectAll()
}

// An earlier build would keep the estimate in place of the call's true record.
func TestNoEstimateIsMadeWhileAnEarlierBuildMayRun(t *testing.T) {
	stranding(t, level.Two, 100).forceAndExpectAll()
}

// keepsFirst is a receiver, which has the cause of each call.
type keepsFirst struct{ sync.Map }

func (*keepsFirst) Name() string { return "keeps-first" }
func (*keepsFirst) Close()       {}

func (k *keepsFirst) Deliver(_ context.Context, batch []records.Record) error {
	for _, r := range batch {
		k.LoadOrStore(r.ID, r.Cause)
	}
	return nil
}

func TestAnEstimateWaitsForTheMembersThatAForceLeftBehind(t *testing.T) {
	var receiver keepsFirst
	var sinks []archive.Sink
	s := newSite(t, func(config *archive.Config) { config.Sinks = sinks })
	ended := func(n int, cause string) records.Record {
		r := record(n)
		r.Cause, r.Owners = cause, []records.Owner{{Since: epoch}}
		return r
	}
	expect := func(n int, cause string) {
		t.Helper()
		var kept any
		storetest.Eventually(t, "the receiver has the record", func() (has bool) { kept, has = receiver.Load(record(n).ID); return has })
		if kept != cause {
			t.Errorf("the receiver keeps call %d as %s", n, kept)
		}
	}
	s.Stop(1)
	s.end(ended(1, "completed"))
	s.Stop(2, 3)
	sinks = []archive.Sink{&receiver}
	s.forceFirst()
	s.end(ended(0, "completed"), ended(1, "vanished"), ended(2, "vanished"))
	expect(0, "completed")
	s.Up(2, 3)
	expect(1, "completed")
	expect(2, "vanished")
}
