package archive

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"strings"

	"stayline/internal/base/codec"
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

// selection turns a query into one range of one index, whatever its filters and however deep its page.
func selection(query records.Query) (clauses string, args []any, err error) {
	low, high, order := bound{ended: math.MinInt64}, bound{ended: math.MaxInt64}, "ended, id"
	if !query.Since.IsZero() {
		low.ended = query.Since.UnixMicro()
	}
	if !query.Until.IsZero() {
		high.ended = query.Until.UnixMicro()
	}
	if query.NewestFirst {
		order = "ended DESC, id DESC"
	}
	if query.Cursor != "" {
		cursor, err := parseCursor(query.Cursor)
		switch {
		case err != nil:
			return "", nil, err
		case query.NewestFirst && cursor.ended < high.ended:
			high = cursor
		case !query.NewestFirst && cursor.ended >= low.ended:
			low = cursor
		}
	}
	index, filters := "INDEXED BY by_end", ""
	args = []any{low.ended, low.id, high.ended, high.id}
	if query.Tenant != "" {
		index, filters, args = "INDEXED BY by_tenant", " AND tenant = ?", append(args, query.Tenant)
	}
	if query.ID != "" {
		index, filters, args = "", filters+" AND id = ?", append(args, query.ID)
	}
	return index + " WHERE (ended, id) > (?, ?) AND (ended, id) < (?, ?)" + filters + " ORDER BY " + order, args, nil
}

func (d *database) list(ctx context.Context, query records.Query) (page records.Packed, err error) {
	limit := records.DefaultLimit
	if query.Limit > 0 {
		limit = min(query.Limit, records.MaxLimit)
	}
	clauses, args, err := selection(query)
	if err != nil {
		return page, err
	}
	rows, err := d.query(ctx, clauses+" LIMIT ?", append(args, limit+1)...)
	if err != nil {
		return page, err
	}
	if page.Records = bodies(rows[:min(limit, len(rows))]); len(rows) <= limit {
		return page, nil
	}
	last, err := codec.Decode[records.Record](rows[limit-1].Body)
	page.Next = fmt.Sprintf("%d_%s", last.EndedAt.UnixMicro(), last.ID)
	return page, err
}
