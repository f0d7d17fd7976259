package archive

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/records"
)

// A copy of a running member's folder can have the two files from different times.
func TestAJournalFromAnotherTimeGivesAnErrorOrEveryRecordThatTheFileClaims(t *testing.T) {
	for seed := range uint64(6) {
		path, _, _ := indexed(t, 0)
		db, err := openDatabase(path)
		nettest.Must(t, err)
		var files, journals [][]byte
		random, count := rand.New(rand.NewPCG(seed, 0)), 0
		for range 8 {
			var rows []row
			for range 1 + random.IntN(1<<random.IntN(8)) {
				count++
				record := records.Record{ID: ident.CallID(fmt.Sprintf("%024x", random.Uint64())), Tenant: "acme", EndedAt: time.Unix(1e9+int64(count), 0)}
				rows = append(rows, row{place{Serial: ident.Serial(count)}, codec.Encode(record)})
			}
			nettest.Must(t, db.add(t.Context(), rows, holding{Serial: ident.Serial(count)}))
			if random.IntN(3) > 0 {
				nettest.Must(t, db.checkpoint(t.Context()))
			}
			file, fileErr := os.ReadFile(path)
			journal, err := os.ReadFile(path + "-wal")
			nettest.Must(t, errors.Join(fileErr, err))
			files, journals = append(files, file), append(journals, journal)
		}
		nettest.Must(t, db.close())
		for i, file := range files {
			for j, journal := range journals {
				nettest.Must(t, errors.Join(os.WriteFile(path, file, 0o600), os.WriteFile(path+"-wal", journal, 0o600)))
				db, err := openDatabase(path)
				nettest.Must(t, err)
				label, err := db.prepare(t.Context())
				var page records.Packed
				if err == nil {
					page, err = db.list(t.Context(), records.Query{Limit: records.MaxLimit}, unfiled{})
				}
				if (i == j || !errors.Is(err, errDamaged)) && len(page.Records) != int(label.held.Serial) {
					t.Errorf("seed %d, file %d, journal %d: it lists %d of %d: %v", seed, i, j, len(page.Records), label.held.Serial, err)
				}
				nettest.Must(t, db.close())
			}
		}
	}
}
