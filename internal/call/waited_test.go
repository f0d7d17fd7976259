package call_test

import (
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
)

// stall holds the call up, and then gives it an event that others wait behind.
func (w *world) stall(d time.Duration) { w.stallWith(d, call.Tick{}) }

func (w *world) stallWith(d time.Duration, event call.Event) {
	w.now = w.now.Add(d)
	h, env := w.calls()[0], w.env()
	env.Backlog = d
	w.apply([]*hosted{h}, h.machine.Step(env, event))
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

func TestRefreshThatWaitedComesBeforeTheSessionsExpiry(t *testing.T) {
	w := newWorld(t, none, -1)
	desk := w.phone("100")
	desk.Headers, desk.silent = "Supported: timer\r\nSession-Expires: 90\r\n", true
	a, b := w.connect(desk, "101", w.phone("101"))
	w.wait(58 * time.Second)
	refresh := w.intercept(desk, a.Update)
	w.stall(1900 * time.Millisecond)
	w.feed(w.calls()[0], refresh)
	w.wait(10 * time.Second)
	expect(w, "the caller's state", a.State, calltest.Up)
	a.HangUp()
	w.clears(a, b)
}

func TestAFailedReinviteClearsNoEndWhoseReportsStillWait(t *testing.T) {
	w := newWorld(t, none, -1)
	carrier := w.carrier("first")
	a, b := w.connect(w.phone("100"), outside, carrier)
	refuseInvites(carrier, 1, 404, "")
	refusal := w.intercept(carrier, func() {
		w.crash(gap)
		w.await("the re-INVITE", func() bool { return len(carrier.Requests(sipgo.INVITE)) > 1 })
	})
	w.stallWith(20*time.Second, refusal)
	w.wait(time.Second)
	expect(w, "the caller's state", a.State, calltest.Up)
	a.HangUp()
	w.clears(a, b)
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
