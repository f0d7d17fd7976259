package call_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"stayline/internal/call/calltest"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
)

func (w *world) withParking() {
	w.withMenus(func(t *directory.Tenant) {
		t.Parking = &directory.Parking{Extension: "700", Slots: []string{"701", "702"}, ReturnSeconds: 40}
	})
}

// park has a customer call the desk, which transfers it.
func (w *world) park(carrier, desk *end, to string) *calltest.Call {
	w.t.Helper()
	a, b := w.connect(carrier, reception, desk)
	b.Transfer(to)
	w.notified(b, "200")
	w.clears(b)
	w.hearsMusic(a)
	return a
}

func (w *world) hearsMusic(c *calltest.Call) {
	w.t.Helper()
	w.steadily("music", func() bool {
		spec, open := w.anchorOf(c)
		return open && spec.Music.On && spec.Music.Tone == 0 && !spec.Mute
	})
}

// expectSlots requires that just these are lit, and held in the ledger.
func (w *world) expectSlots(want string) {
	w.t.Helper()
	var lit, held []string
	for _, note := range w.books.read(notes.Query{Prefix: notes.HoldKey(""), Limit: 10}).Notes {
		slot := note.Key[len(note.Key)-3:]
		held = append(held, slot)
		for _, h := range w.calls() {
			for _, d := range h.machine.Dialogs() {
				if _, holder := note.Holder(); d.Phone.Extension == slot && h.id == holder {
					lit = append(lit, slot)
				}
			}
		}
	}
	expect(w, "the slots that are held", strings.Join(held, " "), want)
	expect(w, "the slots that are lit", strings.Join(lit, " "), want)
}

func (w *world) retrieve(parked *calltest.Call, by *end, slot string) *calltest.Call {
	w.t.Helper()
	picker := by.Dial(slot)
	w.talks(parked, picker)
	return picker
}

func init() { maps.Copy(kinds, parkings) }

var parkings = map[string]func(*world){
	"parked and retrieved": func(w *world) {
		w.withParking()
		a := w.park(w.carrier("second"), w.phone("100"), "702")
		w.expectSlots("702")
		c := w.retrieve(a, w.phone("101"), "702")
		w.expectSlots("")
		expect(w, "the retrieval's record", w.recordOf(c).Cause, "picked_up")
		c.Hold(true)
		w.holds(c, a)
		c.HangUp()
		w.clears(a)
		expect(w, "the legs", len(w.recordOf(a).Legs), 3)
	},
	"parked by an attended transfer": func(w *world) {
		w.withParking()
		desk := w.phone("100")
		a, held := w.connect(w.carrier("second"), reception, desk)
		consultation := desk.Dial("700")
		w.told(consultation, "parked_at seven zero one")
		held.TransferTo(consultation)
		w.notified(held, "200")
		w.clears(held, consultation)
		w.hearsMusic(a)
		w.expectSlots("701")
		a.HangUp()
		w.recordOf(a)
		w.expectSlots("")
	},
	"a parked call rings back": func(w *world) {
		w.withParking()
		desk := w.phone("100")
		a := w.park(w.carrier("second"), desk, "700")
		w.wait(35 * time.Second)
		expect(w, "the desk's calls", desk.Calls[len(desk.Calls)-1].State, calltest.Down)
		w.wait(4 * time.Second)
		c := w.rings(desk)
		w.expectSlots("701")
		c.Answer()
		w.talks(a, c)
		w.expectSlots("")
	},
}

func TestASlotHasOneCallAtATime(t *testing.T) {
	scripted(t, func(w *world) {
		w.withParking()
		carrier, desk := w.carrier("second"), w.phone("100")
		first := w.park(carrier, desk, "701")
		a, b := w.connect(carrier, reception, desk)
		b.Transfer("701")
		w.notified(b, "486")
		w.talks(a, b)
		b.Transfer("700")
		w.clears(b)
		w.expectSlots("701 702")
		w.refused(desk.Dial("700"), 486, "busy")
		w.retrieve(a, desk, "702")
		w.retrieve(first, desk, "701")
		w.refused(desk.Dial("701"), 404, "not_found")
	})
}

func TestOneOfTwoPhonesGetsAParkedCall(t *testing.T) {
	scripted(t, func(w *world) {
		w.withParking()
		a := w.park(w.carrier("second"), w.phone("100"), "701")
		first, second := w.phone("101").Dial("701"), w.phone("102").Dial("701")
		w.refused(second, 404, "not_found")
		w.talks(a, first)
	})
}

func TestAParkedCallWaitsOnIfItsParkerDoesNotAnswer(t *testing.T) {
	scripted(t, func(w *world) {
		w.withParking()
		desk := w.phone("100")
		a := w.park(w.carrier("second"), desk, "701")
		w.wait(40 * time.Second)
		w.rings(desk).Refuse(486, "")
		w.hearsMusic(a)
		w.wait(40 * time.Second)
		ringing := w.rings(desk)
		w.retrieve(a, w.phone("101"), "701")
		w.clears(ringing)
		w.expectSlots("")
	})
}

func TestAParkedCallStaysForAPhoneThatCannotTalkToIt(t *testing.T) {
	scripted(t, func(w *world) {
		w.withParking()
		carrier, desk, other := w.carrier("second"), w.phone("100"), w.phone("101")
		carrier.Codecs, desk.Codecs = []string{g729}, []string{g729}
		a := w.park(carrier, desk, "701")
		w.refused(other.Dial("701"), 488, "incompatible")
		w.retrieve(a, desk, "701")
	})
}

func TestOnlyAPhoneOfItsTenantTakesAParkedCall(t *testing.T) {
	scripted(t, func(w *world) {
		w.withParking()
		carrier := w.carrier("second")
		w.park(carrier, w.phone("100"), "701")
		w.choose(carrier.Dial(mainNumber), "main", "701#", "main")
		w.wait(time.Second)
		w.expectSlots("701")
	})
}

func TestATransferorsWithholdingHoldsThroughAMenu(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(func(t *directory.Tenant) { t.Menus[1].Keys["4"] = outside })
		a, b := w.connect(w.carrier("second"), reception, w.phone("100"))
		b.Transfer("*67501")
		c := w.putThrough(a, "sales", "4", w.press, w.carrier("first"))
		expect(w, "the caller", c.Invite.From().Address.User, "anonymous")
	})
}

// baresip drops a whole stream that follows only a few packets of another.
func TestWhoTakesAParkedCallIsSentNoSilenceFirst(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) {
			f.Tenants[0].Parking = &directory.Parking{Extension: "700", Slots: []string{"701"}}
		})
		w.park(w.carrier("first"), w.phone("100"), "700")
		picker := w.phone("101").Dial("701")
		w.until(time.Second, func() bool {
			for _, h := range w.calls() {
				for _, spec := range h.machine.Anchors() {
					expect(w, "silence of our own", spec.Codecs.Play != 0 && !spec.Mute && !spec.Music.On && !spec.Peer.IsValid(), false)
				}
			}
			return false
		})
		expect(w, "the picker", picker.State, calltest.Up)
	})
}

func TestRingingBackLeavesAParkedCallItsLastLegs(t *testing.T) {
	scripted(t, func(w *world) {
		w.withParking()
		desk := w.phone("100")
		a := w.park(w.carrier("second"), desk, "701")
		for range 49 {
			w.phone("100").OnCall = func(c *calltest.Call) { c.Refuse(486, "") }
		}
		desk.OnCall = func(c *calltest.Call) { c.Refuse(486, "") }
		w.wait(5 * time.Minute)
		w.retrieve(a, w.phone("101"), "701")
	})
}
