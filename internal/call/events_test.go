package call_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/events"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
)

func (w *world) eventsOf(tenant string) string {
	var all []string
	for _, note := range w.books.appended {
		if log, _ := note.Appends(); log == events.LogOf(notes.Tenant{Name: tenant}) {
			e, _ := events.Read(note)
			all = append(all, strings.Join(strings.Fields(fmt.Sprintln(e.Type, e.Direction, e.From, e.Party, e.Cause)), " "))
		}
	}
	return strings.Join(all, ", ")
}

func TestEachTenantOfACallHasOnlyItsOwnEventsAndRecording(t *testing.T) {
	scripted(t, func(w *world) {
		callee := w.neighbour("300")
		other := directory.Tenant{
			Name: "next", Domain: "next.test", Record: directory.RecordAlways,
			Phones: []directory.Phone{{Extension: "300", Password: "a long enough secret"}}, Numbers: []directory.Number{{Number: "+13125550300", Destination: "300"}},
		}
		w.provision(func(f *directory.File) { f.Tenants = append(f.Tenants, other) })
		w.view.Followed = map[string]cluster.Followed{other.Name: {Until: math.MaxInt64}}
		a, b := w.connect(w.phone("101"), other.Numbers[0].Number, callee)
		a.Hold(true)
		w.holds(a, b)
		w.takeOver()
		a.HangUp()
		w.clears(a, b)
		seen := " inbound " + reception
		expect(w, "the callee's events", w.eventsOf(other.Name), "call.started"+seen+", call.ringing"+seen+" 300, call.answered"+seen+" 300, recording.started"+seen+", recording.stopped"+seen+", call.ended"+seen)
		expect(w, "those of a tenant that nobody follows", w.eventsOf("acme"), "")
		expect(w, "the recordings", w.recordings(), other.Name+"[300],hold,stop")
	})
}

// revoking is a call behind whose every save a message waits.
type revoking struct {
	call.Machine
	waiting call.Received
}

func (r revoking) Step(env *call.Env, event call.Event) call.Effects {
	saved := r.Machine.Step(env, event)
	if !r.Revoke(r.waiting) {
		return saved
	}
	effects := r.Machine.Step(env, r.waiting)
	effects.Notes = append(saved.Notes, effects.Notes...)
	return effects
}

func TestATransferThatIsTakenBackInItsSaveEndsNothingInTheEvents(t *testing.T) {
	for _, resumes := range []bool{true, false} {
		scripted(t, func(w *world) {
			w.withQueue(directory.Queue{})
			w.view.Followed = map[string]cluster.Followed{"acme": {Until: math.MaxInt64}}
			agent, target := w.phone("101"), w.phone("102")
			b := w.serve(w.carrier("second").Dial(queueNumber), agent)
			b.Hold(true)
			w.wait(time.Second)
			b.Transfer("102")
			c := w.rings(target)
			if resumes {
				h, send := w.calls()[0], agent.Send
				agent.Send = func(flow sip.Flow, data []byte) { // The call gets its next copy.
					message, _ := sip.Parse(data)
					h.machine, agent.Send = revoking{h.machine, call.Received{Message: message, Flow: flow, At: w.now}}, send
				}
				b.Hold(false)
			}
			c.Answer()
			w.wait(2 * time.Second)
			told := w.eventsOf("acme")
			expect(w, "the agent's answers in "+told, strings.Count(told, "agent.answered"), 1)
			expect(w, "that it has finished in "+told, strings.Contains(told, "agent.finished"), !resumes)
		})
	}
}
