package ledger_test

import (
	"bytes"
	"fmt"
	"testing"

	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
)

func TestNotesAreFencedPagedAndKeptInSnapshots(t *testing.T) {
	const count = 4096 // A whole frame of a snapshot.
	log := ledgertest.New()
	s := log.Session(t.Context(), 1)
	put := func(under ledger.Hold, key, value string) bool {
		return !must(ledgertest.Submit(s, &ledger.PutNote{Under: under, Note: ledger.Note{Key: key, Value: []byte(value)}})).Superseded
	}
	for i := range count {
		put(ledger.Hold{Address: x, Since: 5}, fmt.Sprint("a/", i), "value")
	}
	want(t, "a write under an earlier epoch", put(ledger.Hold{Address: x, Since: 4}, "a/late", "value"), false)
	want(t, "a write under no address", put(ledger.Hold{}, "b/", "value") && put(ledger.Hold{}, "a/0", ""), true)
	var snapshot bytes.Buffer
	restored := ledger.New()
	want(t, "the snapshot's error", log.State.Snapshot()(&snapshot), nil)
	want(t, "the restore's error", restored.Restore(&snapshot), nil)
	first := ledger.Inspect(restored, &ledger.ListNotes{Prefix: "a/", Limit: 4000})
	second := ledger.Inspect(restored, &ledger.ListNotes{Prefix: "a/", From: first.Next, Limit: 4000})
	want(t, "the pages", fmt.Sprint(len(first.Notes), len(second.Notes), second.Next), "4000 95")
}
