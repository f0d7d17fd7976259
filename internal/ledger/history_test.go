package ledger

import (
	"bytes"
	"slices"
	"strconv"
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/store"
)

func TestHistoryKeepsItsLastChangesInTheirStoredForm(t *testing.T) {
	const dropped = 1000
	var s State
	var all []Change
	for i := range dropped + keptChanges {
		all = append(all, Change{ident.CallID(strconv.Itoa(i)), Head{ident.Incarnation(i % 7), ident.Epoch(i % 5), i%2 == 0}, store.Revision(i)})
		s.history.add(all[i])
	}
	kept, shared := all[dropped:], s.history
	s.history.add(Change{Call: "later"})

	var want, got coder
	number(&want, new(dropped))
	number(&want, &all[dropped-1].Seen)
	structs(&want, &kept)
	if shared.code(&got); !bytes.Equal(got.data, want.data) {
		t.Fatal("a snapshot's history is not a list of the changes")
	}
	var restored State
	restored.history.code(reader(got.data))
	for name, state := range map[string]*State{"the first": &s, "the restored": &restored} {
		if listed := (&ListChanges{Sequence: dropped + 2, Limit: keptChanges - 1}).answer(state); !slices.Equal(listed.Changes, kept[1:]) {
			t.Errorf("%s state lists other changes", name)
		}
	}
}
