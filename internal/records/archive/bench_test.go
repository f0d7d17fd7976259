package archive

import (
	"crypto/rand"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/records"
)

var benchRows = flag.Int("rows", 1_000_000, "how many records BenchmarkArchive starts with")

func typical(ended time.Time) records.Record {
	var id [12]byte
	_, _ = rand.Read(id[:])
	leg := records.Leg{Trunk: "carrier", SIPCallID: rand.Text(), BillableMS: 93_000, Party: "+12025550100", Packets: 4650, JitterMS: 1.5}
	return records.Record{
		ID: ident.CallID(fmt.Sprintf("%x", id)), SIPCallID: rand.Text(), Tenant: "tenant7", From: "+12025550100", To: "+12025550199",
		StartedAt: ended, AnsweredAt: &ended, EndedAt: ended, BillableMS: 93_000, Direction: "inbound", Cause: "normal",
		Legs: []records.Leg{leg, leg}, Owners: []records.Owner{{Node: "s1", Epoch: 1, Since: ended}},
	}
}

// BenchmarkArchive times pages and additions in a month of records with random ids, over 400 tenants.
func BenchmarkArchive(b *testing.B) {
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	const month = 30 * 24 * time.Hour
	start := time.Date(2026, time.March, 1, 0, 0, 0, 0, time.UTC)
	db, err := openDatabase(filepath.Join(b.TempDir(), "records.db"))
	must(err)
	defer func() { must(db.close()) }()
	_, err = db.prepare(b.Context())
	must(err)
	// The rows are made in SQL, with one body, no journal and a large cache, only to get there sooner.
	_, err = db.writer.Exec(`PRAGMA journal_mode = OFF; PRAGMA cache_size = -3000000;
		WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ?1)
		INSERT INTO records SELECT lower(hex(randomblob(12))), i, 'tenant' || (i % 400), ?2 + i * ?3, ?4 FROM n;
		PRAGMA journal_mode = WAL; PRAGMA cache_size = -32768`,
		*benchRows, start.UnixMicro(), month.Microseconds()/int64(*benchRows), codec.Encode(typical(start)))
	must(err)
	middle, _, err := db.after(b.Context(), endOf(ident.Serial(*benchRows/2)), ident.Serial(*benchRows), 1)
	must(err)
	deep := fmt.Sprintf("%d_", start.Add(month*9/10).UnixMicro())
	for name, query := range map[string]records.Query{
		"newest-100":      {NewestFirst: true},
		"by-id":           {ID: middle[0].Place.ID},
		"deep-100":        {Since: start, Cursor: deep},
		"tenant-deep-100": {Tenant: "tenant7", Since: start, Until: start.Add(month), Cursor: deep},
		"deep-5000":       {Cursor: deep, Limit: 5000},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if page, err := db.list(b.Context(), query, unfiled{}); err != nil || len(page.Records) == 0 {
					b.Fatal(page, err)
				}
			}
		})
	}
	b.Run("add", func(b *testing.B) {
		const batch = 200
		for rev := ident.Serial(*benchRows + 1); b.Loop(); rev++ {
			rows := make([]row, batch)
			for i := range rows {
				record := typical(start.Add(month))
				rows[i] = row{place{rev, record.ID}, codec.Encode(record)}
			}
			must(db.add(b.Context(), rows, holding{Serial: rev}))
		}
		info, err := os.Stat(db.path)
		must(err)
		b.ReportMetric(float64(b.N*batch)/b.Elapsed().Seconds(), "records/s")
		b.ReportMetric(float64(info.Size())/float64(*benchRows+b.N*batch), "bytes/record")
	})
}
