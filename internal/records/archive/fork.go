package archive

import (
	"context"
	"math"
	"slices"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/records"
	"stayline/internal/store"
)

// When the store's history begins anew, an archive may hold records from revisions that the new history does
// not share. They become orphans, which can be read here but have no place in the order. Each is submitted
// again, and so reaches every member, this one included, at a new revision.
const (
	orphanRev   store.Revision = -1
	orphanBatch                = 4 * bundleSize
	adoptEvery                 = time.Second
)

// goOnWithout gives up the records that left the store after a revision, which no member holds. A former member
// may, so the history forks there: if its disk returns, it finds them to be orphans.
func (a *Archive) goOnWithout(ctx context.Context, now ledger, held store.Revision) error {
	result, err := a.client.Do(ctx, store.Txn{
		If: now.unchanged, Then: []store.Op{store.Fork(held), {Key: trimmedKey, Value: codec.Encode(held)}},
	})
	if result.OK {
		a.config.Log.Error("call records are on no member's disk: start a former member that holds them, or restore them from a backup",
			"first_revision", held+1, "last_revision", now.trimmed)
	}
	return err
}

// rewind joins the archive to the store's present history.
func (a *Archive) rewind(ctx context.Context, now ledger) (err error) {
	held, shared := *a.held.Load(), store.Revision(0)
	if i := slices.IndexFunc(now.forks, func(fork store.Entry) bool { return fork.Key == held.Fork }); i >= 0 {
		shared = math.MaxInt64
		for _, later := range now.forks[i+1:] {
			rev, err := codec.Decode[store.Revision](later.Value)
			if err != nil {
				return err
			}
			shared = min(shared, rev)
		}
	}
	for changed := int64(orphanBatch); changed == orphanBatch; {
		if changed, err = a.db.orphan(ctx, shared, orphanBatch); err != nil {
			return err
		}
	}
	return a.add(ctx, nil, holding{now.fork(), min(held.Rev, shared)})
}

func (a *Archive) adoptOrphans(ctx context.Context) error {
	for a.held.Load() != nil {
		rows, err := a.db.after(ctx, place{Rev: orphanRev}, orphanRev, orphanBatch)
		if len(rows) == 0 {
			return err
		}
		orphans, err := records.Unpack(bodies(rows))
		if err != nil {
			return err
		}
		if err := Restore(ctx, a.client, orphans); err != nil {
			return err
		}
		if _, err := a.collect(ctx); err != nil {
			return err
		}
	}
	return nil
}
