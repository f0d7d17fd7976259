package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/base/panics"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/store"
	"stayline/internal/store/member"
	"stayline/internal/store/replica"
)

// A force leaves calls whose ends the present history did not see: those that the forced member took for live, and those
// that are live in a returning ledger. Each gets an estimated record, which one on another returning disk may supersede.

// strandedIn returns records for the live calls that an old ledger saved after it parted, unless they are live in the present one.
// Below level 3 it returns none, since an earlier build would keep them in place of true ones.
func (a *Archive) strandedIn(ctx context.Context, old *ledger.State, parted ident.Serial) (stored [][]byte, _ error) {
	result, err := a.client.Do(ctx, store.Txn{Reads: []store.Query{{Key: cluster.LevelKey}}}) // The client may not know it yet.
	if err != nil {
		return nil, err
	}
	reached, _, err := value[level.Level](result.Pages[0])
	if err != nil || reached < level.Three {
		return nil, err
	}
	for call, lastAlive := range old.Unrecorded() {
		var now ledger.Head
		if a.config.Local.Inspect(func(replica.Index) { now = ledger.Inspect(a.config.State, &ledger.FindCall{ID: call.ID}) }); !now.Gone || call.Serial <= parted {
			continue
		}
		if owned, _ := call.Owned(); owned.Summary.SavedAt.After(lastAlive) {
			lastAlive = owned.Summary.SavedAt
		}
		panics.Contain(panics.Message, a.config.Log, func() {
			if record, err := a.config.Stranded(call, cmp.Or(call.LastAlive, lastAlive), clock.Now()); err != nil {
				a.config.Log.Error("a call of an old ledger cannot be read, and gets no record", "call", call.ID, "err", err)
			} else {
				stored = append(stored, codec.Encode(level.Trim(reached, record)))
			}
		})
	}
	return stored, nil
}

// settled returns the rows that a sink may be sent. A receiver keeps the first record of a call, so an estimate
// waits for the members that may have the true one.
func (a *Archive) settled(ctx context.Context, read func() ([]row, bool, error)) (rows []row, more bool, err error) {
	if rows, more, err = read(); err != nil || len(rows) == 0 {
		return rows, more, err
	}
	result, err := a.client.Do(ctx, store.Txn{Reads: []store.Query{{Key: cluster.ForcedKey}}})
	if err != nil {
		return nil, false, err
	}
	forced, rev, err := value[cluster.Forced](result.Pages[0])
	if rev == 0 || err != nil {
		return rows, more, err
	}
	first := slices.IndexFunc(rows, func(r row) bool {
		record, _ := r.decode() // The delivery reports a failure.
		return record.Estimated() && record.StartedAt.Before(forced.At)
	})
	if first < 0 {
		return rows, more, nil
	}
	switch err := member.CheckReturned(ctx, a.client, forced); {
	case err == nil:
	case first > 0:
		return rows[:first], true, nil
	default:
		return nil, false, fmt.Errorf("a former member may have the true record of a call from before the force: %w", err)
	}
	if _, _, err := a.collect(ctx); err != nil && !errors.Is(err, errFull) {
		return nil, false, err
	}
	return read()
}
