package admin

import (
	"testing"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/sounds"
)

func TestSoundThatWaitsOnAServerHoldsUpItsDrain(t *testing.T) {
	h := newHarness(t)
	note := sounds.Waiting{At: clock.Now(), Calls: []ident.CallID{"c1", "c2"}}.Note("s1")
	must(ledger.Notebook{Log: h.ledger}.Commit(t.Context(), notes.Txn{Put: []notes.Note{note}}))
	h.expect(h.client, "!", []exchange{{"POST /v1/nodes/s1/drain", "", 200, `"sounds":2`}})
}
