package clock

import (
	"sync/atomic"
	"time"
)

// slewRatio bounds a gradual correction to 0.05%, as NTP does, and so the error that it adds to any length.
const slewRatio = 2000

// Calendar tells the date by a wall time at its start plus the time since, so that a step of the machine's wall
// clock changes no call's length. It is safe for concurrent use, with one goroutine that corrects it.
type Calendar struct {
	start      time.Time
	correction atomic.Pointer[correction]
}

// correction is added to a calendar's readings: done at once, and pending bit by bit from a moment on.
type correction struct{ done, pending, from time.Duration }

func (c *correction) at(elapsed time.Duration) time.Duration {
	most := max(0, elapsed-c.from) / slewRatio
	return c.done + min(max(c.pending, -most), most)
}

// NewCalendar returns a calendar that begins at the machine's wall time.
func NewCalendar() *Calendar {
	c := &Calendar{start: time.Now()}
	c.correction.Store(&correction{})
	return c
}

// Now returns the date and time.
func (c *Calendar) Now() time.Time { return c.after(time.Since(c.start)) }

// At returns the date and time of a moment at which time.Now was read, however long ago that was.
func (c *Calendar) At(reading time.Time) time.Time { return c.after(reading.Sub(c.start)) }

func (c *Calendar) after(elapsed time.Duration) time.Time {
	return c.start.Add(elapsed + c.correction.Load().at(elapsed)).Round(0)
}

// Correct moves the calendar by step at once, and then by slew gradually. It ends any earlier slew.
func (c *Calendar) Correct(step, slew time.Duration) {
	elapsed := time.Since(c.start)
	c.correction.Store(&correction{done: c.correction.Load().at(elapsed) + step, pending: slew, from: elapsed})
}

// Node is the process's calendar, which package agree keeps in step with the cluster's.
var Node = NewCalendar()

// Now reads Node. Timers and call records use it.
func Now() time.Time { return Node.Now() }
