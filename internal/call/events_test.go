package call_test

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"stayline/internal/cluster"
	"stayline/internal/events"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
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
