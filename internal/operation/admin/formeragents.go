package admin

import (
	"context"
	"strings"

	"golang.org/x/sync/errgroup"

	"stayline/internal/base/level"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
)

const tenantsAtOnce = 16

// forgetFormerAgents deletes the statuses that deleted phones have left at the extensions to which an accepted change adds phones.
// That is done before the addition, since a crash could cut it off after the deletion.
func (s *provisioningAPI) forgetFormerAgents(ctx context.Context, dir *directory.Snapshot, change directory.Change) error {
	if change.Level < level.Two || change.Restored {
		return nil
	}
	added := map[string]map[string]bool{}
	note := func(tenant, extension string) {
		if _, known := dir.Tenant(tenant); known && dir.Stored(directory.Ref{Kind: directory.KindPhone, Tenant: tenant, Name: extension}) == nil {
			if added[tenant] == nil {
				added[tenant] = map[string]bool{}
			}
			added[tenant][extension] = true
		}
	}
	for _, tenant := range change.File.Tenants {
		for _, phone := range tenant.Phones {
			note(tenant.Name, phone.Extension)
		}
	}
	for _, row := range change.Phones {
		note(row.Tenant, row.Extension)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(tenantsAtOnce)
	for tenant, extensions := range added {
		group.Go(func() error { return s.forgetAgents(ctx, notes.TenantOf(dir, tenant), extensions) })
	}
	return group.Wait()
}

// forgetAgents reads the notes before the provisioning, and so spares those of a phone that another request has just added.
func (s *provisioningAPI) forgetAgents(ctx context.Context, tenant notes.Tenant, extensions map[string]bool) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	book, left := ledger.Notebook{Log: s.peers.Ledger}, map[string]notes.Txn{}
	for note, err := range ledger.EachNote(ctx, book, tenant.Agent("")) {
		if err != nil {
			return err
		}
		if agent, _, _ := strings.Cut(strings.TrimPrefix(note.Key, tenant.Agent("")), "/"); extensions[agent] {
			left[agent] = notes.Txn{If: append(left[agent].If, notes.Condition{Key: note.Key, Value: note.Value}), Put: append(left[agent].Put, notes.Note{Key: note.Key})}
		}
	}
	if len(left) == 0 {
		return nil
	}
	dir, err := s.latest(ctx)
	if err != nil {
		return err
	}
	var txns []notes.Txn
	for agent, txn := range left {
		if _, exists := dir.Phone(tenant.Name, agent); !exists {
			txns = append(txns, txn)
		}
	}
	_, err = book.Commit(ctx, txns...)
	return err
}
