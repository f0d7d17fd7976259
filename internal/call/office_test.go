package call_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
	"stayline/internal/sip/lamps"
	"stayline/internal/store"
)

// office adds a feature server, and what goes with one, to the usual provisioning.
func office(f *directory.File) {
	withNeighbour(f)
	acme := &f.Tenants[0]
	acme.Phones[2].RingSeconds, acme.Phones[2].Forward = 3, &directory.Forward{NoAnswer: "trunk:pbx/voicemail"}
	acme.Phones = append(acme.Phones, directory.Phone{Extension: "*97", Forward: &directory.Forward{Always: "trunk:pbx/messages"}})
	acme.Location, acme.EmergencyNotify, acme.EmergencyWebhook = "https://lis.test/acme", []string{"100"}, "https://hook.test"
	f.Trunks = append(f.Trunks, directory.Trunk{Name: "pbx", Host: "pbx.test", Serves: []string{"acme"}})
}

// mayPickUp is the manual's rule, written apart from the lamps' own.
func mayPickUp(wanted lamps.Search, d lamps.Dialog) bool {
	named := append(strings.Fields(d.Groups), "", d.Phone.Extension)
	ownCall := d.For != "" && d.For == wanted.Picker
	return d.Early && d.Incoming && d.Phone.Tenant == wanted.Phone.Tenant && slices.Contains(named, wanted.Phone.Extension) && !ownCall
}

// serveOffice plays the lamps' search and the webhook.
func (w *world) serveOffice(effects call.Effects, later func(call.Event)) {
	for _, request := range effects.Requests {
		if w.serveSeats(request, later) {
			continue
		}
		switch r := request.(type) {
		case call.FindRinging:
			w.findRinging(r.Wanted, later)
		case call.Alert:
			if w.alerts = append(w.alerts, r); !w.webhookDown {
				later(call.Alerted{Alert: r})
			}
		case call.AwaitCallBack:
			write := w.view.AwaitCallBack(r.CallBack, w.now)[0].Then[0]
			w.view, _ = w.view.With(w.view.Rev+1, []store.Entry{{Key: write.Key, Value: write.Value}})
		case call.Ask:
			later(w.answer(r))
		default:
			w.serveOutsiders(request, later)
		}
	}
}

func (w *world) findRinging(wanted lamps.Search, later func(call.Event)) {
	var found call.FoundRinging
	for _, h := range w.calls() {
		if slices.ContainsFunc(h.machine.Dialogs(), func(d lamps.Dialog) bool { return mayPickUp(wanted, d) }) {
			found.Call = h.id
		}
	}
	if !w.searchLost {
		later(found)
	}
}

// replacesOf names a ringing dialog as a phone does that has it from its lamp.
func (w *world) replacesOf(extension string) string {
	var header string
	w.await("a lamp that rings", func() bool {
		for _, h := range w.calls() {
			for _, d := range h.machine.Dialogs() {
				if d.Phone.Extension == extension && d.PhoneTag != "" {
					header = fmt.Sprintf("Replaces: %s;to-tag=%s;from-tag=%s;early-only\r\n", d.CallID, d.Tag, d.PhoneTag)
				}
			}
		}
		return header != ""
	})
	return header
}

// ringsOn is rings for a pickup, which needs the 180 that a fault may have taken.
func (w *world) ringsOn(e *end) *calltest.Call {
	c := w.rings(e)
	for range 2 {
		c.Ring()
		w.wait(100 * time.Millisecond)
	}
	return c
}

// pickUp dials again after a fault has cleared the ringing attempt that it was aimed at.
func (w *world) pickUp(caller *calltest.Call, dial func() *calltest.Call) *calltest.Call {
	picker := dial()
	w.await("an answer to the pickup", func() bool { return picker.State != calltest.Early })
	if picker.State == calltest.Down && w.fault == crashFixed && caller.State == calltest.Early {
		w.wait(2 * time.Second)
		picker = dial()
	}
	w.talks(caller, picker)
	return picker
}

func init() {
	kinds["pickup by code"] = func(w *world) {
		away, desk := w.phone("100"), w.phone("101")
		a := w.carrier("first").Dial(reception)
		b := w.ringsOn(away)
		c := w.pickUp(a, func() *calltest.Call { return desk.Dial("**100") })
		w.clears(b)
		expect(w, "the pickup's record", fmt.Sprint(w.recordOf(c).Cause, len(w.recordOf(c).Legs)), "picked_up0")
		c.Hold(true)
		w.holds(c, a)
		c.HangUp()
		w.clears(a)
		expect(w, "who hung up", w.recordOf(a).HungUpBy, "callee")
	}
	kinds["pickup by Replaces"] = func(w *world) {
		away, desk := w.phone("101"), w.phone("103")
		a := w.phone("100").Dial("101")
		b := w.ringsOn(away)
		w.pickUp(a, func() *calltest.Call {
			desk.Headers = w.replacesOf("101")
			defer func() { desk.Headers = "" }()
			return desk.Dial("100")
		})
		w.clears(b)
	}
	kinds["voicemail, and the feature server's transfer"] = func(w *world) {
		w.provision(office)
		away, pbx, carrier := w.phone("102"), w.carrier("pbx"), w.carrier("first")
		a := w.phone("101").Dial("102")
		w.rings(away)
		b := w.rings(pbx)
		expect(w, "what it is told", told(b, "X-Stayline-Tenant", "X-Stayline-Mailbox", "Diversion", "P-Asserted-Identity"),
			"voicemail|acme|102|<sip:102@acme.test>;reason=no-answer;counter=1|")
		b.Answer()
		w.talks(a, b)
		b.Transfer(outside)
		c := w.rings(carrier)
		c.Answer()
		w.talks(a, c)
		w.clears(b)
	}
	kinds["emergency with an alarm"] = func(w *world) {
		w.provision(office)
		desk, phone, carrier := w.phone("100"), w.phone("101"), w.carrier("first")
		desk.OnRequest = func(*sipgo.Request) (int, string) { return 200, "" }
		a := phone.Dial("911")
		defer func() { // Even if a crash has cleared the call.
			if w.wait(5 * time.Second); len(w.alerts) == 0 || len(desk.Requests(sipgo.MESSAGE)) == 0 {
				w.failf("%d alerts, and %d messages", len(w.alerts), len(desk.Requests(sipgo.MESSAGE)))
			}
		}()
		b := w.rings(carrier)
		b.Answer()
		w.talks(a, b)
		expect(w, "the location", told(b, "Geolocation"), "911|<https://lis.test/acme>")
		expect(w, "the message", string(lastRequest(w, desk, sipgo.MESSAGE).Body()), "EMERGENCY: The phone at 101 has called 911. Call back on "+reception+".")
	}
}

// told returns the user that an INVITE is for, and some of its headers.
func told(c *calltest.Call, names ...string) string {
	values := []string{c.Invite.Recipient.User}
	for _, name := range names {
		values = append(values, calltest.Header(c.Invite, name))
	}
	return strings.Join(values, "|")
}

func TestPickupTakesOnlyAColleaguesRingingCall(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(office)
		away, desk, carrier, stranger := w.phone("101"), w.phone("100"), w.carrier("first"), w.phone("700")
		stranger.caller.Tenant = "next"
		w.refused(desk.Dial("*8"), 404, "not_found")
		a := carrier.Dial("+13125550200")
		b := w.rings(away)
		w.refused(stranger.Dial("*8"), 404, "not_found")
		w.refused(desk.Dial("**103"), 404, "not_found")
		replaces := w.replacesOf("101")
		stranger.Headers, carrier.Headers = replaces, replaces
		w.refused(stranger.Dial("700"), 481, "not_found")
		w.refused(carrier.Dial(reception), 403, "barred")
		desk.Codecs = []string{"18 G729/8000"}
		w.refused(desk.Dial("*8"), 488, "incompatible")
		expect(w, "the ringing call", b.State, calltest.Early)
		desk.Codecs = nil
		w.talks(a, desk.Dial("*8200"))
		w.clears(b)

		c, d := w.connect(desk, "101", away)
		desk.Headers = fmt.Sprintf("Replaces: %s;to-tag=%s;from-tag=%s\r\n", d.ID, d.Invite.From().Params.GetOr("tag", ""), "any")
		w.refused(desk.Dial("101"), 481, "not_found")
		w.talks(c, d)
	})
}

func TestPickupOfATransferThatRings(t *testing.T) {
	scripted(t, func(w *world) {
		away := w.phone("101")
		a, b := w.connect(w.carrier("first"), reception, w.phone("100"))
		b.Transfer("101")
		c := w.rings(away)
		w.talks(a, w.phone("103").DialWith("*8", ""))
		w.clears(b, c)
	})
}

func TestFeatureServerActsOnlyForItsTenants(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(office)
		pbx, desk, carrier := w.carrier("pbx"), w.phone("101"), w.carrier("first")
		a, b := w.connect(pbx, "200", desk)
		expect(w, "the caller", b.Invite.From().Address.User, "+12125550100")
		a.HangUp()
		expect(w, "the direction", w.recordOf(a).Direction, "internal")

		pbx.User = "menu"
		a, b = w.connect(pbx, outside, carrier)
		expect(w, "the number shown", b.Invite.From().Address.User, reception)
		a.HangUp()
		expect(w, "who pays", w.recordOf(a).Tenant+" "+w.recordOf(a).Direction, "acme outbound")
		w.refused(pbx.Dial("+442079460000"), 403, "barred")
		w.others = map[call.Scope]int{"tenant/acme": 100}
		w.refused(pbx.Dial(outside), 403, "limit")
		_, b = w.connect(desk, "*97", pbx)
		expect(w, "its own mailbox", told(b, "X-Stayline-Mailbox")+" "+b.Invite.From().Address.User, "messages|101 101")

		w.refused(pbx.Dial("700"), 404, "not_found")
		pbx.Headers = "X-Stayline-Tenant: next\r\n"
		w.refused(pbx.Dial("700"), 403, "barred")
		pbx.Headers, pbx.Domain = "", "next.test"
		w.refused(pbx.Dial("700"), 403, "barred")
	})
}

func TestOpeningHoursAndTheDialledNumber(t *testing.T) {
	for open, want := range map[string]string{"thu 03:00-04:00": "101", "thu 09:00-17:00": "103"} { // It is 03:00 on a Thursday there.
		for _, ofGroup := range []bool{false, true} {
			scripted(t, func(w *world) {
				w.provision(func(f *directory.File) {
					acme, hours := &f.Tenants[0], &directory.Hours{TimeZone: "America/Chicago", Open: []string{open}, Closed: "103"}
					acme.Groups[0].Members = []directory.Destination{"101"}
					if acme.Numbers[2].Name = "Sales"; ofGroup {
						acme.Groups[0].Hours = hours
					} else {
						acme.Numbers[2].Hours = hours
					}
				})
				_, b := w.connect(w.carrier("first"), "+13125550200", w.phone(want))
				expect(w, "what the phone is shown", b.Invite.From().DisplayName+b.Invite.To().DisplayName+told(b, "P-Called-Party-ID"),
					"Sales: +12125550100+13125550200"+want+`|"Sales" <sip:+13125550200@acme.test>`)
				expect(w, "a Diversion for the hour", strings.Contains(told(b, "Diversion"), "reason=time-of-day"), want == "103")
			})
		}
	}
}

func TestSignatureGoesOnWithAForwardToACarrierOnly(t *testing.T) {
	scripted(t, func(w *world) {
		from, to := w.carrier("second"), w.carrier("first")
		from.Headers = "Identity: a.b.c;info=<https://cert.test>;alg=ES256;ppt=shaken\r\nDate: Thu, 01 Jan 2026 09:00:00 GMT\r\nP-Asserted-Identity: <tel:+12125550111>\r\n"
		_, b := w.connect(from, "3125550120", to)
		expect(w, "the forward", told(b, "Identity", "Date", "P-Asserted-Identity")+"|"+b.Invite.To().Address.User,
			outside+"|a.b.c;info=<https://cert.test>;alg=ES256;ppt=shaken|Thu, 01 Jan 2026 09:00:00 GMT|<sip:+12125550111@first.test>|+13125550120")
		desk := w.phone("100")
		_, b = w.connect(from, reception, desk)
		expect(w, "the phone's INVITE", told(b, "Identity"), "100|")
		desk.Headers = from.Headers
		_, b = w.connect(desk, outside, to)
		expect(w, "a phone's call", told(b, "Identity", "P-Asserted-Identity"), outside+"||<sip:"+reception+"@first.test>")
	})
}

func TestLocationGoesOnlyWithAnEmergencyCall(t *testing.T) {
	const document = "<presence>12 Main St</presence>"
	scripted(t, func(w *world) {
		w.provision(office)
		desk, carrier := w.phone("100"), w.carrier("first")
		desk.Headers = "Geolocation: <cid:here%40a>, <https://lis.test/phone>\r\nContent-Type: multipart/mixed;boundary=b\r\n"
		body := "--b\r\nContent-Type: application/sdp\r\n\r\n" + offer("198.51.100.1", "m=audio 4000 RTP/AVP 0\r\n") +
			"\r\n--b\r\nContent-Type: application/pidf+xml\r\nContent-ID: <here@a>\r\n\r\n" + document + "\r\n--b--\r\n"
		var seen []string
		carrier.OnRequest = func(req *sipgo.Request) (int, string) {
			attached := strings.Contains(string(req.Body()), "Content-ID: <here@a>\r\n") && strings.Contains(string(req.Body()), document)
			if req.IsInvite() {
				seen = append(seen, fmt.Sprint(cmp.Or(calltest.Header(req, "Geolocation"), "none"), " ", attached))
			}
			if attached {
				return 415, ""
			}
			return 0, ""
		}
		for _, number := range []string{"911", outside} {
			desk.DialWith(number, body)
			w.rings(carrier).Refuse(486, "")
		}
		expect(w, "the INVITEs", strings.Join(seen, "; "), "<cid:here@a>, <https://lis.test/phone> true; <https://lis.test/phone> false; none false")
	})
}

func TestRequiredEncryption(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) { f.Tenants[0].RequireEncryption = true })
		plain, secure, carrier := w.phone("100"), w.overTLS(w.phone("101")), w.carrier("first")
		plain.SRTP = true
		w.refused(plain.Dial(outside), 403, "incompatible")
		w.refused(secure.Dial(outside), 488, "incompatible")
		w.connect(secure, "911", carrier)
		secure.SRTP = true
		a, _ := w.connect(secure, outside, carrier)
		other := w.overTLS(w.phone("103"))
		other.SRTP = true
		_, b := w.connect(secure, "103", other)
		expect(w, "encryption", a.Server.Key != "" && b.Server.Key != "", true)
	})
}

func TestRecordSaysHowTheCallWentAndEnded(t *testing.T) {
	scripted(t, func(w *world) {
		desk, carrier := w.phone("100"), w.carrier("first")
		facts := func(c *calltest.Call) string {
			r := w.recordOf(c)
			facts := []any{r.Status, r.Codec, r.HungUpBy}
			for _, leg := range r.Legs {
				facts = append(facts, leg.Status)
			}
			return fmt.Sprintln(facts...)
		}
		a := desk.Dial(outside)
		w.rings(carrier).Refuse(488, "")
		w.rings(carrier).Refuse(488, "") // The second offer has both laws of G.711.
		expect(w, "a refusal", facts(a), "488   488 488 488\n")
		a, _ = w.connect(desk, outside, carrier)
		a.HangUp()
		expect(w, "a call", facts(a)+fmt.Sprint(w.recordOf(a).SilentMS), "200 PCMU caller 200 200\n0")
		a, b := w.connect(desk, outside, carrier)
		w.crash(3 * time.Second)
		w.wait(5 * time.Second)
		w.talks(a, b)
		w.feed(w.calls()[0], call.HangUp{})
		expect(w, "an operator's hang-up", facts(a), "200 PCMU server 200 200\n")
		near(w, "the silence", w.recordOf(a).SilentMS, 3*time.Second)
	})
}

func TestPickupWithoutAnOfferOfACallWithoutOne(t *testing.T) {
	scripted(t, func(w *world) {
		a := w.carrier("first").DialWith(reception, "")
		w.ringsOn(w.phone("100"))
		w.pickUp(a, func() *calltest.Call { return w.phone("101").DialWith("**100", "") })
	})
}

func TestCallIsPickedUpByEachGroupThatItRingsThrough(t *testing.T) {
	for _, group := range []string{"555", "556", "557"} {
		scripted(t, func(w *world) {
			w.provision(func(f *directory.File) {
				f.Tenants[0].Groups = append(f.Tenants[0].Groups,
					directory.Group{Extension: "555", Members: []directory.Destination{"556"}},
					directory.Group{Extension: "556", Members: []directory.Destination{"557"}},
					directory.Group{Extension: "557", Members: []directory.Destination{"100"}})
			})
			desk, picker := w.phone("100"), w.phone("102")
			a := w.phone("101").Dial("555")
			w.rings(desk)
			w.talks(a, picker.Dial("**"+group))
		})
	}
}

func TestAlertNamesThePhoneThatAFeatureServerCallsFor(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(office)
		pbx := w.carrier("pbx")
		pbx.User = "100"
		w.connect(pbx, "911", w.carrier("first"))
		alert := w.alerts[0]
		expect(w, "the alert", fmt.Sprintln(alert.Extension, alert.Name, alert.Callback, alert.Location), "100 Reception +13125550911 https://lis.test/acme\n")
	})
}

func TestColleaguesWhoPickUpAtOnceEachTakeACallWhileOneRings(t *testing.T) {
	scripted(t, func(w *world) {
		for _, pair := range [][2]string{{"120", "100"}, {"121", "101"}} {
			away := w.phone(pair[1])
			w.phone(pair[0]).Dial(pair[1])
			w.ringsOn(away)
		}
		pickers := []*calltest.Call{w.phone("102").Dial("*8"), w.phone("103").Dial("*8"), w.phone("125").Dial("*8")}
		w.wait(time.Second)
		expect(w, "the responses", fmt.Sprint(pickers[0].Last, pickers[1].Last, pickers[2].Last), "200 200 404")
	})
}
