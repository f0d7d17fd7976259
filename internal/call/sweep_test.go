package call_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/calltest"
)

// TestEveryFaultAtEveryStep plays each kind of call once undisturbed, and then once for each fault at each of
// its steps. The same expectations hold every time, but that the loss of a fixed address may clear a call that is still ringing.
func TestEveryFaultAtEveryStep(t *testing.T) {
	for _, name := range slices.Sorted(maps.Keys(kinds)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			steps := play(t, none, -1, kinds[name]).steps
			for _, f := range faults {
				for at := range steps {
					play(t, f, at, kinds[name])
				}
			}
			t.Logf("%d runs", steps*len(faults))
		})
	}
}

func challenge(req *sipgo.Request) (int, string) {
	if req.IsCancel() || strings.Contains(calltest.Header(req, "Proxy-Authorization"), `username="acme"`) {
		return 0, ""
	}
	return 407, "Proxy-Authenticate: Digest realm=\"first\", nonce=\"n\", qop=\"auth\"\r\n"
}

// consult sets up a carrier's call to reception, which holds it and calls the target.
func consult(w *world, number string, target *end) (customer, held, consultation, ringing *calltest.Call) {
	carrier, desk := w.carrier("second"), w.phone("100")
	customer, held = w.connect(carrier, reception, desk)
	held.Hold(true)
	w.holds(held, customer)
	consultation = desk.Dial(number)
	return customer, held, consultation, w.rings(target)
}

var kinds = map[string]func(*world){
	"signed": signedCall, "verified": verifiedCall, "signed outside": outsideSigner, "woken mobile": wokenMobile, "fax": faxAndBack,
	"internal": func(w *world) {
		a, b := w.connect(w.phone("100"), "101", w.phone("101"))
		a.HangUp()
		w.clears(b)
		expect(w, "the direction", w.recordOf(a).Direction, "internal")
		expect(w, "the cause", w.recordOf(a).Cause, "completed")
	},
	"inbound through proxies": func(w *world) {
		carrier := w.carrier("first")
		carrier.Proxies = []string{"sip:near.test;lr", "sip:far.test;lr"}
		a, b := w.connect(carrier, reception, w.phone("100"))
		b.HangUp()
		w.clears(a)
		expect(w, "the direction", w.recordOf(a).Direction, "inbound")
	},
	"outbound with challenges": func(w *world) {
		carrier := w.carrier("first")
		carrier.Proxies, carrier.OnRequest = []string{"sip:near.test;lr", "sip:far.test;lr"}, challenge
		a, b := w.connect(w.phone("100"), "4155550123", carrier)
		a.HangUp()
		w.clears(b)
		expect(w, "the number", w.recordOf(a).To, outside)
	},
	"early media with PRACK": func(w *world) {
		desk, carrier := w.phone("100"), w.carrier("first")
		desk.Headers = "Require: 100rel\r\n"
		a := desk.Dial(outside)
		b := w.rings(carrier)
		b.Progress(true)
		if w.fault != lostMessage && w.fault != crashFixed { // The scripted end does not repeat its 183.
			w.await("early media", func() bool { return w.hears(a, b) && len(carrier.Requests(sipgo.PRACK)) == 1 })
		}
		b.Answer()
		w.talks(a, b)
	},
	"late offer": func(w *world) {
		desk, carrier := w.phone("110"), w.carrier("first")
		a := desk.DialWith(outside, "")
		b := w.rings(carrier)
		b.Answer()
		w.talks(a, b)
		desk.SRTP = true
		b.ReinviteWith("")
		w.talks(a, b)
	},
	"over TLS": func(w *world) {
		a, b := w.connect(w.overTLS(w.phone("100")), "101", w.overTLS(w.phone("101")))
		b.Hold(true)
		w.holds(b, a)
		a.HangUp()
		w.clears(b)
	},
	"cancelled": func(w *world) {
		desk, other := w.phone("100"), w.phone("101")
		a := desk.Dial("101")
		b := w.rings(other)
		a.HangUp()
		w.clears(b)
		w.refused(a, 487, "cancelled")
	},
	"cancel crosses the answer": func(w *world) {
		desk, other := w.phone("100"), w.phone("101")
		a := desk.Dial("101")
		b := w.rings(other)
		a.HangUp()
		b.Answer()
		w.clears(a, b)
	},
	"busy": func(w *world) {
		desk, other := w.phone("100"), w.phone("101")
		a := desk.Dial("101")
		w.rings(other).Refuse(486, "")
		w.refused(a, 486, "busy")
	},
	"unknown number": func(w *world) { w.refused(w.phone("100").Dial("999"), 404, "not_found") },
	"both hang up": func(w *world) {
		a, b := w.connect(w.phone("100"), outside, w.carrier("first"))
		a.HangUp()
		b.HangUp()
	},
	"hold from both ends": func(w *world) {
		a, b := w.connect(w.phone("100"), outside, w.carrier("first"))
		a.Hold(true)
		w.holds(a, b)
		b.Hold(true)
		w.await("the second hold", func() bool { return b.Held })
		a.Hold(false)
		w.holds(b, a)
		b.Hold(false)
		w.talks(a, b)
	},
	"new port by UPDATE": func(w *world) {
		a, b := w.connect(w.phone("100"), "101", w.phone("101"))
		b.Audio = nextPort(b.Audio)
		b.Update()
		w.talks(a, b)
	},
	"change of codec": func(w *world) {
		desk, other := w.phone("100"), w.phone("101")
		other.Codecs = []string{"0 PCMU/8000", "97 opus/48000/2"}
		a, b := w.connect(desk, "101", other)
		desk.Codecs = []string{"111 opus/48000/2"}
		a.Reinvite()
		w.talks(a, b)
	},
	"SRTP to a plain carrier": func(w *world) {
		desk := w.phone("110")
		desk.SRTP = true
		a, b := w.connect(w.carrier("second"), reception, w.phone("100"))
		b.Transfer("110")
		c := w.rings(desk)
		c.Answer()
		w.talks(a, c)
		expect(w, "encryption to the phone", c.Server.Key != "", true)
		expect(w, "the carrier's key", a.Server.Key, "")
		c.Hold(true)
		w.holds(c, a)
	},
	"ring group with two answers": func(w *world) {
		members := []*end{w.phone("101"), w.phone("102"), w.phone("103")}
		a := w.carrier("first").Dial("+13125550200")
		b, c, d := w.rings(members[0]), w.rings(members[1]), w.rings(members[2])
		b.Answer()
		c.Answer()
		w.await("one answer to win", func() bool { return (b.State == calltest.Down) != (c.State == calltest.Down) })
		if b.State == calltest.Down {
			b = c
		}
		w.talks(a, b)
		w.clears(d)
	},
	"ring group in order": func(w *world) {
		first, second := w.phone("101"), w.phone("102")
		a := w.phone("100").Dial("201")
		b := w.rings(first)
		expect(w, "calls to the second member", len(second.Calls), 0)
		c := w.rings(second)
		c.Answer()
		w.talks(a, c)
		w.clears(b)
	},
	"forward from trunk to trunk": func(w *world) {
		a, b := w.connect(w.carrier("second"), "3125550120", w.carrier("first"))
		expect(w, "Diversion", calltest.Header(b.Invite, "Diversion"), "<sip:+13125550120@first.test>;reason=unconditional;counter=1")
		expect(w, "the caller", b.Invite.From().Address.User, "+12125550100")
		b.HangUp()
		expect(w, "the legs", len(w.recordOf(a).Legs), 2)
	},
	"forward to voicemail": func(w *world) {
		away, voicemail := w.phone("121"), w.carrier("voicemail")
		a := w.phone("100").Dial("121")
		b := w.rings(away)
		c := w.rings(voicemail)
		expect(w, "Diversion", calltest.Header(c.Invite, "Diversion"), "<sip:121@acme.test>;reason=no-answer;counter=1")
		c.Answer()
		w.talks(a, c)
		w.clears(b)
	},
	"a phone's 302": func(w *world) {
		away, other := w.phone("101"), w.phone("102")
		a := w.phone("100").Dial("101")
		w.rings(away).Refuse(302, "Contact: <sip:102@elsewhere.test>\r\n")
		c := w.rings(other)
		c.Answer()
		w.talks(a, c)
	},
	"trunk failover": func(w *world) {
		first, second := w.carrier("first"), w.carrier("second")
		a := w.phone("100").Dial(outside)
		w.rings(first).Refuse(503, "")
		b := w.rings(second)
		expect(w, "the number", b.Invite.Recipient.User, "4155550123")
		b.Answer()
		w.talks(a, b)
	},
	"blind transfer": func(w *world) {
		target := w.carrier("first")
		target.Codecs = []string{"8 PCMA/8000"}
		carrier := w.carrier("second")
		carrier.Codecs = []string{"0 PCMU/8000", "8 PCMA/8000"}
		a, b := w.connect(carrier, reception, w.phone("100"))
		b.Hold(true)
		w.holds(b, a)
		b.Transfer(outside)
		c := w.rings(target)
		c.Answer()
		w.talks(a, c)
		w.notified(b, "200")
		w.clears(b)
		c.HangUp()
		expect(w, "the transfers", len(w.recordOf(a).Transfers), 1)
	},
	"failed transfer": func(w *world) {
		target := w.phone("101")
		a, b := w.connect(w.carrier("second"), reception, w.phone("100"))
		b.Hold(true)
		w.holds(b, a)
		b.Transfer("101")
		w.rings(target).Refuse(486, "")
		w.notified(b, "486")
		b.Hold(false)
		w.talks(a, b)
	},
	"failed transfer rings the transferor back": func(w *world) {
		target, desk := w.phone("101"), w.phone("100")
		a, b := w.connect(w.carrier("second"), reception, desk)
		b.Transfer("101")
		w.notified(b, "100")
		b.HangUp()
		w.rings(target).Refuse(486, "")
		c := w.rings(desk)
		c.Answer()
		w.talks(a, c)
	},
	"transferee hangs up": func(w *world) {
		target := w.phone("101")
		a, b := w.connect(w.carrier("second"), reception, w.phone("100"))
		b.Transfer("101")
		c := w.rings(target)
		a.HangUp()
		w.clears(b, c)
	},
	"attended transfer": func(w *world) {
		customer, held, consultation, target := consult(w, outside, w.carrier("first"))
		target.Answer()
		w.talks(consultation, target)
		held.TransferTo(consultation)
		w.talks(customer, target)
		w.notified(held, "200")
		w.clears(held, consultation)
		expect(w, "the consultation's cause", w.recordOf(consultation).Cause, "transferred")
		target.Hold(true)
		w.holds(target, customer)
		target.HangUp()
		w.clears(customer)
		expect(w, "the consultation", w.recordOf(customer).Transfers[0].Consultation, w.recordOf(consultation).ID)
	},
	"attended transfer while the target rings": func(w *world) {
		colleague := w.phone("101")
		customer, held, consultation, _ := consult(w, "101", colleague)
		if w.fault == lostPackets && consultation.Status != 180 {
			colleague.Calls[0].Progress(false) // Replaces needs an early dialog, and a lost 180 is not repeated.
			w.wait(time.Second)
		}
		held.TransferTo(consultation)
		w.clears(consultation)
		target := w.rings(colleague)
		target.Answer()
		w.talks(customer, target)
		w.clears(held)
	},
	"session timers": func(w *world) {
		desk, carrier := w.phone("100"), w.carrier("first")
		desk.Headers = "Supported: timer\r\nSession-Expires: 90;refresher=uac\r\n"
		carrier.Headers = "Session-Expires: 90;refresher=uac\r\n"
		a, b := w.connect(desk, outside, carrier)
		w.wait(44 * time.Second)
		a.Request(sipgo.UPDATE, desk.Headers, "")
		w.await("our refresh", func() bool { return b.Reinvites > 0 })
		w.wait(30 * time.Second)
		w.talks(a, b)
	},
}
