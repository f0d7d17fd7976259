package ledger_test

import (
	"testing"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
)

func TestAPatchAppliesOnlyToTheVersionThatItWasMadeFor(t *testing.T) {
	log := ledgertest.New()
	owner := log.Session(t.Context(), 1)
	extending := func(serial ident.Serial, length int, more string) ledger.Write {
		empty := codec.Extend(nil, 0, nil)
		w := write(1, serial)
		w.Patched, w.Offered, w.Summary, w.Audio, w.Value = true, true, empty, empty, codec.Extend(nil, length, []byte(more))
		return w
	}
	first := save(owner, write(1, 0))
	second := save(owner, write(1, first.Serial))
	stale := &ledger.Supersede{Commit: ledger.Commit{Save: ledger.Save{Writes: []ledger.Write{extending(first.Serial, len("value"), "?")}}}}
	if must(ledgertest.Submit(owner, stale)).Saved.Refusal != ledger.Taken {
		t.Error("it supersedes another version")
	}
	if save(owner, write(2, 0), extending(second.Serial, 4, "?")).Refusal != ledger.Taken || !ledger.Inspect(log.State, &ledger.FindCall{ID: id(2)}).Gone {
		t.Error("a save with a patch that does not fit has changed something")
	}
	last := save(owner, extending(second.Serial, len("value"), "s"))
	if got := must(ledgertest.Submit(owner, &ledger.Claim{Bids: []ledger.Bid{{ID: id(1), Serial: last.Serial}}})).Values[0]; string(got) != "values" {
		t.Errorf("the value is %q", got)
	}
}
