package call_test

import (
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
)

func TestCallStartsWhenItsInviteArrives(t *testing.T) {
	scripted(t, func(w *world) {
		desk, dialled := w.phone("100"), w.now
		w.backlog = 3 * time.Second
		a := desk.Dial("77777")
		w.wait(time.Minute)
		near(w, "the start's distance from the INVITE", w.recordOf(a).StartedAt.Sub(dialled).Milliseconds(), 0)
	})
}

// refusePulses leaves an end only the probes of every 30 s.
func refusePulses(req *sipgo.Request) (status int, headers string) {
	if req.Method == sipgo.OPTIONS || req.Method == sipgo.INFO {
		return sipgo.StatusMethodNotAllowed, ""
	}
	return 0, ""
}

func TestDoubtEndsWhenThe481Arrives(t *testing.T) {
	doubt := func(backlog time.Duration) (ms int64) {
		scripted(t, func(w *world) {
			desk := w.phone("100")
			a, _ := w.connect(desk, outside, w.carrier("first"))
			desk.OnRequest = refusePulses
			a.Hold(true)
			desk.silent = true
			w.wait(5 * time.Second)
			a.State = calltest.Down
			asked := len(desk.Requests("INVITE"))
			w.until(time.Minute, func() bool { return len(desk.Requests("INVITE")) > asked })
			w.backlog = backlog
			w.wait(2 * time.Minute)
			ms = w.recordOf(a).DoubtMS
		})
		return ms
	}
	if prompt, late := doubt(0), doubt(10*time.Second); prompt == 0 || late != prompt {
		t.Errorf("the doubt is %d ms, and %d ms if the 481 waits for its step", prompt, late)
	}
}

func TestAWaitEndsWhenTheAgentsAnswerArrives(t *testing.T) {
	scripted(t, func(w *world) {
		w.withQueue(directory.Queue{})
		agent, joined := w.phone("101"), w.now
		a := w.carrier("second").Dial(queueNumber)
		w.wait(10 * time.Second)
		w.hint("101")
		b := w.rings(agent)
		b.Answer()
		waited := w.now.Sub(joined)
		w.backlog = 3 * time.Second
		w.wait(4 * time.Second)
		w.backlog = 0
		w.wait(10 * time.Second)
		b.HangUp()
		near(w, "the wait", w.recordOf(a).Queues[0].WaitMS, waited)
	})
}
