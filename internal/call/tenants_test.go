package call_test

import (
	"fmt"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
)

func TestALiveCallShowsEachTenantItsOwnPart(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(withNeighbour)
		w.connect(w.phone("101"), "3125550702", w.carrier("first"))
		summary := w.calls()[0].machine.Summary()
		other, found := summary.For("next")
		expect(w, "the other's view", fmt.Sprintln(found, other.Tenant, other.From, other.To, other.Answered, other.SIPCallID != summary.SIPCallID),
			"true next "+reception+" +13125550702 true true\n")
	})
}

func TestAnHeirGoesOnWithAnAlertForTenMinutes(t *testing.T) {
	for _, hungUp := range []bool{false, true} {
		scripted(t, func(w *world) {
			w.provision(office)
			w.webhookDown = true
			a, _ := w.connect(w.phone("101"), "911", w.carrier("first"))
			if hungUp {
				a.HangUp()
			}
			w.wait(call.AlertTime - time.Minute)
			before := len(w.alerts)
			w.takeOver()
			w.wait(time.Second)
			expect(w, "the heir's alerts", len(w.alerts)-before, 1)
			if !hungUp {
				a.HangUp()
			}
			expect(w, "that the call is cleared", w.until(2*time.Minute, func() bool { return len(w.stored) == 0 }), true)
		})
	}
}

func TestTransferDoesNotShowWhereAnotherTenantForwards(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(withNeighbour)
		colleague := w.phone("102")
		a, _ := w.connect(w.phone("101"), "3125550702", w.carrier("first"))
		a.Transfer("102")
		c := w.rings(colleague)
		expect(w, "the caller", c.Invite.From().Address.User, "+13125550702")
		c.Answer()
	})
}

func TestTransferShowsACallerThatAnotherTenantHasForwarded(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(withNeighbour)
		colleague, carrier := w.phone("102"), w.carrier("first")
		_, b := w.connect(carrier, "+13125550701", w.phone("100"))
		b.Transfer("102")
		c := w.rings(colleague)
		expect(w, "the caller", c.Invite.From().Address.User, carrier.User)
		c.Answer()
	})
}

func TestDeskIsToldOfAnEmergencyCallAfterALongOutage(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(office)
		desk := w.phone("100")
		w.carrier("first")
		w.phone("101").Dial("911")
		w.until(time.Second, func() bool { return len(w.stored) > 0 })
		w.crash(40 * time.Second)
		w.wait(45 * time.Second)
		expect(w, "the desk's messages", len(desk.Requests(sipgo.MESSAGE)), 1)
	})
}

func TestCarrierIsAskedToBillANumberOfATenantWithoutACallerID(t *testing.T) {
	const own = "+13125550120"
	for transferor, want := range map[string]string{own: own, "": reception} {
		scripted(t, func(w *world) {
			w.provision(func(f *directory.File) {
				office(f)
				f.Tenants[0].CallerID, f.Tenants[0].Phones[0].CallerID = "", transferor
			})
			carrier, pbx := w.carrier("first"), w.carrier("pbx")
			bills := func(c *calltest.Call, number string) {
				expect(w, "whom to bill", calltest.Header(c.Invite, "P-Asserted-Identity"), "<sip:"+number+"@first.test>")
			}
			a, b := w.connect(w.carrier("second"), reception, w.phone("100"))
			b.Transfer(outside)
			c := w.rings(carrier)
			bills(c, want)
			c.Answer()
			w.talks(a, c)

			_, c = w.connect(pbx, outside, carrier)
			bills(c, reception)
			pbx.User = own
			_, c = w.connect(pbx, outside, carrier)
			bills(c, own)
		})
	}
}

func TestTransferOfAnotherTenantsPartyCanBeWithheld(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(withNeighbour)
		carrier := w.carrier("first")
		a, _ := w.connect(w.phone("101"), "3125550702", carrier)
		a.Transfer("*674155550199")
		c := w.rings(carrier)
		expect(w, "the caller", c.Invite.From().Address.User, "anonymous")
		c.Answer()
		w.wait(time.Second)
		c.HangUp()
	})
}
