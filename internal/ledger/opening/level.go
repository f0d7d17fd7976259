package opening

import (
	"context"

	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/store"
	"stayline/internal/store/replica"
)

// ReachFloor raises the ledger's level, and then the cluster's, to the cluster's floor. Any node may do so at any time.
func ReachFloor(ctx context.Context, root store.Client, log replica.Log) error {
	view, err := readView(ctx, root)
	if err != nil || view.Floor == 0 {
		return err
	}
	if _, err = ledger.Do(ctx, log, &ledger.Raise{To: view.Floor}); err == nil && view.Level < view.Floor {
		_, err = root.Do(ctx, view.RaiseLevel())
	}
	return err
}

// ReachOldest raises a cluster that is below level.Oldest to that level, unless refuse objects to its view.
func ReachOldest(ctx context.Context, root store.Client, log replica.Log, refuse func(context.Context, *cluster.View) error) error {
	view, err := readView(ctx, root)
	if err != nil {
		return err
	}
	if view.Floor < level.Oldest {
		if err := refuse(ctx, view); err != nil {
			return err
		}
		if _, err := root.Do(ctx, view.RaiseFloor(level.Oldest)); err != nil {
			return err
		}
	}
	return ReachFloor(ctx, root, log)
}
