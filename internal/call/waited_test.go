package call_test

import (
	"testing"
	"time"

	"stayline/internal/call"
	"stayline/internal/provision/directory"
)

// stall holds the call up, and then gives it an event that others wait behind.
func (w *world) stall(d time.Duration) {
	w.now = w.now.Add(d)
	h, env := w.calls()[0], w.env()
	env.Backlog = d
	w.apply([]*hosted{h}, h.machine.Step(env, call.Tick{}))
}

func TestByeThatWaitedComesBeforeTheLimitOnLength(t *testing.T) {
	w := newWorld(t, none, -1)
	w.provision(func(f *directory.File) { f.Tenants[0].MaxCallSeconds = 10 })
	desk := w.phone("100")
	a, b := w.connect(desk, outside, w.carrier("first"))
	w.wait(5 * time.Second)
	bye := w.intercept(desk, func() { a.HangUp() })
	w.stall(7 * time.Second)
	w.feed(w.calls()[0], bye)
	w.clears(a, b)
	expect(w, "the cause", w.recordOf(a).Cause, "completed")
}

func TestOwnerThatDiesAfterTheEndIsNoTakeover(t *testing.T) {
	w := newWorld(t, none, -1)
	desk := w.phone("100")
	a, b := w.connect(desk, "101", w.phone("101"))
	w.wait(5 * time.Second)
	w.feed(w.calls()[0], w.intercept(desk, func() { a.HangUp() }))
	w.takeOver()
	w.clears(a, b)
	expect(w, "the takeovers", w.recordOf(a).Takeovers, 0)
}
