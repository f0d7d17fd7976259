package queues

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
)

// TenantsAtOnce is how many tenants are read together. Each takes a few round trips to a leader that may be far away.
const TenantsAtOnce = 64

// Gather reads the parts of several tenants together, and joins the answers in order.
func Gather[Part, Item any](ctx context.Context, parts []Part, read func(context.Context, Part) ([]Item, error)) ([]Item, error) {
	found := make([][]Item, len(parts))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(TenantsAtOnce)
	for i, part := range parts {
		group.Go(func() (err error) {
			found[i], err = read(ctx, part)
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(found...), err
}
