package archive

import (
	"cmp"
	"context"
	"database/sql"
	"slices"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/records"
)

// A call between tenants is stored once, under the caller's tenant, and indexed under each tenant that it reached.

func addReached(ctx context.Context, tx *sql.Tx, record *records.Record) error {
	for _, reached := range record.Reached {
		if _, err := tx.ExecContext(ctx, `INSERT OR IGNORE INTO reached VALUES (?, ?, ?)`, record.EndedAt.UnixMicro(), record.ID, reached.Tenant); err != nil {
			return err
		}
	}
	return nil
}

// withReached merges the calls that reached a tenant into those of its own.
func (d *database) withReached(ctx context.Context, query records.Query, own []row, replaced []ident.CallID) ([]row, error) {
	reached, err := d.selected(ctx, query, true, replaced...)
	if err != nil {
		return nil, err
	}
	return merge(query, own, reached) // A restored record may name its own tenant, and so be in both.
}

// merge puts two selections in the query's order, with each record once.
func merge(query records.Query, selected, more []row) ([]row, error) {
	if len(more) == 0 {
		return selected, nil
	}
	rows, ended := slices.Concat(selected, more), map[ident.CallID]time.Time{}
	for _, r := range rows {
		heading, err := codec.Decode[records.Heading](r.Body)
		if err != nil {
			return nil, r.damaged(err)
		}
		ended[r.Place.ID] = heading.EndedAt
	}
	slices.SortFunc(rows, func(a, b row) int {
		if query.NewestFirst {
			a, b = b, a
		}
		return cmp.Or(ended[a.Place.ID].Compare(ended[b.Place.ID]), cmp.Compare(a.Place.ID, b.Place.ID))
	})
	return slices.CompactFunc(rows, func(a, b row) bool { return a.Place.ID == b.Place.ID }), nil
}

// narrow leaves in each record only one tenant's part.
func narrow(stored [][]byte, tenant string) error {
	for i, body := range stored {
		heading, err := codec.Decode[records.Heading](body)
		if err != nil {
			return err
		}
		if len(heading.Reached) > 0 || heading.HiddenFrom != "" {
			record, err := codec.Decode[records.Record](body)
			if err != nil {
				return err
			}
			stored[i] = codec.Encode(record.For(tenant))
		}
	}
	return nil
}
