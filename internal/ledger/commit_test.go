package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"stayline/internal/base/level"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/ledger/notes"
)

func commit(s *ledger.Session, w ledger.Write, txn notes.Txn) ledger.Committed {
	return must(ledgertest.Submit(s, &ledger.Commit{Save: ledger.Save{Writes: []ledger.Write{w}}, Txns: []notes.Txn{txn}}))
}

func find(log *ledgertest.Log, q notes.Query) notes.Page {
	return notes.Page(ledger.Inspect(log.State, new(ledger.FindNotes(q))))
}

func TestAHoldIsExclusiveSurvivesAClaimAndEndsWithItsCall(t *testing.T) {
	log := ledgertest.New()
	lost, heir := log.Session(t.Context(), 1), log.Session(t.Context(), 2)
	park := notes.Txn{Number: 1, Hold: []string{"701", "702"}, Add: []notes.Addend{{Key: "parked", N: 1}}}
	first, second, third := commit(lost, write(1, 0), park), commit(heir, write(2, 0), park), commit(heir, write(3, 0), park)
	want(t, "the results", fmt.Sprint(first.Results, second.Results, third.Results), "[{true 701 }] [{true 702 }] [{false  }]")
	want(t, "the save beside a taken name", third.Saved.Refusal, 0)
	want(t, "a stale save", commit(heir, write(2, 1), notes.Txn{Number: 2, Release: park.Hold}).Saved.Refusal, ledger.Taken)

	var snapshot bytes.Buffer
	want(t, "the snapshot's error", errors.Join(log.State.Snapshot()(&snapshot), log.State.Restore(&snapshot)), nil)
	must(ledgertest.Submit(heir, &ledger.Fence{Server: 1}))
	claimed := must(ledgertest.Submit(heir, &ledger.Claim{Bids: []ledger.Bid{{ID: id(1), Serial: first.Saved.Serial}}}))
	again := commit(heir, write(1, claimed.Serial), park)
	want(t, "the result of the heir's repeat", again.Results[0], first.Results[0])
	want(t, "the count", notes.Count(find(log, notes.Named("parked")).Value("parked")), 2)

	third = commit(heir, write(3, third.Saved.Serial), notes.Txn{Number: 2, Release: park.Hold})
	want(t, "the holds after a release by another call", len(find(log, notes.Query{Prefix: notes.HoldKey(""), Limit: 9}).Notes), 2)
	save(heir, end(2, second.Saved.Serial))
	third = commit(heir, write(3, third.Saved.Serial), notes.Txn{Number: 3, Hold: park.Hold})
	_, holder := find(log, notes.Named(notes.HoldKey("702"))).Notes[0].Holder()
	want(t, "the next holder", holder, id(3))

	save(heir, end(1, again.Saved.Serial))
	commit(heir, end(3, third.Saved.Serial), notes.Txn{Number: 4, Hold: []string{"703"}, Add: []notes.Addend{{Key: "parked", N: -5}}})
	want(t, "what is left", fmt.Sprint(find(log, notes.Query{Limit: 9}).Notes), "[]")
}

func TestATransactionAppliesWholeOrNotAtAll(t *testing.T) {
	log := ledgertest.New()
	do := func(txn notes.Txn) notes.Result {
		return must(ledger.Do(t.Context(), log, &ledger.Commit{Txns: []notes.Txn{txn}})).Results[0]
	}
	do(notes.Txn{Put: []notes.Note{{Key: "a", Value: []byte("on")}, {Key: "ab", Value: []byte("x")}}, Add: []notes.Addend{{Key: "n", N: 2}}})
	for _, c := range []struct {
		notes.Condition
		holds bool
	}{
		{notes.Absent("a"), false}, {notes.Absent("b"), true}, {notes.Present("a"), true}, {notes.Present("b"), false},
		{notes.Condition{Key: "a", Value: []byte("o")}, false}, {notes.Condition{Key: "a", Test: notes.Begins, Value: []byte("o")}, true},
		{notes.Condition{Key: "n", Test: notes.Below, N: 2}, false}, {notes.Condition{Key: "n", Test: notes.Below, N: 3}, true},
	} {
		do(notes.Txn{Put: []notes.Note{{Key: "z"}}})
		result := do(notes.Txn{If: []notes.Condition{c.Condition}, Put: []notes.Note{{Key: "z", Value: []byte("z")}}})
		if written := len(find(log, notes.Named("z")).Notes) > 0; result.Done != c.holds || written != c.holds || (result.Failed == c.Key) == c.holds {
			t.Errorf("%+v gives %+v, and written is %v", c, result, written)
		}
	}
	want(t, "a hold without a call", do(notes.Txn{Hold: []string{"701"}}).Done, false)
	want(t, "a name's page", fmt.Sprintf("%s", find(log, notes.Named("a"))), "{[{a on}] }")
	want(t, "a picked page", fmt.Sprintf("%s", find(log, notes.Query{Limit: 1, Begins: []byte("x")})), "{[{ab x}] n}")
}

func TestACommitWaitsForLevelTwo(t *testing.T) {
	log := ledgertest.Unopened()
	must(ledger.Do(t.Context(), log, &ledger.Open{}))
	must(ledger.Do(t.Context(), log, &ledger.Raise{To: level.One}))
	if _, err := ledger.Do(t.Context(), log, &ledger.Commit{}); !errors.As(err, new(level.Refusal)) {
		t.Errorf("at level 1 it gets %v", err)
	}
}
