package ledger_test

import (
	"bytes"
	"testing"

	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
)

// frames notes the largest write, which is about the largest frame.
type frames struct {
	bytes.Buffer
	largest int
}

func (f *frames) Write(data []byte) (int, error) {
	f.largest = max(f.largest, len(data))
	return f.Buffer.Write(data)
}

func TestASnapshotOfLargeRecordsNeedsNoLargeBuffer(t *testing.T) {
	const count, size = 40, 1 << 20
	log := ledgertest.New()
	s := log.Session(t.Context(), 1)
	for n := range count {
		ended := end(n, save(s, write(n, 0, "tenant")).Serial)
		ended.Record = bytes.Repeat([]byte{byte(n)}, size)
		save(s, ended)
	}
	var snapshot frames
	want(t, "the snapshot's error", log.State.Snapshot()(&snapshot), nil)
	want(t, "that no frame is over 10 MiB", snapshot.largest <= 10*size, true)
	restored := ledger.New()
	want(t, "the restore's error", restored.Restore(&snapshot), nil)
	want(t, "the number of records", len(restored.Pending(0)), count)
	for n, record := range restored.Pending(0) {
		want(t, "a record's bytes", bytes.Count(record.Body, []byte{byte(n)}), size)
	}
}
