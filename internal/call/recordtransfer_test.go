package call_test

import (
	"encoding/binary"
	"math"
	"strings"
	"testing"
	"time"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/call/order"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
	"stayline/internal/recording"
)

// passOn has a phone transfer its peer blind, and returns the call that takes its place.
func (w *world) passOn(by, peer *calltest.Call, to *end) *calltest.Call {
	w.t.Helper()
	by.Transfer(to.User)
	next := w.rings(to)
	next.Answer()
	w.talks(peer, next)
	return next
}

func TestAnAlwaysRecordingOutlastsAReferOnTheConsultation(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(func(t *directory.Tenant) { t.Phones[0].Record = directory.RecordAlways })
		colleague := w.phone("101")
		customer, desk := w.connect(w.carrier("second"), reception, w.phone("100"))
		first := w.passOn(desk, customer, colleague)
		second, third := w.connect(colleague, "102", w.phone("102"))
		second.TransferTo(first)
		w.talks(customer, third)
		expect(w, "the tracks", w.tracksRunning(), 1)
	})
}

func TestOnlyANumberThatTakesTheCallCountsForItsRecording(t *testing.T) {
	for tracks, c := range [][2]directory.Recording{{"", directory.RecordAlways}, {directory.RecordAlways, directory.RecordNever}} {
		scripted(t, func(w *world) {
			w.withMenus(func(t *directory.Tenant) {
				t.Record, t.Numbers = c[0], append(t.Numbers, directory.Number{Number: bureau, Destination: "103", Record: c[1]})
			})
			target := w.phone("103")
			customer, desk := w.connect(w.carrier("second"), reception, w.phone("100"))
			desk.Transfer(bureau)
			w.rings(target).Refuse(486, "")
			w.notified(desk, "486")
			w.takeOver()
			expect(w, "the tracks after a failure", w.tracksRunning(), tracks)
			desk.Transfer(bureau)
			next := w.rings(target)
			next.Answer()
			w.talks(customer, next)
			expect(w, "the tracks after a transfer", w.tracksRunning(), 1-tracks)
		})
	}
}

func TestTheWaitInATransferIsNotRecorded(t *testing.T) {
	scripted(t, func(w *world) {
		w.recordCalls(directory.RecordAlways)
		target := w.phone("101")
		customer, desk := w.connect(w.carrier("second"), reception, w.phone("100"))
		desk.Transfer("101")
		rung := w.rings(target)
		expect(w, "the tracks in the wait", w.tracksRunning(), 0)
		rung.Refuse(486, "")
		w.talks(customer, desk)
		expect(w, "the tracks after it", w.tracksRunning(), 1)
	})
}

func TestALateRecordingKeepsEachSidesChannel(t *testing.T) {
	for channel, transfers := range []int{1, 2} {
		scripted(t, func(w *world) {
			w.provision(func(f *directory.File) { f.Tenants[0].Phones[3].Record = directory.RecordAlways })
			leaves, stays := w.connect(w.phone("100"), "101", w.phone("101"))
			if transfers == 2 {
				leaves, stays = stays, w.passOn(leaves, stays, w.phone("102"))
			}
			for side, c := range []*calltest.Call{w.passOn(leaves, stays, w.phone("103")), stays} {
				if spec, _ := w.anchorOf(c); spec.Track.Runs() {
					expect(w, "the channel", int(spec.Track.Channel), channel^side)
				}
			}
			expect(w, "the tracks", w.tracksRunning(), 1)
		})
	}
}

func TestASupervisorThatIsNeverRecordedIsMarkedWhenItJoins(t *testing.T) {
	for _, setting := range []directory.Recording{"", directory.RecordNever} {
		scripted(t, func(w *world) {
			w.withRooms(func(t *directory.Tenant) { t.Record, t.Phones[3].Record = directory.RecordAlways, setting })
			w.connect(w.carrier("second"), reception, w.phone("100"))
			boss := w.listenIn(w.phone("103"))
			w.command(boss, "6", "joined_call")
			spec, _ := w.anchorOf(boss)
			expect(w, "the mark", spec.Mix.Speaks&media.Unrecorded != 0, setting != "")
		})
	}
}

func TestEachPartyOfARoomHearsOnceThatItIsRecorded(t *testing.T) {
	scripted(t, func(w *world) {
		w.withRooms(func(t *directory.Tenant) { t.AnnounceRecording, t.Phones[0].Record = true, directory.RecordAlways })
		for _, extension := range []string{"101", "100", "102"} {
			c := w.phone(extension).Dial("801")
			w.wait(10 * time.Second)
			expect(w, "the announcements to "+extension, strings.Count(strings.Join(w.said(c), " "), "call_is_recorded"), 1)
		}
	})
}

func TestOnlyARecordingThatTheLedgerTakesHasEvents(t *testing.T) {
	scripted(t, func(w *world) {
		w.recordCalls(directory.RecordAlways)
		events, used := w.countEvents("acme"), recording.UsedKey(notes.Tenant{Name: "acme"})
		w.books.notes[used] = binary.AppendVarint(nil, math.MaxInt64)
		a, b := w.connect(w.carrier("second"), reception, w.phone("100"))
		w.wait(25 * time.Second)
		expect(w, "the events without room", events("recording."), 0)
		delete(w.books.notes, used)
		w.wait(15 * time.Second)
		a.HangUp()
		w.clears(a, b)
		expect(w, "the starts", events("recording.started"), 1)
		expect(w, "the stops", events("recording.stopped"), 1)
	})
}

func TestThePauseOfATenantThatIsOnlyRungBindsOthersOnceItAnswers(t *testing.T) {
	for tracks, then := range []func(*calltest.Call){(*calltest.Call).Answer, func(c *calltest.Call) { c.Refuse(486, "") }} {
		scripted(t, func(w *world) {
			w.withBureau(func(acme, _ *directory.Tenant) { acme.Record = directory.RecordAlways })
			stranger := w.neighbour("300")
			_, desk := w.connect(w.carrier("second"), reception, w.phone("100"))
			desk.Transfer(bureau)
			rung := w.rings(stranger)
			w.feed(w.calls()[0], call.Ordered{Order: order.Order{Tenant: "next", Action: order.PauseRecording}})
			then(rung)
			w.wait(2 * time.Second)
			expect(w, "the tracks", w.tracksRunning(), tracks)
		})
	}
}

func TestAnAnnouncementOutlastsItsTransferor(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(func(t *directory.Tenant) { t.Record, t.AnnounceRecording = directory.RecordAlways, true })
		phone, target, customer := w.phone("100"), w.phone("101"), w.carrier("second").Dial(reception)
		desk := w.rings(phone)
		desk.Answer()
		w.wait(200 * time.Millisecond)
		desk.Transfer("101")
		w.wait(200 * time.Millisecond)
		desk.HangUp()
		w.wait(200 * time.Millisecond)
		spec, _ := w.anchorOf(customer)
		expect(w, "that it plays on", spec.Prompt.Number != 0, true)
		w.rings(target).Answer()
	})
}

func TestARecordingCannotBeStartedAtAnExcludedPhone(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(func(t *directory.Tenant) {
			t.Record, t.Phones[1].Record = directory.RecordAlways, directory.RecordNever
		})
		customer, desk := w.connect(w.carrier("second"), reception, w.phone("100"))
		w.passOn(desk, customer, w.phone("101"))
		expect(w, "the refusal", w.give(order.Order{Action: order.StartRecording}), order.NotRecordable)
	})
}

func TestAnotherTenantsPhoneCanBePausedWhileItWaits(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(func(t *directory.Tenant) {
			t.Record, t.Queues = directory.RecordAlways, []directory.Queue{{Extension: "600", Agents: []directory.Destination{"101"}}}
			t.Numbers = append(t.Numbers, directory.Number{Number: "+13125550600", Destination: "600"})
		})
		agent := w.phone("101")
		caller := w.neighbour("300").Dial("+13125550600")
		w.hearsMusic(caller)
		before := string(w.calls()[0].machine.Encode(w.view.Level))
		w.give(order.Order{Action: order.PauseRecording})
		expect(w, "a change of the call", string(w.calls()[0].machine.Encode(w.view.Level)) != before, true)
		expect(w, "the agent's calls", len(agent.Calls), 0)
	})
}
