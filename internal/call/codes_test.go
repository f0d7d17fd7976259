package call_test

import (
	"testing"

	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
)

// dialsCode requires that the phone is told the words, and then cleared.
func (w *world) dialsCode(from *end, code, words string) {
	w.t.Helper()
	a := from.Dial(code)
	w.told(a, words)
	w.clears(a)
}

func withIntercom(t *directory.Tenant) { t.Phones[1].Intercom = true }

func init() {
	kinds["forwarding by code"] = func(w *world) {
		w.withMenus()
		caller, desk, other := w.phone("100"), w.phone("101"), w.phone("102")
		a := desk.Dial("*72")
		w.choose(a, "enter_number", "102#", "forward_on one zero two")
		w.clears(a)
		w.connect(caller, "101", other)
		w.dialsCode(desk, "*73", "forward_off")
		w.connect(caller, "101", desk)
	}
	kinds["the night switch by code"] = func(w *world) {
		w.withMenus(func(t *directory.Tenant) {
			t.Menus[0].Hours = &directory.Hours{TimeZone: "UTC", Open: []string{"mon-sun 08:00-17:00"}, Closed: "502"}
		})
		desk := w.phone("101")
		w.dialsCode(desk, "*28", "night_on")
		w.dialsCode(desk, "500", "closed")
		w.dialsCode(desk, "*28", "night_off")
		w.told(desk.Dial("500"), "main")
	}
	kinds["intercom"] = func(w *world) {
		w.withMenus(withIntercom)
		_, b := w.connect(w.phone("100"), "*80101", w.phone("101"))
		expect(w, "what it is told", told(b, "Call-Info", "Answer-Mode"), "101|<sip:acme.test>;answer-after=0|Auto")
	}
}

func TestAPhoneForwardsOnlyToWhatItCouldCall(t *testing.T) {
	for number, want := range map[string]directory.Destination{"4155550123": outside, "500": "500", "102#": "102", "101": "", "999": "", "*98": ""} {
		scripted(t, func(w *world) {
			w.withMenus()
			w.dialsCode(w.phone("101"), "*72"+number, map[bool]string{true: "invalid", false: "forward_on"}[want == ""])
			var got directory.Destination
			if phone, _ := w.dir.Phone("acme", "101"); phone.Forward != nil {
				got = phone.Forward.Always
			}
			expect(w, "the forward for "+number, got, want)
		})
	}
	scripted(t, func(w *world) {
		w.withMenus()
		w.choose(w.phone("101").Dial("*72"), "enter_number", "911#", "invalid")
	})
}

func TestDoNotDisturbByCodeRefusesCallsAndIntercom(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(withIntercom)
		caller, desk := w.phone("100"), w.phone("101")
		w.dialsCode(desk, "*78", "dnd_on")
		w.refused(caller.Dial("101"), 486, "busy")
		w.refused(caller.Dial("*80101"), 486, "busy")
		w.dialsCode(desk, "*79", "dnd_off")
		_, b := w.connect(caller, "101", desk)
		expect(w, "an ordinary call's Call-Info", calltest.Header(b.Invite, "Call-Info"), "")
	})
}

func TestACodeThatCouldNotBeStoredIsNotConfirmed(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus()
		w.books.hung = true
		w.dialsCode(w.phone("101"), "*78", "failure")
	})
}

func TestOnlyAPhonesOwnCallCarriesOutACode(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(withIntercom)
		desk := w.phone("100")
		w.refused(desk.Dial("*80102"), 403, "barred")
		a, b := w.connect(w.phone("102"), "100", desk)
		for _, code := range []string{"*724155550123", "*78", "*80101"} {
			b.Notified = nil
			b.Transfer(code)
			w.notified(b, "404")
		}
		w.talks(a, b)
	})
}
