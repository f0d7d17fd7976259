package call_test

import (
	"strings"
	"testing"
	"time"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/call/order"
	"stayline/internal/call/room"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
)

func TestThePauseOfATenantThatIsOnlyRungBindsOthersOnceItsRoomAnswers(t *testing.T) {
	scripted(t, func(w *world) {
		w.withBureau(func(acme, next *directory.Tenant) {
			acme.Record, next.Rooms = directory.RecordAlways, []directory.Room{{Extension: "800"}}
			next.Phones[0].Forward = &directory.Forward{Busy: "800"}
		})
		stranger := w.neighbour("300")
		a := w.phone("100").Dial(bureau)
		rung := w.rings(stranger)
		w.feed(w.calls()[0], call.Ordered{Order: order.Order{Tenant: "next", Action: order.PauseRecording}})
		rung.Refuse(486, "")
		w.meet(a)
		expect(w, "the tracks", w.tracksRunning(), 0)
	})
}

// dialsBack returns an agent's phone, its call, and the call to a customer whose carrier has said only that it is trying.
func (w *world) dialsBack() (agent *end, taken, customer *calltest.Call) {
	w.withQueue(directory.Queue{Callback: true})
	agent, out := w.phone("101"), w.carrier("first")
	w.askForCallback(out.Dial(queueNumber))
	out.OnCall = (*calltest.Call).Trying
	w.hint("101")
	taken = w.rings(agent)
	taken.Answer()
	w.await("the call-back", func() bool { return len(out.Calls) == 2 })
	return agent, taken, out.Calls[1]
}

func TestACallbackThatItsCallersScreeningRefusesIsMade(t *testing.T) {
	for _, status := range []int{607, 608} {
		scripted(t, func(w *world) {
			_, _, customer := w.dialsBack()
			customer.Refuse(status, "")
			w.wait(time.Minute)
			expect(w, "the tickets", len(w.tickets()), 0)
		})
	}
}

func TestACallbackThatIsHandedOnBeforeItRingsIsMade(t *testing.T) {
	scripted(t, func(w *world) {
		agent, taken, customer := w.dialsBack()
		consultation, colleague := w.connect(agent, "102", w.phone("102"))
		consultation.TransferTo(taken)
		w.wait(time.Second)
		customer.Answer()
		w.talks(customer, colleague)
		expect(w, "the tickets", len(w.tickets()), 0)
		expect(w, "the count", w.countOf(records.CalledBack), 1)
		expect(w, "the stays in the record", len(w.recordOf(taken).Queues), 1)
	})
}

func TestAMuteLetsARoomsAnnouncementFinish(t *testing.T) {
	scripted(t, func(w *world) {
		w.withRooms(func(t *directory.Tenant) { t.AnnounceRecording = true })
		a := w.phone("100").Dial("801")
		w.await("the announcement", func() bool { return w.lastSaid(a) == "call_is_recorded" })
		expect(w, "the refusal", w.give(order.Order{Action: room.Mute, To: "801"}), "")
		expect(w, "what plays", strings.Contains(string(w.specOf(a).Prompt.Sounds), "call_is_recorded"), true)
		w.await("the news of the mute", func() bool { return strings.Contains(w.lastSaid(a), "muted") })
	})
}

func TestACallerWhoHoldsThroughTheAnnouncementHearsItOnResuming(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(func(t *directory.Tenant) { t.Record, t.AnnounceRecording = directory.RecordAlways, true })
		desk, customer := w.phone("100"), w.carrier("second").Dial(reception)
		w.rings(desk).Answer()
		w.wait(100 * time.Millisecond)
		customer.Hold(true)
		w.wait(5 * time.Second)
		resumed := w.now
		customer.Hold(false)
		w.wait(100 * time.Millisecond)
		prompt := w.specOf(customer).Prompt
		expect(w, "that it plays from its start", prompt.Number != 0 && prompt.At >= media.InstantOf(resumed), true)
	})
}

func TestAPlacedCallOffersKeysAtTheRateOfOpus(t *testing.T) {
	scripted(t, func(w *world) {
		desk, carrier := w.opusPhone("100"), w.carrier("first")
		w.placeCall("100", outside)
		a := w.rings(desk)
		a.Answer()
		b := w.rings(carrier)
		expect(w, "the phone's keys", strings.Contains(string(a.Invite.Body()), "telephone-event/48000"), true)
		expect(w, "the carrier's keys", strings.Contains(string(b.Invite.Body()), "telephone-event/8000"), true)
		a.HangUp()
	})
}

func TestAPhoneThatWasToldOfATransferIntoARoomIsRungBackIfThatFails(t *testing.T) {
	for _, resumes := range []bool{false, true} {
		scripted(t, func(w *world) {
			w.withRooms()
			desk, carrier := w.phone("100"), w.carrier("second")
			desk.Codecs, carrier.Codecs = []string{"0 PCMU/8000", "18 G729/8000"}, []string{"18 G729/8000"}
			customer, held := w.connect(carrier, reception, desk)
			held.Hold(true)
			party := desk.Dial("801")
			w.meet(party)
			party.TransferTo(held)
			w.notified(party, "200")
			if w.wait(3 * time.Second); resumes {
				held.Hold(false)
				w.talks(customer, held)
				held.HangUp()
				w.clears(customer)
				return
			}
			held.HangUp()
			again := w.rings(desk)
			again.Answer()
			w.talks(customer, again)
		})
	}
}

func TestACallbackThatFailsWhileItIsHandedOnKeepsItsPlace(t *testing.T) {
	scripted(t, func(w *world) {
		agent, taken, customer := w.dialsBack()
		w.carrier("second").Off = true
		consultation, colleague := w.connect(agent, "102", w.phone("102"))
		consultation.TransferTo(taken)
		w.wait(time.Second)
		customer.Refuse(503, "")
		w.wait(time.Minute)
		expect(w, "the tickets", len(w.tickets()), 1)
		expect(w, "the count", w.countOf(records.CalledBack), 0)
		w.talks(consultation, colleague)
	})
}

func TestACallerWhoResumesDuringTheOthersHoldHearsTheAnnouncement(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(func(t *directory.Tenant) { t.Record, t.AnnounceRecording = directory.RecordAlways, true })
		desk, customer := w.phone("100"), w.carrier("second").Dial(reception)
		b := w.rings(desk)
		b.Answer()
		w.wait(100 * time.Millisecond)
		customer.Hold(true)
		w.wait(5 * time.Second)
		b.Hold(true)
		w.wait(time.Second)
		held := w.specOf(customer).Prompt
		customer.Hold(false)
		w.await("an order that starts it anew", func() bool { prompt := w.specOf(customer).Prompt; return prompt.Number != 0 && prompt != held })
	})
}

func TestACallbackIsNotReportedAsHandedOnBeforeItRings(t *testing.T) {
	scripted(t, func(w *world) {
		agent, taken, customer := w.dialsBack()
		consultation, colleague := w.connect(agent, "102", w.phone("102"))
		taken.TransferTo(consultation)
		w.wait(2 * time.Second)
		expect(w, "the last NOTIFY", taken.Notified[len(taken.Notified)-1], "100")
		customer.Answer()
		w.talks(customer, colleague)
	})
}
