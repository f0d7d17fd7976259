package replica_test

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/store/replica"
	"stayline/internal/store/replica/voter"
	"stayline/internal/store/storetest"
)

// slowJournal applies as quickly as any, but takes a while to load a snapshot.
type slowJournal struct {
	*storetest.Journal
	length, restores *atomic.Uint64
}

func (j slowJournal) Apply(index replica.Index, batch []byte) []byte {
	result := j.Journal.Apply(index, batch)
	j.length.Store(storetest.Place(result))
	return result
}

func (j slowJournal) Restore(snapshot io.Reader) error {
	j.restores.Add(1)
	time.Sleep(5 * time.Second)
	return j.Journal.Restore(snapshot)
}

// The sizes are those of a cluster whose snapshot is larger than the log that a leader keeps for a laggard.
func TestAMemberThatLoadsASnapshotSlowlyCatchesUpUnderLoad(t *testing.T) {
	t.Parallel()
	const snapshot, batch, every = 7 << 20, 64 << 10, 10 * time.Millisecond
	var length, restores, written atomic.Uint64
	c := storetest.New(t, 3)
	c.Retain = 256 << 10
	c.Up(1, 2, 3)
	c.Stop(3)
	log := c.LedgerClient(t)
	storetest.Append(t, log, noise(snapshot))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		for writer := storetest.NewWriter(); clock.Pause(ctx, every); {
			if result, err := storetest.Await(ctx, log.Propose, writer.Next(noise(batch), false), false); err == nil {
				written.Store(storetest.Place(result))
			}
		}
	}()
	storetest.Eventually(t, "the log has moved on", func() bool { return written.Load() > 100 })
	c.Ledger = func(int) *voter.State { return voter.NewState(slowJournal{storetest.NewJournal(), &length, &restores}) }
	c.Launch(3)
	storetest.Eventually(t, "it has caught up", func() bool { return restores.Load() > 0 && length.Load()+10 > written.Load() })
}
