package callstore

import (
	"time"
)

// slowSave is the wait for the store past which a takeover, which may wait for two saves, no longer has its 5 s.
const slowSave = 2 * time.Second

// congestion tells a store that has more work than it can do from one that has stalled: the saves that waited out
// a stall are all done at once. Only fewer new calls cure the first.
type congestion struct {
	// Every save that was done from slowFrom to slowUntil had been slow.
	slowFrom, slowUntil time.Time
}

func (c *congestion) noteSave(sent, done time.Time) {
	switch {
	case done.Sub(sent) < slowSave:
		*c = congestion{}
	case done.Sub(c.slowUntil) > slowSave:
		c.slowFrom, c.slowUntil = done, done
	default:
		c.slowUntil = done
	}
}

func (c *congestion) congested(now time.Time) bool {
	return c.slowUntil.Sub(c.slowFrom) >= slowSave && now.Sub(c.slowUntil) < slowSave
}
