package call_test

import (
	"maps"
	"testing"
	"time"

	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
)

func with2911(f *directory.File) {
	office(f)
	f.Tenants[0].Phones[4] = directory.Phone{Extension: "2911", Password: "a long enough secret"}
}

// ringing2911 returns the emergency service's carrier, and a colleague's call that rings extension 2911.
func ringing2911(w *world) (*end, *calltest.Call) {
	w.provision(with2911)
	carrier, desk := w.carrier("first"), w.phone("2911")
	a := w.phone("103").Dial("2911")
	w.rings(desk)
	return carrier, a
}

func (w *world) reachesService(carrier *end, within time.Duration) *calltest.Call {
	w.t.Helper()
	if !w.until(within, func() bool { return len(carrier.Calls) > 0 }) {
		w.allowDrop()
		w.failf("the emergency service was not called within %v", within)
	}
	expect(w, "the number", carrier.Calls[0].Invite.Recipient.User, "911")
	return w.rings(carrier)
}

func init() { maps.Copy(kinds, choices) }

var choices = map[string]func(*world){
	"a call for help by a pickup's digits": func(w *world) {
		w.provision(with2911)
		carrier, caller := w.carrier("first"), w.phone("101")
		caller.Headers = "Geolocation: <https://lis.test/101>\r\n"
		a := caller.Dial("*82911")
		b := w.reachesService(carrier, patience+time.Second)
		expect(w, "the location", calltest.Header(b.Invite, "Geolocation"), "<https://lis.test/101>")
		b.Answer()
		w.talks(a, b)
		b.HangUp()
		expect(w, "the record", w.recordOf(a).To+" "+w.recordOf(a).Direction, "911 outbound")
	},
	"a pickup by the digits of a call for help": func(w *world) {
		carrier, a := ringing2911(w)
		b := w.phone("101").Dial("*82911")
		w.enter(b, "emergency_or_pickup", "1", w.press, func() bool { return w.hears(a, b) || w.lastSaid(b) == "no_call_to_pick_up" })
		w.talks(a, b)
		expect(w, "the emergency calls and alerts", len(carrier.Calls)+len(w.alerts), 0)
		expect(w, "the pickup's record", w.recordOf(b).To+" "+w.recordOf(b).Direction, "*82911 internal")
	},
}

func TestAPickupThatComesJustTooLateIsNoEmergencyCall(t *testing.T) {
	scripted(t, func(w *world) {
		carrier, a := ringing2911(w)
		a.HangUp()
		w.wait(200 * time.Millisecond)
		b := w.phone("101").Dial("*82911")
		w.wait(time.Second)
		expect(w, "the emergency calls", len(carrier.Calls), 0)
		w.choose(b, "emergency_or_pickup", "1", "no_call_to_pick_up")
		w.clears(b)
		expect(w, "the emergency calls and alerts", len(carrier.Calls)+len(w.alerts), 0)
	})
}

func TestACallForHelpDoesNotPickUpTheCallThatRings(t *testing.T) {
	for name, c := range map[string]struct {
		dial   func(*world, *end) *calltest.Call
		within time.Duration
	}{
		"no key":       {func(_ *world, e *end) *calltest.Call { return e.Dial("*82911") }, 4 * time.Second},
		"a late offer": {func(_ *world, e *end) *calltest.Call { return e.DialWith("*82911", "") }, 4 * time.Second},
		"another key": {func(w *world, e *end) *calltest.Call {
			a := e.Dial("*82911")
			w.told(a, "emergency_or_pickup")
			w.press(a, "911")
			return a
		}, 0},
		"a silent anchor": {func(w *world, e *end) *calltest.Call { w.unreported = true; return e.Dial("*82911") }, 5500 * time.Millisecond},
		"hold": {func(w *world, e *end) *calltest.Call {
			a := e.Dial("*82911")
			w.told(a, "emergency_or_pickup")
			a.Hold(true)
			w.after(4*time.Second, func() { a.Hold(false) })
			return a
		}, 4 * time.Second},
		"no codec for prompts": {func(_ *world, e *end) *calltest.Call { e.Codecs = []string{g729}; return e.Dial("*82911") }, 100 * time.Millisecond},
		"no such codec in the answer to a late offer": {func(_ *world, e *end) *calltest.Call {
			e.Codecs = []string{g729}
			return e.DialWith("*82911", "")
		}, 100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				carrier, ringing := ringing2911(w)
				carrier.Codecs = []string{"0 PCMU/8000", g729}
				a := c.dial(w, w.phone("101"))
				b := w.reachesService(carrier, c.within)
				b.Answer()
				w.talks(a, b)
				expect(w, "the colleague's call", ringing.State, calltest.Early)
				expect(w, "the alerts", len(w.alerts), 1)
			})
		})
	}
}
