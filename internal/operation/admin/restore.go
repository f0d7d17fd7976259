package admin

import (
	"context"
	"net/http"

	"stayline/internal/base/level"
	"stayline/internal/operation/admin/api"
	"stayline/internal/records"
	"stayline/internal/records/archive"
)

const maxRestoreBytes = 64 << 20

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
