package transport

import (
	"sync"

	"stayline/internal/base/clock"
)

// cuts has the last time in which the server reached no end. Peers back off in that as in an outage. It is safe for concurrent use.
type cuts struct {
	mu       sync.Mutex
	from, to clock.Boot
	lasts    bool
}

// note is called often. It returns the start of a cut that has just ended, or 0.
func (c *cuts) note(cutOff bool, now clock.Boot) (endedSince clock.Boot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case cutOff && !c.excusesAt(now): // One that follows closely counts with the last.
		c.from, c.to = now, now
	case cutOff:
		c.to = now
	case c.lasts:
		endedSince = c.from
	}
	c.lasts = cutOff
	return endedSince
}

// excuses reports whether a peer's delay may be that of a cut.
func (c *cuts) excuses() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.excusesAt(clock.BootNow())
}

func (c *cuts) excusesAt(now clock.Boot) bool { return c.lasts || mayBackOff(c.from, c.to, now) }
