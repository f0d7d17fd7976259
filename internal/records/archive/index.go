package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
)

// index is one of the file's indexes. They have no checksums, so each read compares the entries that it relied on with the table.
type index struct {
	table, name, columns string
	// sound is a condition that holds for an undamaged entry i.
	sound string
	tally tally // Zero for one that is never read by range.
}

// key has a value for each column of an index.
type key []any

var (
	byID     = indexOfRecords("sqlite_autoindex_records_1", "id", "i.id", tally{})
	bySerial = indexOfRecords("by_rev", "rev, id", "i.rev, i.id", tally{"rev", serialBits, false})
	byEnd    = indexOfRecords("by_end", "ended, id", "i.ended, i.id", tally{"ended", endBits, false})
	byTenant = indexOfRecords("by_tenant", "tenant, ended, id", "i.tenant, i.ended, i.id", tally{"ended", endBits, true})

	byReachedTenant = index{"reached", "reached_by_tenant", "tenant, ended, id", `
		EXISTS (SELECT 1 FROM reached WHERE ended = i.ended AND id = i.id AND +tenant = i.tenant) AND
		EXISTS (SELECT 1 FROM records INDEXED BY sqlite_autoindex_records_1 WHERE id = i.id AND ended = i.ended)`, tally{"ended", endBits, true}}
)

func indexOfRecords(name, columns, entry string, counted tally) index {
	return index{"records", name, columns, "EXISTS (SELECT 1 FROM records NOT INDEXED WHERE rowid = i.rowid AND (" + columns + ") = (" + entry + "))", counted}
}

// checkRange fails if an entry from low to high, or next to them, is damaged or missing. A scan passes over an entry whose damaged key is
// before its start, and ends at one whose key is past its end. So there is one from each side, and neither has an end.
func (d *database) checkRange(ctx context.Context, x index, low, high key) (err error) {
	defer d.noteDamage(&err)
	parameters := [...][2]string{{"?1", "?2"}, {"?1, ?2", "?3, ?4"}, {"?1, ?2, ?3", "?4, ?5, ?6"}}[len(low)-1]
	scan := func(onward, from, to, order string) string {
		return fmt.Sprintf(`coalesce((SELECT %[1]s FROM %[2]s i INDEXED BY %[3]s WHERE (%[4]s) %[5]s= (%[6]s)
			AND (NOT (%[1]s) OR (%[4]s) %[5]s (%[7]s)) ORDER BY %[8]s LIMIT 1), true)`, x.sound, x.table, x.name, x.columns, onward, from, to, order)
	}
	up := scan(">", parameters[0], parameters[1], x.columns)
	down := scan("<", parameters[1], parameters[0], strings.ReplaceAll(x.columns, ",", " DESC,")+" DESC")
	var sound bool
	if err := d.reader.QueryRowContext(ctx, "SELECT "+up+" AND "+down, slices.Concat(low, high)...).Scan(&sound); err != nil {
		return err
	} else if sound {
		return cmp.Or(d.checkPages(ctx, x, low, high), x.checkTally(ctx, d.reader, low, high))
	}
	return fmt.Errorf("%w: the index %s disagrees with the records", errDamaged, x.name)
}
