package loop

import "time"

// Timer is a callback that can be stopped or put off. It is used on its loop, and the zero value is stopped.
type Timer struct{ cancel func() }

// Start runs f after d, in place of whatever the timer was to run.
func (t *Timer) Start(l Loop, d time.Duration, f func()) {
	t.Stop()
	t.cancel = l.After(d, func() {
		t.cancel = nil
		f()
	})
}

// Running reports whether the callback has yet to run.
func (t *Timer) Running() bool { return t.cancel != nil }

// Stop makes sure that the callback does not run.
func (t *Timer) Stop() {
	if t.Running() {
		t.cancel()
		t.cancel = nil
	}
}

// Every runs f on the loop, a period after each time that it has run, for as long as the loop lasts.
func Every(l Loop, period time.Duration, f func()) {
	l.After(period, func() {
		f()
		Every(l, period, f)
	})
}
