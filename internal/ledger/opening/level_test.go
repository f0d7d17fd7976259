package opening_test

import (
	"errors"
	"testing"

	"stayline/internal/base/level"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/ledger/opening"
	"stayline/internal/store"
	"stayline/internal/store/memory"
	"stayline/internal/store/storetest"
)

func TestARaiseYieldsToAJoinAndIsCompletedAfterACrash(t *testing.T) {
	root, log := memory.New(), ledgertest.Unopened()
	read := func() (*cluster.View, error) {
		result := storetest.Do(t, root, store.Txn{Reads: []store.Query{{Key: cluster.Prefix, Prefix: true}}})
		return new(cluster.View).With(result.Rev, result.Pages[0].Entries)
	}
	view := func() *cluster.View {
		view, err := read()
		nettest.Must(t, err)
		return view
	}
	join := func() {
		_, txn := view().Join(cluster.Server{Name: "s1"})
		storetest.Do(t, root, txn)
	}
	startsAt := func(want level.Level) {
		if opening.Run(t.Context(), root, log, storetest.Log(t)); view().Level != want || log.State.Level() != want {
			t.Fatalf("the view has level %d and the ledger %d, not %d", view().Level, log.State.Level(), want)
		}
	}
	join()
	startsAt(level.Base)

	overtaken := view().RaiseFloor(level.One)
	join()
	if result, err := root.Do(t.Context(), overtaken); result.OK || err != nil {
		t.Fatalf("the floor was raised over a server that nobody had asked: %v", err)
	}
	storetest.Do(t, root, view().RaiseFloor(level.One))
	startsAt(level.One)

	storetest.Do(t, root, view().RaiseFloor(level.Highest+1))
	if _, err := read(); !errors.As(err, new(cluster.TooOldError)) {
		t.Errorf("above this build's level the view gives %v", err)
	}
}
