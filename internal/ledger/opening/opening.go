// Package opening opens a ledger that has just been founded. If the root store is of format 1, it holds the calls, the
// bindings and the pending records, and they are moved first.
//
// Every member runs it at each start, and any number may do so at once. Each step can be repeated, so a crash at any
// point loses nothing:
//
//  1. One write fences the old servers, and stores the format. From then on the old keys do not change, and a build of
//     format 1 cannot read the cluster's view.
//  2. The old keys are imported. A ledger that is open ignores imports.
//  3. The ledger is opened. Only now do servers join.
//  4. The old keys are deleted, and the format says so.
package opening

import (
	"context"
	"log/slog"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/store"
	"stayline/internal/store/replica"
)

// formatKey is missing in format 1.
const formatKey = "format"

// format says how far the root store has come.
type format struct {
	// Moved is set once the old keys are gone.
	Moved bool `cbor:"1,keyasint,omitempty"`
	rev   store.Revision
}

// Run returns once the ledger is open and nothing of format 1 is left, or when ctx ends.
func Run(ctx context.Context, root store.Client, log replica.Log, logger *slog.Logger) {
	for {
		err := run(ctx, root, log, logger)
		if err == nil || ctx.Err() != nil {
			return
		}
		logger.Error("cannot open the ledger", "error", err)
		clock.Pause(ctx, time.Second)
	}
}

func run(ctx context.Context, root store.Client, log replica.Log, logger *slog.Logger) error {
	// The ledger answers only once a majority run this build, and until then the root must stay as it is.
	status, err := ledger.Get(ctx, log, &ledger.GetStatus{})
	if err != nil {
		return err
	}
	found, err := mark(ctx, root)
	if err != nil {
		return err
	}
	if err := ReachFloor(ctx, root, log); err != nil {
		return err
	}
	if !status.Open {
		// Serials go on from the time, to be above those of any earlier ledger whose sinks this root may remember.
		open := ledger.Open{Serial: max(ident.Serial(found.rev), ident.Serial(clock.Now().UnixMicro()))}
		if !found.Moved {
			open.Shared = ident.Serial(found.rev)
			if err := importAll(ctx, root, log, &open, logger); err != nil {
				return err
			}
		}
		if _, err := ledger.Do(ctx, log, &open); err != nil {
			return err
		}
	}
	if found.Moved {
		return listStrayOwners(ctx, root, log)
	}
	if err := deleteOld(ctx, root); err != nil {
		return err
	}
	_, err = root.Do(ctx, store.Txn{Then: []store.Op{{Key: formatKey, Value: codec.Encode(format{Moved: true})}}})
	return err
}

// mark takes the first step, unless it has been taken.
func mark(ctx context.Context, root store.Client) (format, error) {
	for {
		result, err := root.Do(ctx, store.Txn{Reads: []store.Query{{Key: formatKey}, {Key: cluster.Prefix, Prefix: true}}})
		if err != nil {
			return format{}, err
		}
		for _, entry := range result.Pages[0].Entries {
			found, err := codec.Decode[format](entry.Value)
			found.rev = entry.Rev
			return found, err
		}
		view, err := new(cluster.View).With(result.Rev, result.Pages[1].Entries)
		if err != nil {
			return format{}, err
		}
		txn := view.FenceAll()
		if view.Last == 0 { // No server has ever run, so the cluster is new.
			txn.Then = append(txn.Then, cluster.StartAt(level.Highest)...)
		}
		txn.If, txn.Then = append(txn.If, store.Cond{Key: formatKey}), append(txn.Then, store.Op{Key: formatKey, Value: codec.Encode(format{})})
		if _, err := root.Do(ctx, txn); err != nil {
			return format{}, err
		}
	}
}
