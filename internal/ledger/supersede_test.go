package ledger_test

import (
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
)

func TestOnlyTheOwnerOfTheSameEpochSupersedesASave(t *testing.T) {
	log := ledgertest.New()
	owner, other := log.Session(t.Context(), 1), log.Session(t.Context(), 2)
	first := save(owner, write(1, 0)).Serial
	supersede := func(s *ledger.Session, epoch ident.Epoch) ledger.Saved {
		w := write(1, first)
		w.Epoch, w.Offered = epoch, true
		return must(ledgertest.Submit(s, &ledger.Supersede{Commit: ledger.Commit{Save: ledger.Save{Writes: []ledger.Write{w}}}})).Saved
	}
	save(owner, write(1, first))
	want(t, "another server's", supersede(other, 1).Refusal, ledger.Taken)
	last := supersede(owner, 1)
	want(t, "the owner's", last.Refusal, 0)
	want(t, "a late try of the earlier save", save(owner, write(1, first)).Refusal, ledger.Taken)

	must(ledgertest.Submit(owner, &ledger.Claim{Bids: []ledger.Bid{{ID: id(1), Serial: last.Serial}}}))
	want(t, "one from before the owner claimed the call back", supersede(owner, 1).Refusal, ledger.Taken)
	want(t, "the end", save(owner, end(1, supersede(owner, 2).Serial)).Refusal, 0)
	want(t, "one after the end", supersede(owner, 2).Refusal, ledger.Taken)
}
