package archive

import (
	"context"
	"database/sql"
	"fmt"
)

// A page that the disk has taken back to an earlier state is sound in itself, and only lacks entries. So the entries of each
// index are also counted, span by span, in other pages. Triggers keep the counts, so that any build which writes the file does.
// A span gets its count at its first new entry, and is not checked before.

// tally says how an index's entries are counted.
type tally struct {
	// An entry's span is its column shifted right by so many bits.
	column string
	bits   int
	// byTenant says that the index begins with the tenant, and each has its own counts.
	byTenant bool
}

const (
	serialBits = 8
	endBits    = 26 // About a minute.
)

var tallied = []index{bySerial, byEnd, byTenant, byReachedTenant}

func tallySchema() string {
	schema := `CREATE TABLE IF NOT EXISTS tallies (name TEXT, tenant TEXT, span INTEGER, n INTEGER NOT NULL, PRIMARY KEY (name, tenant, span)) STRICT, WITHOUT ROWID;`
	for _, x := range tallied {
		schema += fmt.Sprintf(`
CREATE TRIGGER IF NOT EXISTS %[1]s_added AFTER INSERT ON %[2]s BEGIN %[3]s END;
CREATE TRIGGER IF NOT EXISTS %[1]s_deleted AFTER DELETE ON %[2]s BEGIN %[4]s END;
CREATE TRIGGER IF NOT EXISTS %[1]s_moved AFTER UPDATE OF %[5]s ON %[2]s BEGIN %[4]s %[3]s END;`, x.name, x.table, x.countIn(), x.countOut(), x.tally.column)
	}
	return schema
}

// spanOf returns the tenant and the span of a trigger's row, and the condition that finds their count.
func (x index) spanOf(row string) (tenant, span, where string) {
	if tenant = "''"; x.tally.byTenant {
		tenant = row + ".tenant"
	}
	span = fmt.Sprintf("(%s.%s >> %d)", row, x.tally.column, x.tally.bits)
	return tenant, span, fmt.Sprintf("name = '%s' AND tenant = %s AND span = %s", x.name, tenant, span)
}

func (x index) countIn() string {
	tenant, span, where := x.spanOf("new")
	return fmt.Sprintf(`UPDATE tallies SET n = n + 1 WHERE %s; INSERT INTO tallies SELECT '%s', %s, %s, %s WHERE changes() = 0;`, where, x.name, tenant, span, x.entries(tenant, span))
}

func (x index) countOut() string {
	_, _, where := x.spanOf("old")
	return fmt.Sprintf(`UPDATE tallies SET n = n - 1 WHERE %[1]s; DELETE FROM tallies WHERE %[1]s AND n = 0;`, where)
}

// entries is how many the index has in a span.
func (x index) entries(tenant, span string) string {
	where := fmt.Sprintf("i.%s BETWEEN %s << %d AND (%[2]s << %[3]d) + %d", x.tally.column, span, x.tally.bits, 1<<x.tally.bits-1)
	if x.tally.byTenant {
		where += " AND i.tenant = " + tenant
	}
	return fmt.Sprintf("(SELECT count(*) FROM %s i INDEXED BY %s WHERE %s)", x.table, x.name, where)
}

// checkTally fails if a span from one key's to the other's has not as many entries as were counted. Without keys it checks all.
func (x index) checkTally(ctx context.Context, db *sql.DB, low, high key) error {
	if x.tally.column == "" {
		return nil
	}
	where, args := "", []any{x.name}
	if low != nil {
		if !x.tally.byTenant {
			low, high = append(key{""}, low...), append(key{""}, high...)
		}
		where, args = "AND tenant = ? AND span BETWEEN ? >> ? AND ? >> ?", append(args, low[0], low[1], x.tally.bits, high[1], x.tally.bits)
	}
	var differs bool
	statement := fmt.Sprintf(`SELECT EXISTS (SELECT 1 FROM tallies t WHERE name = ? %s AND n IS NOT %s)`, where, x.entries("t.tenant", "t.span"))
	if err := db.QueryRowContext(ctx, statement, args...).Scan(&differs); err != nil || !differs {
		return err
	}
	return fmt.Errorf("%w: the index %s has not as many entries as it was given", errDamaged, x.name)
}
