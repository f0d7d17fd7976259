package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"stayline/internal/base/ident"
	"stayline/internal/records"
)

// bound is a position in the order of end times.
type bound struct {
	ended int64
	id    ident.CallID
}

func parseCursor(cursor string) (bound, error) {
	ended, id, found := strings.Cut(cursor, "_")
	micros, err := strconv.ParseInt(ended, 10, 64)
	if !found || err != nil {
		return bound{}, records.ErrBadCursor
	}
	return bound{micros, ident.CallID(id)}, nil
}

// bounds returns the positions between which a page lies.
func bounds(query records.Query) (low, high bound, _ error) {
	low, high = bound{ended: math.MinInt64}, bound{ended: math.MaxInt64}
	if !query.Since.IsZero() {
		low.ended = query.Since.UnixMicro()
	}
	if !query.Until.IsZero() {
		high.ended = query.Until.UnixMicro()
	}
	if query.Cursor != "" {
		cursor, err := parseCursor(query.Cursor)
		switch {
		case err != nil:
			return low, high, err
		case query.NewestFirst && cursor.ended < high.ended:
			high = cursor
		case !query.NewestFirst && cursor.ended >= low.ended:
			low = cursor
		}
	}
	return low, high, nil
}

// selection turns a query into one range of one index, whatever its filters and however deep its page. With reached,
// it selects the calls of other tenants that came to the query's. It leaves out the records that are replaced.
func selection(query records.Query, reached bool, replaced ...ident.CallID) (statement string, args []any, err error) {
	low, high, err := bounds(query)
	if err != nil {
		return "", nil, err
	}
	order := "ended, id"
	if query.NewestFirst {
		order = "ended DESC, id DESC"
	}
	index, filters := "INDEXED BY by_end", ""
	args = []any{low.ended, low.id, high.ended, high.id}
	if query.Tenant != "" {
		index, filters, args = "INDEXED BY by_tenant", " AND tenant = ?", append(args, query.Tenant)
	}
	if query.ID != "" {
		index, filters, args = "", filters+" AND id = ?", append(args, query.ID)
	}
	if len(replaced) > 0 {
		ids, err := json.Marshal(replaced)
		if err != nil {
			return "", nil, err
		}
		filters, args = filters+" AND id NOT IN (SELECT value FROM json_each(?))", append(args, string(ids))
	}
	clauses, args := " WHERE (ended, id) > (?, ?) AND (ended, id) < (?, ?)"+filters+" ORDER BY "+order+" LIMIT ?", append(args, pageSize(query)+1)
	if reached {
		return "SELECT rev, id, body FROM reached CROSS JOIN (SELECT rev, id, body FROM records) USING (id)" + clauses, args, nil
	}
	return "SELECT rev, id, body FROM records " + index + clauses, args, nil
}

func pageSize(query records.Query) int {
	return min(cmp.Or(max(query.Limit, 0), records.DefaultLimit), records.MaxLimit)
}

func (d *database) selected(ctx context.Context, query records.Query, reached bool, replaced ...ident.CallID) ([]row, error) {
	statement, args, err := selection(query, reached, replaced...)
	if err != nil {
		return nil, err
	}
	rows, err := d.query(ctx, statement, args...)
	if err != nil {
		return nil, err
	}
	return rows, d.checkSelection(ctx, query, reached, rows)
}

// checkSelection checks the range of the index from which the rows came.
func (d *database) checkSelection(ctx context.Context, query records.Query, reached bool, rows []row) error {
	low, high, err := bounds(query)
	if err != nil {
		return err
	}
	if n := pageOf(rows, pageSize(query)); n < len(rows) {
		next, err := rows[n].decode()
		if err != nil {
			return err
		}
		if end := (bound{next.EndedAt.UnixMicro(), next.ID}); query.NewestFirst {
			low = end
		} else {
			high = end
		}
	}
	used := byTenant
	switch {
	case query.ID != "":
		return d.checkRange(ctx, byID, key{query.ID}, key{query.ID})
	case query.Tenant == "":
		return d.checkRange(ctx, byEnd, key{low.ended, low.id}, key{high.ended, high.id})
	case reached:
		used = byReachedTenant
	}
	return d.checkRange(ctx, used, key{query.Tenant, low.ended, low.id}, key{query.Tenant, high.ended, high.id})
}

func (a *Archive) list(ctx context.Context, query records.Query) (records.Packed, error) {
	var unstored unfiled
	db, now, err := a.collect(ctx)
	if db != nil && errors.Is(err, errFull) {
		unstored, err = db.waiting.selected(ctx, db, now, query)
	}
	if err != nil {
		return records.Packed{}, err
	}
	return db.list(ctx, query, unstored)
}

func (d *database) list(ctx context.Context, query records.Query, unstored unfiled) (page records.Packed, err error) {
	defer d.noteDamage(&err)
	rows, err := d.selected(ctx, query, false, unstored.replaced...)
	if err == nil && query.Tenant != "" {
		rows, err = d.withReached(ctx, query, rows, unstored.replaced)
	}
	if err == nil {
		rows, err = merge(query, rows, unstored.rows)
	}
	if err != nil {
		return page, err
	}
	n := pageOf(rows, pageSize(query))
	if n < len(rows) {
		last, err := rows[n-1].decode()
		if err != nil {
			return page, err
		}
		page.Next = fmt.Sprintf("%d_%s", last.EndedAt.UnixMicro(), last.ID)
	}
	page.Records = bodies(rows[:n])
	if query.Tenant != "" {
		err = narrow(page.Records, query.Tenant)
	}
	return page, err
}
