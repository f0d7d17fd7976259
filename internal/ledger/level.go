package ledger

import (
	"stayline/internal/base/ident"
	"stayline/internal/base/level"
)

// Raise lets the ledger serve the requests of a level. It may be sent once older builds are shut out of the cluster.
type Raise struct{ To level.Level }

func (r *Raise) code(c *coder) {
	if number(c, &r.To); c.reading && r.To > level.Highest {
		c.fail()
	}
}

func (r *Raise) apply(s *State, _ ident.Incarnation) Done {
	s.level = max(s.level, r.To)
	return Done{}
}

// Level returns the highest level whose requests are served.
func (s *State) Level() level.Level { return s.level }
