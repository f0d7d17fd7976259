package relay

import "time"

// timer is the clock by which packets grow old and handovers end.
type timer interface {
	now() time.Duration
	// after calls f once, when d has passed. Its caller may hold a lock that f takes.
	after(d time.Duration, f func())
}

// monotonic is the machine's clock, counted from a relay's start.
type monotonic struct{ started time.Time }

func (m monotonic) now() time.Duration { return time.Since(m.started) }

func (monotonic) after(d time.Duration, f func()) { time.AfterFunc(d, f) }
