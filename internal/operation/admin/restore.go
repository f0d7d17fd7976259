package admin

import (
	"context"
	"net/http"

	"stayline/internal/base/codec"
	"stayline/internal/base/level"
	"stayline/internal/operation/admin/api"
	"stayline/internal/records"
	"stayline/internal/records/archive"
	"stayline/internal/store"
)

const (
	maxRestoreBytes = 64 << 20
	restorationKey  = "restoration"
	maxBackupName   = 255
)

func (s *selfAPI) identity(ctx context.Context, _ *none) (api.Identity, error) {
	current, err := s.upgrade.level(ctx)
	identity := api.Identity{ID: s.Secret.ClusterID(), Level: current}
	for _, secret := range s.Secret.Storing() {
		if id := secret.ClusterID(); id != identity.ID {
			identity.Others = append(identity.Others, id)
		}
	}
	return identity, err
}

func (s *recordsAPI) restoreRecords(ctx context.Context, in *body[[]records.Record]) (*none, error) {
	for i, record := range in.Body {
		if err := record.Check(); err != nil {
			return nil, refuse(http.StatusUnprocessableEntity, "nothing was added: record %d: %v", i+1, err)
		}
	}
	err := s.upgrade.allows(ctx, func(l level.Level) error {
		if err := level.Check(l, in.Body); err != nil {
			return refuse(http.StatusConflict, "nothing was added: records.%v", err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return nil, archive.Restore(ctx, s.Ledger, in.Body)
}

// markRestore keeps a cluster to one backup, since a second one would only add to the first.
func (s *provisioningAPI) markRestore(ctx context.Context, in *body[api.Restoration]) (known api.Restoration, _ error) {
	if in.Body.Backup == "" || len(in.Body.Backup) > maxBackupName {
		return known, refuse(http.StatusUnprocessableEntity, "backup must have between 1 and %d bytes", maxBackupName)
	}
	err := s.upgrade.needs(ctx, level.Three, "the mark of a restore")
	for read := (store.Cond{Key: restorationKey}); err == nil; {
		var result store.Result
		result, err = s.Store.Do(ctx, store.Txn{
			If: []store.Cond{read}, Then: []store.Op{{Key: restorationKey, Value: codec.Encode(in.Body)}}, Reads: []store.Query{{Key: restorationKey}},
		})
		if err != nil {
			break
		}
		entry := result.Pages[0].Entries[0]
		switch known, err = codec.Decode[api.Restoration](entry.Value); {
		case err != nil:
		case known.Backup != in.Body.Backup:
			err = refuse(http.StatusConflict, "nothing was restored: this cluster has taken another backup, that of %s; "+
				"make a new cluster with `stayline init`, or add just the records with --records-only", known.Backup)
		case known.Settled || !in.Body.Settled:
			return known, nil
		}
		read.Rev = entry.Rev
	}
	return known, err
}
