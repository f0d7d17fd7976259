package call_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
	"stayline/internal/call/order"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
	"stayline/internal/recording"
	"stayline/internal/sounds"
)

func (w *world) recordCalls(setting directory.Recording) {
	w.provision(func(f *directory.File) { f.Tenants[0].Record = setting })
}

// give steps the only call with an order of acme's.
func (w *world) give(given order.Order) (refusal order.Refusal) {
	h := w.calls()[0]
	given.Tenant = "acme"
	effects := h.machine.Step(w.env(), call.Ordered{Order: given})
	for _, request := range effects.Requests {
		if obeyed, is := request.(call.Obeyed); is {
			refusal = obeyed.Refusal
		}
	}
	w.apply([]*hosted{h}, effects)
	return refusal
}

func (w *world) tracksRunning() (n int) {
	for _, h := range w.calls() {
		for _, spec := range h.anchors {
			if spec.Track.Runs() {
				n++
			}
		}
	}
	return n
}

// recordings describes the stored ones, by their parties and the reasons of their marks.
func (w *world) recordings() string {
	var all []string
	for _, key := range slices.Sorted(maps.Keys(w.books.notes)) {
		if draft, is := recording.ReadDraft(notes.Note{Value: w.books.notes[key]}); is {
			text := fmt.Sprint(draft.Tenant.Name, draft.Parties)
			for _, mark := range draft.Marks {
				text += "," + mark.Reason.String()
			}
			all = append(all, text)
		}
	}
	return strings.Join(all, " ")
}

func TestWhichCallsAreRecorded(t *testing.T) {
	const always, demand, never = directory.RecordAlways, directory.RecordOnDemand, directory.RecordNever
	for _, c := range []struct {
		tenant, number, phone directory.Recording
		atOnce, ifAsked       int
	}{
		{"", "", "", 0, 0}, {always, "", "", 1, 1}, {"", always, "", 1, 1}, {never, "", always, 1, 1}, {demand, "", "", 0, 1},
		{always, "", demand, 0, 1}, {always, never, "", 0, 0}, {"", always, never, 0, 0}, {"", always, demand, 1, 1},
	} {
		scripted(t, func(w *world) {
			w.provision(func(f *directory.File) {
				acme := &f.Tenants[0]
				acme.Record, acme.Numbers[0].Record, acme.Phones[0].Record = c.tenant, c.number, c.phone
			})
			w.connect(w.carrier("first"), reception, w.phone("100"))
			expect(w, fmt.Sprint("the tracks with ", c), w.tracksRunning(), c.atOnce)
			expect(w, "a refusal", w.give(order.Order{Action: order.StartRecording}) != "", c.ifAsked == 0)
			expect(w, fmt.Sprint("the tracks on demand with ", c), w.tracksRunning(), c.ifAsked)
		})
	}
}

func TestOneRecordingGoesThroughHoldsTransfersAndAnExcludedPhone(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) {
			acme := &f.Tenants[0]
			acme.AnnounceRecording, acme.Phones[0].Record, acme.Phones[1].Record = true, directory.RecordAlways, directory.RecordNever
		})
		second, third := w.phone("101"), w.phone("102")
		desk, customer := w.connect(w.phone("100"), outside, w.carrier("first"))
		w.told(customer, "call_is_recorded")
		for i, next := range []*end{second, third} {
			desk.Hold(true)
			w.holds(desk, customer)
			desk.Transfer(next.User)
			desk = w.rings(next)
			desk.Answer()
			w.talks(customer, desk)
			expect(w, "the tracks", w.tracksRunning(), i)
		}
		spec, _ := w.anchorOf(customer)
		expect(w, "the announcements", len(w.said(customer)), 1)
		if spec.Track.Runs() {
			expect(w, "the customer's channel", spec.Track.Channel, 1)
		} else {
			spec, _ = w.anchorOf(desk)
			expect(w, "the phone's channel", spec.Track.Channel, 0)
		}
		customer.HangUp()
		w.clears(customer, desk)
		expect(w, "the draft", w.recordings(), "acme[100 "+outside+" 102],hold,excluded,hold,,stop")
	})
}

func TestARepeatedOrderChangesNothingAtAnHeir(t *testing.T) {
	scripted(t, func(w *world) {
		w.recordCalls(directory.RecordAlways)
		w.connect(w.carrier("first"), reception, w.phone("100"))
		resume := order.Order{Key: "1", Action: order.ResumeRecording}
		w.give(resume)
		w.give(order.Order{Key: "2", Action: order.PauseRecording})
		w.takeOver()
		expect(w, "the repeat's refusal", w.give(resume), "")
		expect(w, "another order's", w.give(order.Order{Key: "2", Action: order.ResumeRecording}), order.KeyReused)
		expect(w, "a stop's", w.give(order.Order{Key: "3", Action: order.StopRecording}), order.AlwaysRecorded)
		expect(w, "the tracks", w.tracksRunning(), 0)
	})
}

func TestADigitInAPauseIsPassedOnAndNeverStored(t *testing.T) {
	const digit = "Signal=7\r\nDuration=160\r\n"
	for _, crashes := range []bool{false, true} {
		scripted(t, func(w *world) {
			desk := w.phone("100")
			a, _ := w.connect(w.carrier("first"), reception, desk)
			w.give(order.Order{Action: order.PauseRecording})
			w.delayed = func([]byte) bool {
				expect(w, "a digit in the store", bytes.Contains(w.stored[w.calls()[0].id].value, []byte("Signal")), false)
				return false
			}
			a.Last, desk.Off = 0, crashes
			if a.Request(sipgo.INFO, "Content-Type: application/dtmf-relay\r\n", digit); crashes {
				w.wait(3 * latency)
				w.crash(gap)
				desk.Off = false
			}
			w.await("the response", func() bool { return a.Last != 0 })
			got := ""
			for _, info := range desk.Requests(sipgo.INFO) {
				got += string(info.Body())
			}
			expect(w, "the outcome", fmt.Sprint(a.Last, got), map[bool]string{false: "200" + digit, true: "500"}[crashes])
			w.delayed = nil
		})
	}
}

func TestAPhonesRecordKey(t *testing.T) {
	for setting, want := range map[directory.Recording]string{"": "501 0 501 0 ", directory.RecordOnDemand: "200 1 200 0 ,stop", directory.RecordAlways: "200 1 200 0 ,pause"} {
		scripted(t, func(w *world) {
			w.recordCalls(setting)
			_, b := w.connect(w.carrier("first"), reception, w.phone("100"))
			got := ""
			for _, value := range []string{"on", "off"} {
				b.Request(sipgo.INFO, "Record: "+value+"\r\n", "")
				w.wait(time.Second)
				got += fmt.Sprint(b.Last, w.tracksRunning(), " ")
			}
			_, marks, _ := strings.Cut(w.recordings(), "]")
			expect(w, "the outcome", got+marks, want)
		})
	}
}

func TestARecordingThatIsRefusedBeginsOnceThereIsRoom(t *testing.T) {
	scripted(t, func(w *world) {
		w.recordCalls(directory.RecordAlways)
		w.books.notes[sounds.FullKey] = []byte{1}
		w.connect(w.phone("101"), "100", w.phone("100"))
		expect(w, "the tracks", w.tracksRunning(), 0)
		retries := func(a media.Spec) bool { return a.Track.Retry != 0 }
		expect(w, "an anchor that knows of the next try", slices.ContainsFunc(w.calls()[0].machine.Anchors(), retries), true)
		delete(w.books.notes, sounds.FullKey)
		w.wait(11 * time.Second)
		expect(w, "the recording", fmt.Sprint(w.tracksRunning(), w.recordings()), "1acme[101 100]")
	})
}

func TestARecordedCallIsMovedToACodecThatCanBeDecodedIfItsEndsShareOne(t *testing.T) {
	for name, c := range map[string]struct {
		caller, calleeLater []string
		marks               string
	}{
		"both have one":       {[]string{g729, pcmu}, []string{g729, pcmu}, ",codec,"},
		"the callee has none": {[]string{g729, pcmu}, []string{g729}, ",codec"},
		"the caller has none": {[]string{g729}, []string{g729, pcmu}, ",codec"},
	} {
		script := func(w *world) {
			w.recordCalls(directory.RecordAlways)
			caller, callee := w.phone("101"), w.phone("100")
			caller.Codecs, callee.Codecs = c.caller, []string{g729}
			a := caller.Dial("100")
			b := w.rings(callee)
			expect(w, "the first codec offered", b.Server.Codecs[0], c.caller[len(c.caller)-1])
			b.Answer()
			callee.Codecs = c.calleeLater
			w.wait(15 * time.Second)
			w.talks(a, b)
			expect(w, name, w.recordings(), "acme[101 100]"+c.marks)
		}
		for at := range play(t, none, -1, script).steps {
			for _, f := range []fault{crashUnsaved, crashSaved, crashSent} {
				play(t, f, at, script)
			}
		}
	}
}

func TestARecordingBeginsThoughTheStoreIsSlow(t *testing.T) {
	scripted(t, func(w *world) {
		w.recordCalls(directory.RecordAlways)
		w.books.notes[sounds.UnavailableKey] = []byte{1}
		w.connect(w.phone("101"), "100", w.phone("100"))
		expect(w, "the tracks", w.tracksRunning(), 1)
	})
}

// The parties do not hear each other during an announcement, and a pause does not keep it from them.
func TestAResumeDoesNotBeginTheAnnouncementAgain(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) {
			f.Tenants[0].AnnounceRecording, f.Tenants[0].Phones[0].Record = true, directory.RecordAlways
		})
		carrier := w.carrier("first")
		w.phone("100").Dial(outside)
		customer := w.rings(carrier)
		customer.Answer()
		w.told(customer, "call_is_recorded")
		w.give(order.Order{Key: "1", Action: order.PauseRecording})
		w.give(order.Order{Key: "2", Action: order.ResumeRecording})
		w.pass(10 * time.Second)
		expect(w, "the announcements", len(w.said(customer)), 1)
	})
}
