package archive

import (
	"context"
	"fmt"
	"path/filepath"

	"stayline/internal/store"
)

const (
	// The file grows only while growFree is free, and reuses its own space while reuseFree is. Both are well above
	// what the store's member needs, so that records never cost it its vote.
	growFree  = 192 << 20
	reuseFree = 128 << 20
	// leastStep is what one transaction may take from the disk in any case.
	leastStep = 4 << 20
	// mostAdded bounds the records of one transaction, in bytes. A larger one costs less for each record, since more of
	// them share a page of the index of ids. So an archive that falls behind gets quicker.
	mostAdded = 96 << 20

	pageBytes = 4096
	// A row has entries in four indexes. They take indexBytes, and each may change a page that no other row does.
	indexBytes   = 256
	pagesChanged = 4
)

var errFull = fmt.Errorf("the disk is full: the archive needs %d MiB free", growFree>>20)

// room is the space that the archive has, in bytes.
type room struct {
	free   int // On the disk.
	size   int // Of the file.
	unused int // In the file.
}

func (d *database) room(ctx context.Context) (r room, err error) {
	defer d.noteDamage(&err)
	r.free = int(store.FreeSpace(filepath.Dir(d.path)))
	err = d.writer.QueryRowContext(ctx, `SELECT page_count * page_size, freelist_count * page_size
		FROM pragma_page_count, pragma_freelist_count, pragma_page_size`).Scan(&r.size, &r.unused)
	return r, err
}

// fits says how many of the first rows one transaction may add.
func (r room) fits(rows []row) int {
	bytes, growth := 0, 0
	for n, next := range rows {
		bytes += len(next.Body)
		growth += len(next.Body) + min(len(next.Body), pageBytes) + 2*indexBytes // Pages may be half empty.
		// The new pages are written to the journal and then to the file. The journal also gets each page that changes.
		taken := 2*growth + min((n+1)*pagesChanged*pageBytes, r.size)
		placed := r.free >= growFree || r.free >= reuseFree && growth <= r.unused
		if !placed || n > 0 && (bytes > mostAdded || taken > max(r.free-growFree, leastStep)) {
			return n
		}
	}
	return len(rows)
}

// append adds rows in the ledger's order, with which the archive has held, in as many transactions as the room calls for.
func (d *database) append(ctx context.Context, rows []row, held holding) error {
	for {
		space, err := d.room(ctx)
		if err != nil {
			return err
		}
		n := space.fits(rows)
		if n == len(rows) {
			return d.add(ctx, rows, held)
		} else if n == 0 {
			return errFull
		}
		if err := d.add(ctx, rows[:n], holding{held.Fork, max(d.held.Load().Serial, rows[n].Place.Serial-1)}); err != nil {
			return err
		}
		rows = rows[n:]
	}
}
