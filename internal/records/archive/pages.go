package archive

import (
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
)

// An entry that an index has lost cannot be compared with its row. But the damage leaves a trace beside it: a page has bytes
// that belong to no entry, or other entries stand out of order in its place.

// checkPages fails if entries from low to high may be missing.
func (d *database) checkPages(ctx context.Context, x index, low, high key) error {
	tx, err := d.reader.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback() }()
	w := walk{tx: tx, index: x, pages: map[int64]bool{}}
	var root int64
	if err := tx.QueryRowContext(ctx, `SELECT rootpage, page_size FROM sqlite_schema, pragma_page_size WHERE name = ?`, x.name).Scan(&root, &w.pageBytes); err != nil {
		return err
	}
	w.pages[root] = true
	if err := cmp.Or(w.cross(ctx, low, high, upwards), w.cross(ctx, high, low, downwards)); err != nil {
		return err
	}
	for number := range w.pages {
		var page indexPage
		if err := tx.QueryRowContext(ctx, `SELECT data FROM sqlite_dbpage WHERE pgno = ?`, number).Scan(&page); err != nil {
			return err
		} else if !page.addsUp() {
			return fmt.Errorf("%w: page %d of the index %s has lost entries", errDamaged, number, x.name)
		}
	}
	return nil
}

type direction struct {
	sign          int
	onward, order string
}

var upwards, downwards = direction{1, ">=", " ASC"}, direction{-1, "<=", " DESC"}

// walk notes the pages of an index that it meets.
type walk struct {
	tx *sql.Tx
	index
	pageBytes int64
	pages     map[int64]bool
}

// cross checks the order of the entries from one key to another, and beyond that until it has left a page.
func (w walk) cross(ctx context.Context, from, to key, way direction) error {
	found, err := w.tx.QueryContext(ctx, fmt.Sprintf(`SELECT sqlite_offset(id), %[1]s FROM %[2]s INDEXED BY %[3]s WHERE (%[1]s) %[4]s (%[5]s) ORDER BY %[6]s`,
		w.columns, w.table, w.name, way.onward, strings.Repeat(", ?", len(from))[2:], strings.ReplaceAll(w.columns, ",", way.order+",")+way.order), from...)
	if err != nil {
		return err
	}
	defer func() { _ = found.Close() }()
	var offset, beyond int64
	var last key
	entry, into := make(key, len(from)), []any{&offset}
	for i := range entry {
		into = append(into, &entry[i])
	}
	for to = to.plain(); found.Next(); last = append(last[:0], entry...) {
		if err := found.Scan(into...); err != nil {
			return scanFailure(ctx, err)
		}
		if last != nil && entry.compare(last) != way.sign {
			return fmt.Errorf("%w: the index %s is out of order", errDamaged, w.name)
		}
		page := offset/w.pageBytes + 1
		if w.pages[page] = true; beyond != 0 && page != beyond {
			break
		} else if entry.compare(to) == way.sign {
			beyond = page
		}
	}
	return found.Err()
}

// plain returns the key with the types that a scan gives.
func (k key) plain() (plain key) {
	for _, value := range k {
		converted, _ := driver.DefaultParameterConverter.ConvertValue(value) // Each is a number or a text.
		plain = append(plain, converted)
	}
	return plain
}

// compare takes plain keys.
func (k key) compare(other key) int {
	return slices.CompareFunc(k, other, func(a, b any) int {
		numberA, _ := a.(int64)
		numberB, _ := b.(int64)
		textA, _ := a.(string)
		textB, _ := b.(string)
		return cmp.Or(cmp.Compare(numberA, numberB), cmp.Compare(textA, textB))
	})
}

// indexPage is in the form of https://sqlite.org/fileformat.html#b_tree_pages.
type indexPage []byte

// word is 0 outside the page.
func (p indexPage) word(at int) int {
	if at+2 > len(p) {
		return 0
	}
	return int(binary.BigEndian.Uint16(p[at:]))
}

// addsUp reports whether the page's cells and its free space fill the area that its header gives them.
func (p indexPage) addsUp() bool {
	const interior = 2
	header, child := 8, 0
	if p[0] == interior {
		header, child = 12, 4
	}
	free, cells, area, fragments := p.word(1), p.word(3), len(p)-p.word(5), int(p[7])
	for area -= fragments; free != 0 && area > 0; free = p.word(free) {
		area -= max(p.word(free+2), 1)
	}
	for i := range cells {
		area -= child + p.cellBytes(p.word(header+2*i)+child)
	}
	return area == 0
}

// cellBytes returns what a key takes of the page, with its length and any number of a page for the rest.
func (p indexPage) cellBytes(at int) (size int) {
	const longestLength, overflowNumber = 5, 4
	length := 0
	for more := true; more && size < longestLength && at+size < len(p); size++ {
		length, more = length<<7|int(p[at+size]&0x7f), p[at+size] >= 0x80
	}
	most, least := (len(p)-12)*64/255-23, (len(p)-12)*32/255-23
	if length <= most {
		return size + length
	}
	if local := least + (length-least)%(len(p)-overflowNumber); local <= most {
		return size + local + overflowNumber
	}
	return size + least + overflowNumber
}
