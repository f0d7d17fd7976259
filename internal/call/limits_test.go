package call_test

import (
	"testing"
	"time"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
)

const otherOutside = "+14155550177"

func withGroup(group directory.Group) func(*directory.File) {
	group.Extension = "200"
	return func(f *directory.File) { f.Tenants[0].Groups[0] = group }
}

func TestEveryLegOfAGroupIsCounted(t *testing.T) {
	for _, full := range []map[call.Scope]int{{"tenant/acme": 100}, {"trunk/first": 1000}} {
		scripted(t, func(w *world) {
			w.provision(withGroup(directory.Group{Members: []directory.Destination{outside, otherOutside}, InOrder: true}))
			carrier := w.carrier("first")
			w.others = full
			w.clears(w.phone("100").Dial("200"))
			expect(w, "calls past the limit", len(carrier.Calls), 0)
		})
	}
}

func TestALegThatHasLeftKeepsNoPlace(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(withGroup(directory.Group{Members: []directory.Destination{outside, "101"}, RingSeconds: 4, NoAnswer: otherOutside}))
		carrier, _ := w.carrier("first"), w.phone("101")
		a := w.phone("100").Dial("200")
		w.rings(carrier).Refuse(486, "")
		w.others = map[call.Scope]int{"tenant/acme": 100}
		w.refused(a, 403, "limit")
		expect(w, "the carrier's calls", len(carrier.Calls), 1)
	})
}

func TestOnlyTheLegsThatDoNotFitAreRefused(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(withGroup(directory.Group{Members: []directory.Destination{outside, otherOutside, "101"}}))
		from, to, desk := w.carrier("second"), w.carrier("first"), w.phone("101")
		w.others = map[call.Scope]int{"tenant/acme": 98}
		w.connect(from, "+13125550200", desk)
		expect(w, "the calls to the carrier", len(to.Calls), 1)
		w.others = map[call.Scope]int{"trunk/first": 999}
		w.connect(to, "+13125550120", from)
	})
}

func TestEachCarrierLegKeepsToItsPayersLength(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) { withNeighbour(f); f.Tenants[1].MaxCallSeconds = 30 })
		a, _ := w.connect(w.phone("100"), "+13125550702", w.carrier("first"))
		w.wait(31 * time.Second)
		expect(w, "a forward that another tenant pays for", a.State, calltest.Down)
	})
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) { f.Tenants[0].MaxCallSeconds = 30 })
		desk := w.phone("100")
		held, far := w.connect(desk, outside, w.carrier("first"))
		w.wait(20 * time.Second)
		fresh, colleague := w.connect(desk, "101", w.phone("101"))
		fresh.TransferTo(held)
		w.talks(far, colleague)
		w.wait(11 * time.Second)
		expect(w, "a leg that joined a newer call", far.State, calltest.Down)
	})
}

func TestClosedMemberDoesNotTakeTheCallFromItsGroup(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) {
			withGroup(directory.Group{Members: []directory.Destination{"201", "103"}})(f)
			f.Tenants[0].Groups[1].Hours = &directory.Hours{TimeZone: "UTC", Open: []string{"mon 01:00-02:00"}, Closed: outside}
		})
		voicemail := w.carrier("first")
		w.connect(w.phone("100"), "200", w.phone("103"))
		expect(w, "calls to the closed group's destination", len(voicemail.Calls), 0)
	})
}
