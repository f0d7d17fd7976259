package keeper

import (
	"sync"

	"golang.org/x/sync/errgroup"
)

// inParallel returns the items that were done, and the first failure. That stops no other item.
func inParallel[T any](items []T, atOnce int, do func(T) error) (done []T, _ error) {
	var group errgroup.Group
	var mu sync.Mutex
	group.SetLimit(atOnce)
	for _, item := range items {
		group.Go(func() error {
			err := do(item)
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				done = append(done, item)
			}
			return err
		})
	}
	err := group.Wait()
	return done, err
}
