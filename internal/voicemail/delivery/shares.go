package delivery

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"stayline/internal/ledger/notes"
)

// tenantShare is how many of a sender's slots one tenant may fill.
const tenantShare = 16

// shares keeps a tenant's slow receiver from holding up the others. The zero value is ready.
type shares struct{ byTenant sync.Map }

// take waits for a place in the share of the tenant that a key belongs to. Once ctx has ended, it takes only one that is free.
func (s *shares) take(ctx context.Context, key string) (release func(), taken bool) {
	tenant, _, _ := notes.ParseKey(key)
	stored, _ := s.byTenant.LoadOrStore(tenant.Name, semaphore.NewWeighted(tenantShare))
	share := stored.(*semaphore.Weighted)
	return func() { share.Release(1) }, share.TryAcquire(1) || share.Acquire(ctx, 1) == nil
}
