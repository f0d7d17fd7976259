package ledger

import (
	"stayline/internal/base/ident"
	"stayline/internal/base/level"
)

// Supersede is a Commit that does not wait for the answer to its owner's last save. It replaces whatever that owner has
// stored in the same epoch. So it would be applied twice if it were submitted twice. A patch replaces only what it names.
type Supersede struct{ Commit Commit }

// Since implements the level's guard.
func (next *Supersede) Since() level.Level { return next.Commit.Since() }

func (next *Supersede) code(c *coder) { next.Commit.code(c) }

func (next *Supersede) apply(s *State, by ident.Incarnation) Committed {
	for i := range next.Commit.Save.Writes {
		w := &next.Commit.Save.Writes[i]
		if was := s.calls.get(w.ID); was != nil && w.Serial != 0 && was.Epoch == w.Epoch && !w.Patched {
			w.Serial = was.Serial
		}
	}
	return next.Commit.apply(s, by)
}
