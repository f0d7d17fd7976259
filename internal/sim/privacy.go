package sim

import (
	"slices"

	"stayline/internal/lab/trace"
)

// checkPrivacy fails the run if another end's audio could reach one that has been told otherwise: its hold was
// accepted, or it got BYE.
func (s *street) checkPrivacy() {
	for _, e := range s.ends {
		if !e.holding && e.Cause != trace.RemoteBye {
			continue
		}
		reaches := func(other *end) bool {
			return other != e && other.anchor.IsValid() && s.world.destination(other.Stream.Local(), other.anchor) == e.Stream.Local()
		}
		if i := slices.IndexFunc(s.ends, reaches); i >= 0 {
			s.world.fail("the audio of %v still reaches %v, which was told that it would not", s.ends[i], e)
		}
	}
}
