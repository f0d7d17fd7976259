package call_test

import (
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
	"stayline/internal/call/order"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
)

// replaceTenant deletes acme, and adds another tenant of that name.
func (w *world) replaceTenant(change func(*directory.Tenant)) {
	w.wait(time.Second)
	w.provision(func(f *directory.File) {
		f.FormerTenants = map[string]time.Time{"acme": w.env().Now}
		change(&f.Tenants[0])
	})
	w.wait(time.Second)
}

func TestANamesakeNeitherSupervisesNorRecordsAFormerTenantsCall(t *testing.T) {
	scripted(t, func(w *world) {
		boss := w.phone("103")
		w.connect(w.carrier("second"), reception, w.phone("100"))
		w.replaceTenant(func(t *directory.Tenant) { t.Phones[3].Supervisor = &directory.Supervisor{Agents: []string{"*"}} })
		w.turnedAway(boss.Dial("*33100"), "busy")
	})
	scripted(t, func(w *world) {
		w.connect(w.carrier("second"), reception, w.phone("100"))
		w.replaceTenant(func(t *directory.Tenant) { t.Record = directory.RecordAlways })
		w.give(order.Order{Action: order.StartRecording})
		expect(w, "the recordings", w.recordings(), "")
	})
}

func TestAFormerTenantsModeratorCannotLockANamesakesRoom(t *testing.T) {
	scripted(t, func(w *world) {
		w.withRooms()
		chair := w.enterRoom(w.phone("100").Dial("800"), "9876", "room_first")
		w.replaceTenant(func(t *directory.Tenant) { t.Rooms = []directory.Room{{Extension: "800", PIN: "5555"}} })
		first := w.enterRoom(w.phone("101").Dial("800"), "5555", "room_first")
		w.press(chair, "*2")
		w.wait(5 * time.Second)
		w.meet(first, w.enterRoom(w.phone("102").Dial("800"), "5555", "room_joined"))
	})
}

func TestAPauseOutlastsAnAttendedTransferOnEitherCall(t *testing.T) {
	for _, onSecond := range []bool{false, true} {
		scripted(t, func(w *world) {
			w.recordCalls(directory.RecordAlways)
			desk := w.phone("100")
			customer, first := w.connect(w.carrier("second"), reception, desk)
			w.give(order.Order{Action: order.PauseRecording})
			second, colleague := w.connect(desk, "101", w.phone("101"))
			if onSecond {
				first, second = second, first
			}
			first.TransferTo(second)
			w.talks(customer, colleague)
			expect(w, "the tracks", w.tracksRunning(), 0)
		})
	}
}

func TestStartingByTheRecordKeyEndsNoPause(t *testing.T) {
	scripted(t, func(w *world) {
		w.recordCalls(directory.RecordOnDemand)
		_, desk := w.connect(w.carrier("first"), reception, w.phone("100"))
		w.give(order.Order{Key: "1", Action: order.PauseRecording})
		desk.Request(sipgo.INFO, "Record: on\r\n", "")
		w.wait(time.Second)
		expect(w, "the tracks in the pause", w.tracksRunning(), 0)
		w.give(order.Order{Key: "2", Action: order.ResumeRecording})
		expect(w, "the tracks after it", w.tracksRunning(), 1)
	})
}

func TestAnotherTenantsPauseCanBeEndedOnlyOnceThatHasLeft(t *testing.T) {
	const theirs = "+12025550999"
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) {
			f.Tenants[0].Record = directory.RecordAlways
			f.Tenants = append(f.Tenants, directory.Tenant{
				Name: "next", Domain: "next.example.com", Numbers: []directory.Number{{Number: theirs, Destination: "700"}},
				Phones: []directory.Phone{{Extension: "700", Password: "a long enough secret"}},
			})
		})
		desk, stranger := w.phone("100"), w.phone("700")
		stranger.caller.Tenant = "next"
		a, b := w.connect(w.phone("101"), theirs, stranger)
		w.feed(w.calls()[0], call.Ordered{Order: order.Order{Tenant: "next", Action: order.PauseRecording}})
		w.give(order.Order{Key: "1", Action: order.ResumeRecording})
		expect(w, "the tracks in its pause", w.tracksRunning(), 0)
		b.Transfer(reception)
		c := w.rings(desk)
		c.Answer()
		w.talks(a, c)
		expect(w, "the tracks after the transfer", w.tracksRunning(), 0)
		w.give(order.Order{Key: "2", Action: order.ResumeRecording})
		expect(w, "the tracks after the order", w.tracksRunning(), 1)
	})
}

func TestACallbackIsRecordedAsItsQueueSays(t *testing.T) {
	for _, c := range []struct {
		queue, tenant directory.Recording
		tracks        int
	}{{directory.RecordAlways, "", 1}, {directory.RecordNever, directory.RecordAlways, 0}} {
		scripted(t, func(w *world) {
			w.withMenus(func(t *directory.Tenant) {
				t.Record, t.Queues = c.tenant, []directory.Queue{{Extension: "600", Agents: []directory.Destination{"101"}, Callback: true, Record: c.queue}}
				t.Numbers = append(t.Numbers, directory.Number{Number: queueNumber, Destination: "600"})
			})
			agent, out, a := w.phone("101"), w.carrier("first"), w.carrier("second").Dial(queueNumber)
			w.hearsMusic(a)
			w.press(a, "1")
			w.wait(20 * time.Second)
			w.hint("101")
			b := w.rings(agent)
			b.Answer()
			customer := w.rings(out)
			customer.Answer()
			w.talks(b, customer)
			expect(w, "the tracks", w.tracksRunning(), c.tracks)
		})
	}
}

func TestARoomMarksTheSpeechThatMustNotBeRecorded(t *testing.T) {
	for _, setting := range []directory.Recording{"", directory.RecordAlways, directory.RecordNever} {
		scripted(t, func(w *world) {
			w.withRooms(func(t *directory.Tenant) { t.Phones[0].Record = setting })
			a := w.phone("100").Dial("801")
			marked := func() bool { spec, _ := w.anchorOf(a); return spec.Mix.Speaks&media.Unrecorded != 0 }
			w.meet(a)
			expect(w, "the mark", marked(), setting == directory.RecordNever)
			w.give(order.Order{Action: order.PauseRecording})
			expect(w, "the mark in a pause", marked(), true)
		})
	}
}

func TestANamesakeCannotPickUpAFormerTenantsCall(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		w.carrier("second").Dial(reception)
		w.rings(desk)
		w.replaceTenant(func(*directory.Tenant) {})
		w.refused(w.phone("101").Dial("*8"), 404, "not_found")
	})
}

func TestARecordingOnDemandOutlastsAnAttendedTransferOnEitherCall(t *testing.T) {
	for _, onSecond := range []bool{false, true} {
		scripted(t, func(w *world) {
			w.recordCalls(directory.RecordOnDemand)
			desk := w.phone("100")
			customer, first := w.connect(w.carrier("second"), reception, desk)
			w.give(order.Order{Action: order.StartRecording})
			second, colleague := w.connect(desk, "101", w.phone("101"))
			if onSecond {
				first, second = second, first
			}
			first.TransferTo(second)
			w.talks(customer, colleague)
			expect(w, "the tracks", w.tracksRunning(), 1)
		})
	}
}
