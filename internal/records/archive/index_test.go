package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/records"
)

// readings returns what a copy and each kind of export give, page by page. One that finds the file damaged gives nil.
func readings(t *testing.T, path string, indexedCount, indexedPage int) (all [][][]byte) {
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
		page, more, err = db.after(t.Context(), page[len(page)-1].Place, ident.Serial(indexedCount+1), indexedPage)
		read = append(read, bodies(page)...)
	}
	note(read, err)
	for _, query := range []records.Query{{}, {NewestFirst: true}, {Tenant: "acme"}, {Tenant: "beta"}, {ID: "call-12"}} {
		query.Limit, query.Since, query.Until = indexedPage, time.Unix(1e9, 0), time.Unix(1e9+int64(indexedCount), 0)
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

// indexed makes an archive, and returns its contents and where the root page of each index ends.
func indexed(t *testing.T, count int) (path string, file []byte, ends []int) {
	path = filepath.Join(t.TempDir(), fileName)
	db, err := openDatabase(path)
	nettest.Must(t, err)
	_, err = db.prepare(t.Context())
	nettest.Must(t, err)
	var rows []row
	for i := range int64(count) {
		record := records.Record{ID: ident.CallID(fmt.Sprintf("call-%02d", i)), Tenant: "acme", EndedAt: time.Unix(1e9+i, 0), Reached: []records.Reached{{Tenant: "beta"}}}
		rows = append(rows, row{Place: place{Serial: ident.Serial(i + 2)}, Body: codec.Encode(record)})
	}
	nettest.Must(t, db.add(t.Context(), rows, holding{Serial: ident.Serial(count + 1)}))
	for _, name := range []string{"sqlite_autoindex_records_1", "by_rev", "by_end", "by_tenant", "reached_by_tenant"} {
		var root int
		nettest.Must(t, db.reader.QueryRowContext(t.Context(), `SELECT rootpage FROM sqlite_schema WHERE name = ?`, name).Scan(&root))
		ends = append(ends, root*pageBytes)
	}
	nettest.Must(t, db.close())
	file, err = os.ReadFile(path)
	nettest.Must(t, err)
	return path, file, ends
}

func TestAFlippedBitInAnIndexGivesAnErrorOrTheRightRecords(t *testing.T) {
	path, file, ends := indexed(t, 24)
	want, random, noticed := readings(t, path, 24, 7), rand.New(rand.NewPCG(1, 2)), 0
	for round := range 150 {
		end := ends[round%len(ends)]
		first := end - pageBytes + bytes.Index(file[end-pageBytes:end], []byte("call-")) // Entries fill a page from its end.
		damaged, at, bit := bytes.Clone(file), first+random.IntN(end-first), random.IntN(8)
		damaged[at] ^= 1 << bit
		nettest.Must(t, os.WriteFile(path, damaged, 0o600))
		for kind, got := range readings(t, path, 24, 7) {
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

func TestAnIndexThatHasLostEntriesGivesAnErrorOrTheRightRecords(t *testing.T) {
	const count, perPage = 900, 500
	path, file, ends := indexed(t, count)
	want, be := readings(t, path, count, perPage), binary.BigEndian
	for index, end := range ends {
		root := end - pageBytes
		firstChild, lastChild := root+int(be.Uint16(file[root+12:])), root+8
		first, last := int(be.Uint32(file[firstChild:])-1)*pageBytes, int(be.Uint32(file[lastChild:])-1)*pageBytes
		shorten := func(page int) func([]byte) {
			return func(f []byte) { be.PutUint16(f[page+3:], be.Uint16(f[page+3:])/8) }
		}
		for name, damage := range map[string]func([]byte){
			"the first leaf's count":        shorten(first),
			"the last leaf's count":         shorten(last),
			"the root's count":              func(f []byte) { f[root+4]-- },
			"a cell in place of the next":   func(f []byte) { copy(f[first+20:][:2], f[first+18:]) },
			"a later page in the first's":   func(f []byte) { copy(f[firstChild:][:4], f[lastChild:]) },
			"an earlier page in the last's": func(f []byte) { copy(f[lastChild:][:4], f[firstChild:]) },
		} {
			damaged := bytes.Clone(file)
			damage(damaged)
			nettest.Must(t, os.WriteFile(path, damaged, 0o600))
			for kind, got := range readings(t, path, count, perPage) {
				if got != nil && !slices.EqualFunc(got, want[kind], bytes.Equal) {
					t.Errorf("index %d, %s: reading %d gives %d records, which are not the %d stored", index, name, kind, len(got), len(want[kind]))
				}
			}
		}
	}
}

func TestASoundIndexPassesWhateverWasAddedAndDeleted(t *testing.T) {
	path, _, _ := indexed(t, 0)
	db, err := openDatabase(path)
	nettest.Must(t, err)
	defer func() { nettest.Must(t, db.close()) }()
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 12 {
		var rows []row
		for range 200 {
			id := fmt.Sprint(random.Uint64(), strings.Repeat("é", random.IntN(1<<random.IntN(13))))
			record := records.Record{ID: ident.CallID(id), Tenant: "acme", EndedAt: time.Unix(random.Int64N(1e9), 0)}
			rows = append(rows, row{Place: place{Serial: ident.Serial(round + 2)}, Body: codec.Encode(record)})
		}
		nettest.Must(t, db.add(t.Context(), rows, holding{Serial: ident.Serial(round + 2)}))
		_, err := db.change(t.Context(), `DELETE FROM records WHERE ended / 1000000 % ? = 0`, 12-round)
		nettest.Must(t, errors.Join(err, db.checkRange(t.Context(), byID, key{""}, key{"z"}), db.checkRange(t.Context(), byEnd, key{0, ""}, key{1 << 60, ""})))
	}
}

func TestAPageThatTheDiskTookBackGivesAnErrorOrTheRightRecords(t *testing.T) {
	const count, perPage = 300, 200
	path, before, _ := indexed(t, count)
	db, err := openDatabase(path)
	nettest.Must(t, err)
	record := records.Record{ID: "late", Tenant: "acme", EndedAt: time.Unix(1e9+count/2, 0), Reached: []records.Reached{{Tenant: "beta"}}}
	nettest.Must(t, db.add(t.Context(), []row{{Place: place{Serial: count + 1}, Body: codec.Encode(record)}}, holding{Serial: count + 1}))
	nettest.Must(t, db.close())
	file, err := os.ReadFile(path)
	nettest.Must(t, err)
	want, noticed := readings(t, path, count, perPage), 0
	for at := pageBytes; at < len(before); at += pageBytes {
		if bytes.Equal(before[at:][:pageBytes], file[at:][:pageBytes]) {
			continue
		}
		nettest.Must(t, os.WriteFile(path, slices.Concat(file[:at], before[at:][:pageBytes], file[at+pageBytes:]), 0o600))
		for kind, got := range readings(t, path, count, perPage) {
			if got == nil {
				noticed++
			} else if !slices.EqualFunc(got, want[kind], bytes.Equal) {
				t.Errorf("with the page at %d taken back, reading %d gives %d records, and %d are stored", at, kind, len(got), len(want[kind]))
			}
		}
	}
	if noticed == 0 {
		t.Error("no reading noticed damage")
	}
}

func TestCountsBeginInAnOlderFileAndFollowEveryChange(t *testing.T) {
	path, _, _ := indexed(t, 100)
	db, err := openDatabase(path)
	nettest.Must(t, err)
	defer func() { nettest.Must(t, db.close()) }()
	_, err = db.change(t.Context(), `DELETE FROM tallies`)
	nettest.Must(t, err)
	record := records.Record{ID: "late", Tenant: "acme", EndedAt: time.Unix(1e9+50, 0), Reached: []records.Reached{{Tenant: "beta"}}}
	nettest.Must(t, db.add(t.Context(), []row{{Place: place{Serial: 102}, Body: codec.Encode(record)}}, holding{Serial: 102}))
	_, orphaning := db.orphan(t.Context(), 80, 100)
	_, expiring := db.expire(t.Context(), time.Unix(1e9+60, 0), 200, nil, 100)
	nettest.Must(t, errors.Join(orphaning, expiring, db.verify(t.Context(), func(time.Duration) error { return nil })))
	_, err = db.change(t.Context(), `DELETE FROM records`)
	var left int
	nettest.Must(t, errors.Join(err, db.reader.QueryRowContext(t.Context(), `SELECT count(*) FROM tallies`).Scan(&left)))
	if left != 0 {
		t.Errorf("%d counts outlast their records", left)
	}
}
