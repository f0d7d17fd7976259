package call_test

import (
	"fmt"
	"testing"
	"time"

	"stayline/internal/call/calltest"
	"stayline/internal/call/queue"
	"stayline/internal/provision/directory"
)

func TestAnAgentThatCannotTakeOneCallerIsFreeForOthers(t *testing.T) {
	for status, free := range map[int]bool{433: true, 488: true, 486: false} {
		scripted(t, func(w *world) {
			w.withQueue(directory.Queue{})
			agent := w.phone("101")
			w.carrier("second").Dial(queueNumber)
			w.hint("101")
			for w.restOf("101").Missed == "" { // After a 488 it is offered more codecs.
				w.rings(agent).Refuse(status, "")
				w.wait(time.Second)
			}
			rest := w.restOf("101")
			ticket, _ := w.tickets()[0].Holder()
			expect(w, "that it is free", rest.Until == 0, free)
			expect(w, "that it is spared this caller", rest.Refuses(queue.Ticket(ticket).Turn(), rest.Since), free)
		})
	}
}

func TestACallbackIsNotDialledWhileItsCallerHearsThePromise(t *testing.T) {
	scripted(t, func(w *world) {
		w.withQueue(directory.Queue{Callback: true})
		agent, out := w.phone("101"), w.carrier("first")
		a := w.carrier("second").Dial(queueNumber)
		w.hearsMusic(a)
		w.press(a, "1")
		w.await("the request", func() bool { _, is := queue.ReadRequest(w.tickets()[0]); return is })
		w.hint("101")
		w.rings(agent).Answer()
		w.clears(a)
		w.wait(promptTime - 100*time.Millisecond) // Here both prompts have one length, so the agent's must not have begun.
		expect(w, "the calls to the caller", len(out.Calls), 0)
		w.rings(out).Answer()
	})
}

func TestACallerWaitsForAnAgentThatHasItsOnlyCodec(t *testing.T) {
	scripted(t, func(w *world) {
		w.withQueue(directory.Queue{})
		carrier, unfit, fit := w.carrier("second"), w.phone("101"), w.phone("102")
		carrier.Codecs, fit.Codecs = []string{g729}, []string{g729}
		a := carrier.Dial(queueNumber)
		w.hint("101")
		w.wait(time.Second)
		for _, b := range unfit.Calls {
			if b.State != calltest.Down {
				b.Answer()
			}
		}
		w.wait(40 * time.Second)
		expect(w, "the callers who wait", len(w.tickets()), 1)
		w.serve(a, fit)
	})
}

func TestAWaitingCallerIsAskedForACodecThatItsAgentHas(t *testing.T) {
	scripted(t, func(w *world) {
		w.withQueue(directory.Queue{})
		carrier, agent := w.carrier("second"), w.phone("101")
		carrier.Codecs = []string{g729}
		a := carrier.Dial(queueNumber)
		w.hint("101")
		carrier.Codecs = []string{g729, "0 PCMU/8000"}
		w.rings(agent).Answer()
		w.hearsMusic(a)
		w.serve(a, agent)
	})
}

func TestAnAgentPassesOverACallerThatItHasDeclinedTwice(t *testing.T) {
	for status, counts := range map[int]int{403: 1, 480: 1, 486: 1, 600: 1, 603: 1, 607: 1, 404: 0, 500: 0, 503: 0} {
		scripted(t, func(w *world) {
			w.withQueue(directory.Queue{})
			agent := w.phone("101")
			w.carrier("second").Dial(queueNumber)
			for passed := range 2 {
				w.hint("101")
				w.rings(agent).Refuse(status, "")
				w.wait(6 * time.Second)
				expect(w, fmt.Sprint("the callers passed over after ", status), len(w.restOf("101").Refused()), passed*counts)
			}
		})
	}
}
