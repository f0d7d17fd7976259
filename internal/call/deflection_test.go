package call_test

import (
	"testing"
	"time"

	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
)

func TestAParkedCallKeepsItsSlotIfItsRingBackIsDivertedToTheParking(t *testing.T) {
	for _, to := range []string{"700", "701", "702"} {
		scripted(t, func(w *world) {
			w.withParking()
			desk := w.phone("100")
			a := w.park(w.carrier("first"), desk, "702")
			desk.OnCall = func(c *calltest.Call) { c.Refuse(302, "Contact: <sip:"+to+"@acme.test>\r\n") }
			w.wait(100 * time.Second)
			expect(w, "the caller", a.State, calltest.Up)
			w.expectSlots("702")
		})
	}
}

func TestAnIntercomCallIsNotDiverted(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(func(t *directory.Tenant) { t.Phones[0].Intercom = true })
		desk, mobile := w.phone("100"), w.carrier("first")
		a := w.phone("101").Dial("*80100")
		w.rings(desk).Refuse(302, "Contact: <sip:"+outside+"@acme.test>\r\n")
		w.wait(time.Second)
		expect(w, "the calls to the mobile", len(mobile.Calls), 0)
		expect(w, "the caller's status", a.Status, 480)
	})
}
