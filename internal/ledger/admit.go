package ledger

import (
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
)

// Admit is a Commit of a call that was routed by look-ups which may have been behind. If it applies, they were as good as
// linearizable ones.
type Admit struct {
	Commit Commit
	Phones []Phone // Each must still have its Serial. Their bindings are left out.
}

// Since implements the level's guard.
func (a *Admit) Since() level.Level { return a.Commit.Since() }

func (a *Admit) code(c *coder) {
	a.Commit.code(c)
	structs(c, &a.Phones)
}

func (a *Admit) apply(s *State, by ident.Incarnation) Committed {
	if slices.ContainsFunc(a.Phones, func(p Phone) bool { return s.phone(p.Path).Serial != p.Serial }) {
		return Committed{Saved: Saved{Refusal: Stale}}
	}
	return a.Commit.apply(s, by)
}
