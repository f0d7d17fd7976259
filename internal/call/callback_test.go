package call_test

import (
	"strings"
	"testing"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/call/queue"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
)

func (w *world) askForCallback(caller *calltest.Call) {
	w.hearsMusic(caller)
	w.press(caller, "1")
	w.wait(20 * time.Second)
}

func (w *world) countOf(outcome records.Outcome) int {
	return int(notes.Count(w.books.notes[queue.CountKey(notes.Tenant{Name: "acme"}, "600", outcome)]))
}

func (w *world) notesUnder(prefix string) int {
	return len(w.books.read(notes.Query{Prefix: prefix, Limit: 10}).Notes)
}

func TestACallbackStaysUntilItsCallerIsReached(t *testing.T) {
	for name, c := range map[string]struct {
		then         func(w *world, agent *calltest.Call, out *end)
		made, putOff int
	}{
		"the agent hangs up":  {func(_ *world, agent *calltest.Call, _ *end) { agent.HangUp() }, 0, 0},
		"no line is free":     {func(w *world, _ *calltest.Call, _ *end) { w.others = map[call.Scope]int{"tenant/acme": 100} }, 0, 1},
		"the carrier is down": {func(_ *world, _ *calltest.Call, out *end) { out.Off = true }, 0, 1},
		"the caller is busy":  {func(w *world, _ *calltest.Call, out *end) { w.rings(out).Refuse(486, "") }, 1, 0},
		"an heir dials":       {func(w *world, _ *calltest.Call, out *end) { w.takeOver(); w.rings(out).Answer() }, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				w.withQueue(directory.Queue{Callback: true})
				agent, out := w.phone("101"), w.carrier("first")
				w.askForCallback(out.Dial(queueNumber))
				w.hint("101")
				b := w.rings(agent)
				b.Answer()
				w.wait(time.Second)
				offering := notes.HoldKey(notes.Offering(""))
				expect(w, "the tickets that no other agent may have", w.notesUnder(offering), 1)
				c.then(w, b, out)
				w.wait(time.Minute)
				b.HangUp()
				expect(w, "the stays in the record", len(w.recordOf(b).Queues), c.made)
				expect(w, "the count", w.countOf(records.CalledBack), c.made)
				expect(w, "the tickets", len(w.tickets()), 1-c.made)
				expect(w, "those still offered", w.notesUnder(offering), 0)
				expect(w, "those put off", w.notesUnder(notes.PutOffKey("")), c.putOff)
			})
		})
	}
}

func TestAColleaguesCallbackShowsOutsidersWhatItsCallWould(t *testing.T) {
	for _, c := range [][3]string{{"100", "600", reception}, {"125", "600", "anonymous"}, {"100", "*67600", "anonymous"}} {
		scripted(t, func(w *world) {
			w.withQueue(directory.Queue{Callback: true})
			out := w.carrier("first")
			w.askForCallback(w.phone(c[0]).Dial(c[1]))
			w.hint(outside)
			b := w.rings(out)
			expect(w, "the caller", b.Invite.From().Address.User, c[2])
			b.Refuse(486, "")
		})
	}
}

func TestACallbackShowsNoNumberThatItsTenantHasLost(t *testing.T) {
	scripted(t, func(w *world) {
		w.withQueue(directory.Queue{Callback: true})
		agent, out := w.phone("101"), w.carrier("first")
		w.askForCallback(out.Dial(queueNumber))
		w.withBureau(func(acme, next *directory.Tenant) {
			acme.Numbers, next.Numbers = acme.Numbers[:len(acme.Numbers)-1], append(next.Numbers, directory.Number{Number: queueNumber, Destination: "300"})
		})
		w.hint("101")
		b := w.rings(agent)
		b.Answer()
		expect(w, "that it shows", strings.Contains(w.rings(out).Invite.String(), queueNumber), false)
		b.HangUp()
	})
}

func TestACallerWhosePhoneMayHaveRungIsNotCalledBackAgain(t *testing.T) {
	for _, status := range []int{181, 182, 183} {
		scripted(t, func(w *world) {
			_, taken, customer := w.dialsBack()
			customer.RespondWith(status, "")
			w.wait(5 * time.Second)
			taken.HangUp()
			w.wait(time.Second)
			expect(w, "the tickets and the count", [2]int{len(w.tickets()), w.countOf(records.CalledBack)}, [2]int{0, 1})
		})
	}
}

func TestACallbackThatIsAlwaysRefusedIsGivenUp(t *testing.T) {
	for _, c := range []struct {
		status, before, after int
		wait                  time.Duration // Zero if it is dropped.
	}{{403, 0, 1, 10 * time.Second}, {500, 1, 2, 50 * time.Second}, {403, 2, 3, 250 * time.Second}, {403, 3, 0, 0}, {503, 3, 3, 250 * time.Second}} {
		scripted(t, func(w *world) {
			w.withQueue(directory.Queue{Callback: true})
			agent, out := w.phone("101"), w.carrier("first")
			w.askForCallback(out.Dial(queueNumber))
			out.OnCall = (*calltest.Call).Trying
			ticket := w.tickets()[0]
			request, _ := queue.ReadRequest(ticket)
			request.Refusals = c.before
			w.books.notes[ticket.Key] = append([]byte(notes.RequestMark), codec.Encode(request)...)
			w.hint("101")
			w.rings(agent).Answer()
			w.rings(out).Refuse(c.status, "")
			w.wait(time.Minute)
			request, _ = queue.ReadRequest(notes.Note{Value: w.books.notes[ticket.Key]})
			name, _ := ticket.Holder()
			rest := notes.ReadRest(w.books.notes[notes.PutOffKey(name)])
			expect(w, "its refusals", request.Refusals, c.after)
			expect(w, "its wait", time.Duration(rest.Until-rest.Since)*time.Millisecond, c.wait)
			expect(w, "the tickets and the count", [2]int{len(w.tickets()), w.countOf(records.CalledBack)}, [2]int{min(c.after, 1), 0})
		})
	}
}
