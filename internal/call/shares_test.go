package call_test

import (
	"testing"
	"time"

	"stayline/internal/call"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
)

const neighboursMobile = "3125550702"

func (w *world) expectBilled(tenant string, want time.Duration) {
	var sum int64
	for _, r := range w.seenBy(tenant) {
		sum += r.BillableMS
		expect(w, "that its record is of a missed call", r.Cause == "no_answer", false)
	}
	near(w, "the time of "+tenant, sum, want)
}

func TestOtherTenantPaysEachSecondOnceThroughAnAttendedTransfer(t *testing.T) {
	for _, onConsultation := range []bool{false, true} {
		scripted(t, func(w *world) {
			w.provision(withNeighbour)
			desk, carrier := w.phone("100"), w.carrier("first")
			first := desk.Dial(neighboursMobile)
			theirs, began := w.rings(carrier), w.now
			theirs.Answer()
			w.wait(15 * time.Second)
			second, colleague := w.connect(desk, "101", w.phone("101"))
			if w.wait(5 * time.Second); onConsultation {
				first, second = second, first
			}
			first.TransferTo(second)
			w.talks(theirs, colleague)
			w.takeOver()
			theirs.HangUp()
			lasted := w.now.Sub(began)
			w.clears(colleague)
			w.wait(10 * time.Second)
			w.expectBilled("next", lasted)
		})
	}
}

func withNeighboursMailbox(f *directory.File) {
	withNeighbour(f)
	next := &f.Tenants[len(f.Tenants)-1]
	next.Phones[0].Voicemail, next.Numbers[0].Destination = &directory.Voicemail{}, "voicemail:700"
}

func TestOtherTenantsMailboxIsBilledUntilTheByeCame(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(withNeighboursMailbox)
		customer, desk := w.connect(w.carrier("first"), reception, w.phone("100"))
		w.wait(20 * time.Second)
		desk.Transfer("3125550700")
		w.wait(4 * time.Second)
		came, h, e := w.now, w.calls()[0], w.ends[0]
		send := e.Send
		e.Send = func(flow sip.Flow, data []byte) {
			e.Send = func(sip.Flow, []byte) {}
			w.after(9*time.Second, func() {
				bye, _ := sip.Parse(data)
				e.Send = send
				w.feed(h, call.Received{Message: bye, Flow: flow, At: came})
			})
		}
		customer.HangUp()
		w.wait(20 * time.Second)
		w.expectBilled("next", 4*time.Second)
	})
}

func TestOtherTenantsRecordHasNoSilenceFromBeforeItsPart(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(withNeighbour)
		carrier := w.carrier("first")
		customer, desk := w.connect(w.phone("101"), "100", w.phone("100"))
		w.suspend(3 * time.Second)
		w.wait(10 * time.Second)
		desk.Transfer(neighboursMobile)
		w.rings(carrier).Answer()
		w.wait(5 * time.Second)
		customer.HangUp()
		near(w, "the call's silence", w.recordOf(customer).SilentMS, 3*time.Second)
		expect(w, "the other tenant's", w.recordOf(customer).For("next").SilentMS, 0)
	})
}
