package admin

import (
	"context"
	"maps"
	"slices"

	"stayline/internal/base/clock"
	"stayline/internal/base/level"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
	"stayline/internal/queues"
)

const queuesAtOnce = 100

// forgetFormerQueues does for the counts of deleted queues what forgetFormerAgents does for statuses.
func (s *provisioningAPI) forgetFormerQueues(ctx context.Context, dir *directory.Snapshot, change directory.Change) error {
	if change.Level < level.Three || change.Restored {
		return nil
	}
	for _, tenant := range change.File.Tenants {
		_, known := dir.Tenant(tenant.Name)
		added := slices.DeleteFunc(slices.Clone(tenant.Queues), func(q directory.Queue) bool { return !known || hasQueue(dir, tenant.Name, q.Extension) })
		for some := range slices.Chunk(added, queuesAtOnce) {
			if err := s.restartCounts(ctx, queues.Centre{Log: s.peers.Ledger, Directory: dir, Tenant: tenant.Name, Now: clock.Now()}, some); err != nil {
				return err
			}
		}
	}
	return nil
}

// restartCounts reads the counts before the provisioning, and so spares those of a queue that another request has just added.
func (s *provisioningAPI) restartCounts(ctx context.Context, centre queues.Centre, added []directory.Queue) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	txns, err := centre.Restarts(ctx, added)
	if err != nil || len(txns) == 0 {
		return err
	}
	dir, err := s.latest(ctx)
	if err != nil {
		return err
	}
	maps.DeleteFunc(txns, func(extension string, _ notes.Txn) bool { return hasQueue(dir, centre.Tenant, extension) })
	_, err = ledger.Notebook{Log: centre.Log}.Commit(ctx, slices.Collect(maps.Values(txns))...)
	return err
}

func hasQueue(dir *directory.Snapshot, tenant, extension string) bool {
	_, exists := dir.Queue(tenant, extension)
	return exists
}
