package call_test

import (
	"testing"
	"time"

	"stayline/internal/provision/directory"
)

func init() {
	kinds["a REFER on the call with a room brings a customer in"] = func(w *world) {
		w.withRooms()
		desk, guest := w.phone("100"), w.phone("101").Dial("801")
		customer, held := w.connect(w.carrier("second"), reception, desk)
		consultation := desk.Dial("801")
		w.meet(guest, consultation)
		consultation.TransferTo(held)
		w.clears(held, consultation)
		w.meet(guest, customer)
	}
}

func TestAReferOnTheCallWithAQueueHandsItsPlaceOver(t *testing.T) {
	scripted(t, func(w *world) {
		w.withQueue(directory.Queue{})
		desk := w.phone("100")
		customer, held := w.connect(w.carrier("second"), reception, desk)
		consultation := desk.Dial("600")
		w.hearsMusic(consultation)
		ticket := w.tickets()[0].Key
		consultation.TransferTo(held)
		w.notified(consultation, "200")
		w.clears(held, consultation)
		expect(w, "the place", w.tickets()[0].Key, ticket)
		w.serve(customer, w.phone("101"))
	})
}

func TestAReferOnTheCallWithARoomTakesNoOtherPhonesCall(t *testing.T) {
	scripted(t, func(w *world) {
		w.withRooms()
		customer, colleague := w.connect(w.carrier("second"), reception, w.phone("100"))
		party := w.phone("101").Dial("801")
		w.meet(party)
		party.TransferTo(colleague)
		w.notified(party, "481")
		w.wait(time.Second)
		w.meet(party)
		w.talks(customer, colleague)
	})
}
