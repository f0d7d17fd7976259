package call_test

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"stayline/internal/base/level"
	"stayline/internal/base/limit"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
	"stayline/internal/recording"
)

func TestACallIsRecordedUnlessAQuotaWasSetAndThenItsRecordSaysSo(t *testing.T) {
	for _, c := range []struct {
		quota, tracks int
		reached       level.Level
		unrecorded    string
	}{{0, 1, level.Four, "[]"}, {10_000, 0, level.Four, "[acme]"}, {10_000, 0, level.Three, "[]"}} {
		scripted(t, func(w *world) {
			w.view.Level = c.reached
			w.provision(func(f *directory.File) {
				f.Tenants[0].Record, f.Tenants[0].RecordingMB = directory.RecordAlways, limit.Positive(c.quota)
			})
			w.books.notes[recording.UsedKey(notes.Tenant{Name: "acme"})] = binary.AppendVarint(nil, 1<<50)
			a, b := w.connect(w.carrier("second"), reception, w.phone("100"))
			w.wait(25 * time.Second)
			expect(w, "the tracks", w.tracksRunning(), c.tracks)
			a.HangUp()
			w.clears(a, b)
			record := w.recordOf(a)
			expect(w, "the mark for its tenant", fmt.Sprint(record.For("acme").Unrecorded), c.unrecorded)
			expect(w, "the marks for another", len(record.For("next").Unrecorded), 0)
		})
	}
}
