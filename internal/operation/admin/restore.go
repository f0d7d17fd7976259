package admin

import (
	"context"
	"net/http"

	"stayline/internal/operation/admin/api"
	"stayline/internal/records"
	"stayline/internal/records/archive"
)

const maxRestoreBytes = 64 << 20

func (s *selfAPI) identity(context.Context, *none) (api.Identity, error) {
	identity := api.Identity{ID: s.Secret.ClusterID()}
	for _, secret := range s.Secret.Storing() {
		if id := secret.ClusterID(); id != identity.ID {
			identity.Others = append(identity.Others, id)
		}
	}
	return identity, nil
}

func (s *recordsAPI) restoreRecords(ctx context.Context, in *body[[]records.Record]) (*none, error) {
	for i, record := range in.Body {
		if err := record.Check(); err != nil {
			return nil, refuse(http.StatusUnprocessableEntity, "nothing was added: record %d: %v", i+1, err)
		}
	}
	return nil, archive.Restore(ctx, s.Ledger, in.Body)
}
