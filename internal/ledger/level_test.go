package ledger

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"stayline/internal/base/level"
)

func TestABatchThatCannotBeReadIsRefusedAndNeverSkipped(t *testing.T) {
	s, sound := New(), Lone(&Open{})
	for name, batch := range map[string][]byte{
		"empty": nil, "cut short": sound[:len(sound)-1], "an unknown command": append(bytes.Clone(sound), 250), "an unknown level": Lone(&Raise{level.Highest + 1}),
	} {
		if _, refusal := s.Vet(batch); refusal == nil || !errors.Is(errorOf(refusal), ErrUnreadable) {
			t.Errorf("%s: a leader answers %v", name, refusal)
		}
		if result := s.Apply(1, batch); result != nil || s.open {
			t.Errorf("%s: a member goes on, with the result %v", name, result)
		}
	}
	if needs, refusal := s.Vet(sound); needs != level.Base || refusal != nil {
		t.Errorf("an old command needs level %d, and gets %v", needs, refusal)
	}
	if needs, _ := s.Vet(Lone(&Raise{level.One})); needs != level.One {
		t.Error("the raise is not marked for older builds to stop at")
	}
}

func TestARequestWaitsForItsLevelWhichASnapshotKeeps(t *testing.T) {
	newer := early(command[Open, Done]())
	s, requests := New(), []request{{&newer, &Open{}, level.One}}
	if err := errorOf(s.serve(requests, 0)); !errors.As(err, new(level.Refusal)) || s.open {
		t.Errorf("below its level it gets %v", err)
	}
	for _, to := range []level.Level{level.Base, level.One, level.Base} {
		before := s.level
		s.Apply(1, Lone(&Raise{to}))
		var snapshot bytes.Buffer
		if err := s.Snapshot()(&snapshot); err != nil || snapshot.Bytes()[4] != byte(format+max(before, to)) {
			t.Fatalf("after a raise to %d the snapshot has format %d: %v", to, snapshot.Bytes()[4], err)
		}
		if s = New(); s.Restore(&snapshot) != nil {
			t.Fatal("the snapshot cannot be read")
		}
	}
	if err := errorOf(s.serve(requests, 0)); err != nil || !s.open {
		t.Errorf("at its level it gets %v", err)
	}
}

func TestEveryRequestSinceTheLowestLevelNamesItsOwn(t *testing.T) {
	const oldCommands, oldQueries = 14, 14 // Those of fcf2955, and Raise.
	for _, kinds := range [][]kind{commands[oldCommands:], queries[oldQueries:]} {
		for _, k := range kinds {
			if sinceOf(k.fresh()) == level.Base {
				t.Errorf("%v needs a method Since", reflect.TypeOf(k.fresh()))
			}
		}
	}
}

func TestAPatchNeedsLevelFiveInEveryKindOfSave(t *testing.T) {
	commit := Commit{Save: Save{Writes: []Write{{}, {Patched: true}}}}
	for _, batch := range [][]byte{Lone(&commit.Save), Lone(&commit), Lone(&Supersede{commit}), Lone(&Admit{Commit: commit})} {
		if needs, _ := New().Vet(batch); needs != level.Five {
			t.Errorf("%T needs level %d", Commands(batch)[0], needs)
		}
	}
}
