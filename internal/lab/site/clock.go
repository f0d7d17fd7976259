package site

import "time"

// leastStep tells a step of the clock from the noise in reading two clocks one after the other.
const leastStep = 100 * time.Millisecond

// Clock is the wall clock as it was when the Clock was made, and as it would be had no fault stepped it since.
type Clock struct{ made time.Time }

// NewClock starts from the wall clock.
func NewClock() Clock { return Clock{made: time.Now()} }

// Now returns a time that compares with other machines'.
func (c Clock) Now() time.Time { return c.made.Add(time.Since(c.made)).Round(0) }

// Until is time.Until on this clock.
func (c Clock) Until(at time.Time) time.Duration { return at.Sub(c.Now()) }

// Of converts a reading of the wall clock that was taken since its last step.
func (c Clock) Of(wall time.Time) time.Time {
	now := time.Now()
	if step := now.Round(0).Sub(c.made) - now.Sub(c.made); step.Abs() >= leastStep {
		return wall.Add(-step)
	}
	return wall
}
