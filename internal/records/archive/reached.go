package archive

import (
	"cmp"
	"context"
	"database/sql"
	"slices"

	"stayline/internal/base/codec"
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

// tenantsView merges the calls that reached a tenant into a page of its own, and leaves in each only that tenant's part.
func (d *database) tenantsView(ctx context.Context, query records.Query, own []row) ([]row, error) {
	reached, err := d.selected(ctx, query, true)
	if err != nil {
		return nil, err
	}
	type viewed struct {
		row
		records.Heading
	}
	all := make([]viewed, 0, len(own)+len(reached))
	for _, r := range append(own, reached...) {
		heading, err := codec.Decode[records.Heading](r.Body)
		if err != nil {
			return nil, err
		}
		if len(heading.Reached) > 0 {
			record, err := codec.Decode[records.Record](r.Body)
			if err != nil {
				return nil, err
			}
			r.Body = codec.Encode(record.For(query.Tenant))
		}
		all = append(all, viewed{r, heading})
	}
	slices.SortFunc(all, func(a, b viewed) int {
		if query.NewestFirst {
			a, b = b, a
		}
		return cmp.Or(a.EndedAt.Compare(b.EndedAt), cmp.Compare(a.Place.ID, b.Place.ID))
	})
	rows := make([]row, len(all))
	for i, v := range all {
		rows[i] = v.row
	}
	return rows, nil
}
