package call_test

import (
	"testing"
	"time"

	"stayline/internal/provision/directory"
)

// withSecondService adds 112, on a trunk of its own, and further groups to a panic button's.
func withSecondService(button directory.Group, more ...directory.Group) func(*directory.File) {
	return func(f *directory.File) {
		withPanicButton(button)(f)
		f.Tenants[0].Groups = append(f.Tenants[0].Groups, more...)
		f.Emergency = append(f.Emergency, directory.Emergency{Number: "112", Trunks: []string{"second"}})
	}
}

func TestInnerGroupGoesOnWhenItsEmergencyServiceFailsLate(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(withSecondService(directory.Group{Members: []directory.Destination{"556"}, RingSeconds: 7},
			directory.Group{Extension: "556", Members: []directory.Destination{"911", "112"}, InOrder: true, RingSeconds: 5}))
		first, second := w.carrier("first"), w.carrier("second")
		a := w.phone("101").Dial("555")
		b := w.rings(first)
		w.wait(9 * time.Second)
		b.Refuse(503, "")
		other := w.rings(second)
		other.Answer()
		w.talks(a, other)
	})
}

func TestGroupGoesOnToASecondServiceBesideOneThatNeverAnswers(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(withSecondService(directory.Group{Members: []directory.Destination{"911"}, NoAnswer: "112"}))
		first, second := w.carrier("first"), w.carrier("second")
		a := w.phone("101").Dial("555")
		b := w.rings(first)
		w.wait(46 * time.Second)
		expect(w, "the calls to 112", len(second.Calls), 1)
		b.Answer()
		w.talks(a, b)
	})
}

func TestPanicGroupsCallerHearsRingingAgainOnceTheServiceHasFailed(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(withPanicButton(directory.Group{Members: []directory.Destination{"911", "102"}}))
		service, guard := w.carrier("first"), w.phone("102")
		a := w.phone("101").Dial("555")
		b := w.rings(service)
		b.Progress(false)
		w.wait(time.Second)
		expect(w, "the caller's last response", a.Status, 183)
		b.Refuse(503, "")
		w.wait(time.Second)
		expect(w, "the caller's last response", a.Status, 180)
		guard.Calls[0].Answer()
		w.talks(a, guard.Calls[0])
	})
}

func TestNobodyTakesACallAwayFromAServiceThatRings(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(withPanicButton(directory.Group{Members: []directory.Destination{"911", "103"}}))
		caller, guard, service := w.phone("101"), w.phone("103"), w.carrier("first")
		held, _ := w.connect(caller, "102", w.phone("102"))
		a := caller.Dial("555")
		w.rings(guard)
		b := w.rings(service)
		w.refused(w.phone("100").Dial("*8"), 404, "not_found")
		held.TransferTo(a)
		w.notified(held, "481")
		b.Answer()
		w.talks(a, b)
	})
}
