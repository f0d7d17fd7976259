// Package looptest provides a loop whose clock a test moves by hand.
package looptest

import (
	"slices"
	"time"
)

// Loop implements loop.Loop for one goroutine. Nothing runs until Advance.
type Loop struct {
	now    time.Time
	timers []*timer // In order of time, and then of arrival.
}

type timer struct {
	at time.Time
	f  func()
}

// New returns a loop at a fixed date.
func New() *Loop { return &Loop{now: time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)} }

// Now implements loop.Loop.
func (l *Loop) Now() time.Time { return l.now }

// Post implements loop.Loop.
func (l *Loop) Post(f func()) { l.After(0, f) }

// Hurry implements loop.Loop.
func (l *Loop) Hurry(f func()) { l.Post(f) }

// HurryAfter implements loop.Loop.
func (l *Loop) HurryAfter(d time.Duration, f func()) { l.After(d, f) }

// After implements loop.Loop.
func (l *Loop) After(d time.Duration, f func()) func() {
	t := &timer{at: l.now.Add(max(d, 0)), f: f}
	i, _ := slices.BinarySearchFunc(l.timers, t.at.Add(1), func(t *timer, at time.Time) int { return t.at.Compare(at) })
	l.timers = slices.Insert(l.timers, i, t)
	return func() { t.f = func() {} }
}

// Advance runs everything that is due within d.
func (l *Loop) Advance(d time.Duration) {
	end := l.now.Add(d)
	for len(l.timers) > 0 && !l.timers[0].at.After(end) {
		t := l.timers[0]
		l.now, l.timers = t.at, l.timers[1:]
		t.f()
	}
	l.now = end
}

// Behind implements loop.Loop.
func (*Loop) Behind() bool { return false }

// Lag implements loop.Loop.
func (*Loop) Lag() time.Duration { return 0 }

// Progress implements loop.Loop.
func (*Loop) Progress() {}

// Each implements loop.Loop.
func (*Loop) Each(n int, f func(i int)) {
	for i := range n {
		f(i)
	}
}
