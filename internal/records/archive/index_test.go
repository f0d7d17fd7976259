package archive

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/records"
)

const indexedCount, indexedPage = 24, 7

// readings returns what a copy and each kind of export give, page by page. One that finds the file damaged gives nil.
func readings(t *testing.T, path string) (all [][][]byte) {
	db, err := openDatabase(path)
	nettest.Must(t, err)
	defer func() { nettest.Must(t, db.close()) }()
	note := func(read [][]byte, err error) {
		if errors.Is(err, errDamaged) && db.damaged() != nil {
			read, err = nil, nil
		}
		nettest.Must(t, err)
		all = append(all, read)
	}
	read, page := [][]byte{}, []row{{}}
	for more := true; more && err == nil && len(read) <= indexedCount; {
		page, more, err = db.after(t.Context(), page[len(page)-1].Place, indexedCount+1, indexedPage)
		read = append(read, bodies(page)...)
	}
	note(read, err)
	for _, query := range []records.Query{{}, {NewestFirst: true}, {Tenant: "acme"}, {Tenant: "beta"}, {ID: "call-12"}} {
		query.Limit, query.Since, query.Until = indexedPage, time.Unix(1e9, 0), time.Unix(1e9+indexedCount, 0)
		read, err = [][]byte{}, nil
		for more := true; more && err == nil && len(read) <= indexedCount; more = query.Cursor != "" {
			var listed records.Packed
			listed, err = db.list(t.Context(), query, unfiled{})
			read, query.Cursor = append(read, listed.Records...), listed.Next
		}
		note(read, err)
	}
	return all
}

func TestAFlippedBitInAnIndexGivesAnErrorOrTheRightRecords(t *testing.T) {
	path := filepath.Join(t.TempDir(), fileName)
	db, err := openDatabase(path)
	nettest.Must(t, err)
	_, err = db.prepare(t.Context())
	nettest.Must(t, err)
	var rows []row
	for i := range int64(indexedCount) {
		record := records.Record{ID: ident.CallID(fmt.Sprintf("call-%02d", i)), Tenant: "acme", EndedAt: time.Unix(1e9+i, 0), Reached: []records.Reached{{Tenant: "beta"}}}
		rows = append(rows, row{Place: place{Serial: ident.Serial(i + 2)}, Body: codec.Encode(record)})
	}
	nettest.Must(t, db.add(t.Context(), rows, holding{Serial: indexedCount + 1}))
	const pageBytes = 4096
	var ends []int
	for _, name := range []string{"sqlite_autoindex_records_1", "by_rev", "by_end", "by_tenant", "reached_by_tenant"} {
		var root int
		nettest.Must(t, db.reader.QueryRowContext(t.Context(), `SELECT rootpage FROM sqlite_schema WHERE name = ?`, name).Scan(&root))
		ends = append(ends, root*pageBytes)
	}
	nettest.Must(t, db.close())
	file, err := os.ReadFile(path)
	nettest.Must(t, err)
	want, random, noticed := readings(t, path), rand.New(rand.NewPCG(1, 2)), 0
	for round := range 150 {
		end := ends[round%len(ends)]
		first := end - pageBytes + bytes.Index(file[end-pageBytes:end], []byte("call-")) // Entries fill a page from its end.
		damaged, at, bit := bytes.Clone(file), first+random.IntN(end-first), random.IntN(8)
		damaged[at] ^= 1 << bit
		nettest.Must(t, os.WriteFile(path, damaged, 0o600))
		for kind, got := range readings(t, path) {
			if got == nil {
				noticed++
			} else if !slices.EqualFunc(got, want[kind], bytes.Equal) {
				t.Errorf("with bit %d of byte %d flipped, reading %d gives %d records, which are not the %d stored", bit, at, kind, len(got), len(want[kind]))
			}
		}
	}
	if noticed == 0 || slices.ContainsFunc(want, func(read [][]byte) bool { return len(read) == 0 }) {
		t.Errorf("%d readings noticed damage, or one of the sound file gave nothing", noticed)
	}
}
