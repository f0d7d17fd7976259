package admin

import (
	"context"
	"net/http"

	"stayline/internal/operation/admin/api"
	"stayline/internal/records"
	"stayline/internal/records/sink"
)

func (s *recordsAPI) listRefused(ctx context.Context, in *Paging) (api.Page[records.Refused], error) {
	return scanStore(ctx, s.Store, records.RefusedPrefix, *in, func(refused records.Refused) (records.Refused, bool) { return refused, true })
}

func (s *recordsAPI) resendRefused(ctx context.Context, in *callInput) (none, error) {
	found, err := sink.Resend(ctx, s.Store, in.ID)
	if err == nil && !found {
		err = refuse(http.StatusNotFound, "no record with the id %q is set aside; `stayline refused list` shows them", in.ID)
	}
	return none{}, err
}
