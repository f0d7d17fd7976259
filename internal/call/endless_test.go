package call_test

import (
	"log/slog"
	"testing"
	"time"

	"stayline/internal/base/panics"
	"stayline/internal/call/hunt"
	"stayline/internal/call/script"
)

// restless is a program with a bug: it never waits.
type restless struct {
	script.Program
	rounds *int
}

func (p restless) Next(script.World, script.Outcome) []script.Verb {
	*p.rounds++
	return []script.Verb{{Kind: script.Plays}}
}

// stubborn legs have a bug: each attempt is to be made again at once.
type stubborn struct {
	hunt.Legs
	branch *hunt.Branch
	rounds *int
}

func (stubborn) TakenUntil() time.Time { return time.Time{} }
func (stubborn) Ringing(int) bool      { return false }
func (stubborn) Lingering(int) bool    { return false }

func (l stubborn) Dial(_ int, attempt hunt.Attempt) {
	*l.rounds++
	l.branch.Retry(attempt)
}

func TestALoopThatNeverComesToRestPanics(t *testing.T) {
	for name, loop := range map[string]func(rounds *int){
		"a script": func(rounds *int) {
			var w script.World
			w.Line.Deaf = true
			new(script.Script).Advance(w, restless{rounds: rounds})
		},
		"a hunt": func(rounds *int) {
			b := &hunt.Branch{Parent: -1, Extra: []hunt.Attempt{{}}}
			(&hunt.Tree{Branches: []*hunt.Branch{b}}).Advance(hunt.World{Legs: stubborn{branch: b, rounds: rounds}})
		},
	} {
		rounds, began := 0, time.Now()
		if !panics.Contain(panics.Call, slog.New(slog.DiscardHandler), func() { loop(&rounds) }) || rounds < 1000 {
			t.Errorf("%s stopped after %d rounds", name, rounds)
		}
		t.Logf("%s took %v", name, time.Since(began))
	}
}
