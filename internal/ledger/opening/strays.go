package opening

import (
	"context"
	"maps"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/store"
	"stayline/internal/store/replica"
)

// listStrayOwners puts servers back into the view, fenced, that the root store does not list although the ledger has
// calls of theirs. That happens when a member is forced to go on alone, since each of its logs may lack its own last
// writes. The survivors then take the calls over, and each gets its record.
func listStrayOwners(ctx context.Context, root store.Client, log replica.Log) error {
	for {
		// A server joins before its first call and is removed after its last, so one that is in neither view is a stray.
		before, err := readView(ctx, root)
		if err != nil {
			return err
		}
		census, err := ledger.Get(ctx, log, &ledger.Count{})
		if err != nil {
			return err
		}
		view, err := readView(ctx, root)
		if err != nil {
			return err
		}
		strays := slices.DeleteFunc(slices.Sorted(maps.Keys(census.Calls)), func(owner ident.Incarnation) bool {
			return before.Servers[owner].Rev != 0 || view.Servers[owner].Rev != 0
		})
		if len(strays) == 0 {
			return nil
		}
		if result, err := root.Do(ctx, view.ListFenced(strays)); err != nil || result.OK {
			return err
		}
	}
}

func readView(ctx context.Context, root store.Client) (*cluster.View, error) {
	result, err := root.Do(ctx, store.Txn{Reads: []store.Query{{Key: cluster.Prefix, Prefix: true}}})
	if err != nil {
		return nil, err
	}
	return new(cluster.View).With(result.Rev, result.Pages[0].Entries)
}
