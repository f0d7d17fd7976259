package call_test

import (
	"encoding/base64"
	"maps"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
)

const mainNumber = "+13125550500"

// withMenus gives the tenant a main menu at 500, a nested one at 501 and an announcement at 502. Extensions 10, 100 and
// 2100 are what a number with a lost key would reach.
func withMenus(f *directory.File) {
	withNeighbour(f)
	acme, audio := &f.Tenants[0], base64.StdEncoding.EncodeToString(make([]byte, 1600))
	f.Audio = map[string]string{"main": audio, "sales": audio, "closed": audio}
	acme.Menus = []directory.Menu{
		{Extension: "500", Greeting: "main", DialExtensions: true, NoInput: "102", Keys: map[string]directory.Destination{
			"2": "501", "3": "502", "4": outside, "5": "124", "6": "200", "0": "100", "*": "*98",
		}},
		{Extension: "501", Greeting: "sales", Retries: new(1), Keys: map[string]directory.Destination{"5": "101", "*": "500"}},
		{Extension: "502", Greeting: "closed"},
	}
	for _, extension := range []string{"10", "2100", "210"} {
		acme.Phones = append(acme.Phones, directory.Phone{Extension: extension, Password: "a long enough secret"})
	}
	acme.Numbers = append(acme.Numbers, directory.Number{Number: mainNumber, Destination: "500", Name: "Main"})
}

func (w *world) withMenus(change ...func(*directory.Tenant)) {
	w.provision(func(f *directory.File) {
		withMenus(f)
		for _, apply := range change {
			apply(&f.Tenants[0])
		}
	})
}

// putThrough has a caller enter keys that ring an end, and talk to that.
func (w *world) putThrough(a *calltest.Call, prompt, keys string, send func(*calltest.Call, string), to *end) *calltest.Call {
	w.t.Helper()
	before := len(to.Calls)
	w.enter(a, prompt, keys, send, func() bool { return len(to.Calls) > before })
	b := w.rings(to)
	b.Answer()
	w.talks(a, b)
	return b
}

func (w *world) decoys(extensions ...string) func() {
	var ends []*end
	for _, extension := range extensions {
		ends = append(ends, w.phone(extension))
	}
	return func() {
		for _, e := range ends {
			expect(w, "the calls to "+e.User, len(e.Calls), 0)
		}
	}
}

func dialsAnExtension(send func(*world) func(*calltest.Call, string)) func(*world) {
	return func(w *world) {
		w.withMenus()
		noneRang := w.decoys("100", "210", "10")
		w.putThrough(w.carrier("second").Dial(mainNumber), "main", "2100", send(w), w.phone("2100"))
		noneRang()
	}
}

func init() { maps.Copy(kinds, menus) }

var menus = map[string]func(*world){
	"nested menus": func(w *world) {
		w.withMenus()
		desk := w.phone("101")
		a := w.carrier("second").Dial(mainNumber)
		w.choose(a, "main", "2", "sales")
		b := w.putThrough(a, "sales", "5", w.press, desk)
		expect(w, "what the phone shows", b.Invite.From().DisplayName, "Main: +12125550100")
		b.HangUp()
		r := w.recordOf(a)
		expect(w, "the record", r.To+" "+r.Cause+" "+r.HungUpBy, mainNumber+" completed callee")
	},
	"an extension by RFC 4733": dialsAnExtension(func(w *world) func(*calltest.Call, string) { return w.press }),
	"an extension by INFO":     dialsAnExtension(func(w *world) func(*calltest.Call, string) { return w.signal }),
	"an extension that begins another": func(w *world) {
		w.withMenus()
		noneRang := w.decoys("100", "2100", "10")
		w.putThrough(w.phone("101").Dial("500"), "main", "210", w.press, w.phone("210"))
		noneRang()
	},
	"a menu without a key": func(w *world) {
		w.withMenus()
		desk := w.phone("102")
		a := w.phone("101").Dial("500")
		w.told(a, "main")
		w.until(40*time.Second, func() bool { return len(desk.Calls) > 0 })
		if plays := len(w.said(a)); plays < 3 || plays > 3 && w.fault == none || plays > 4 {
			w.failf("the greeting was played %d times", plays)
		}
		b := w.rings(desk)
		b.Answer()
		w.talks(a, b)
	},
	"an announcement to a late offer with SRTP": func(w *world) {
		w.withMenus()
		a := w.overTLS(w.phone("110")).DialWith("502", "")
		w.told(a, "closed")
		expect(w, "encryption", a.Server.Key != "", true)
		w.clears(a)
		expect(w, "the record", w.recordOf(a).Cause+" "+w.recordOf(a).HungUpBy, "completed server")
	},
	"hold in a menu": func(w *world) {
		w.withMenus()
		desk := w.phone("100")
		a := w.phone("101").Dial("500")
		w.told(a, "main")
		a.Hold(true)
		w.wait(time.Minute)
		a.Hold(false)
		w.await("the end of the hold", func() bool { return !a.Held })
		w.putThrough(a, "main", "0", w.press, desk)
	},
	"a menu's destination is busy": func(w *world) {
		w.withMenus()
		desk := w.phone("100")
		a := w.phone("101").Dial("500")
		w.enter(a, "main", "0", w.press, func() bool { return len(desk.Calls) > 0 })
		w.rings(desk).Refuse(486, "")
		w.told(a, "unavailable main")
		w.putThrough(a, "main", "4", w.press, w.carrier("first"))
	},
	"blind transfer to a menu": func(w *world) {
		w.withMenus()
		carrier, desk := w.carrier("second"), w.phone("100")
		carrier.Codecs, desk.Codecs = []string{g729, "0 PCMU/8000", "101 telephone-event/8000"}, []string{g729}
		a, b := w.connect(carrier, reception, desk)
		b.Transfer("501")
		w.notified(b, "200")
		w.clears(b)
		w.putThrough(a, "sales", "5", w.press, w.phone("101")).HangUp()
		expect(w, "the transfers", len(w.recordOf(a).Transfers), 1)
	},
	"attended transfer to a menu": func(w *world) {
		w.withMenus()
		desk := w.phone("100")
		a, held := w.connect(w.carrier("second"), reception, desk)
		consultation := desk.Dial("500")
		w.choose(consultation, "main", "2", "sales")
		held.TransferTo(consultation)
		w.clears(held, consultation)
		w.putThrough(a, "sales", "5", w.press, w.phone("101")).HangUp()
	},
	"a group's overflow to a menu": func(w *world) {
		w.withMenus(func(t *directory.Tenant) { t.Groups[0].RingSeconds, t.Groups[0].NoAnswer = 3, "501" })
		member := w.phone("102")
		a := w.carrier("second").Dial("+13125550200")
		b := w.rings(member)
		w.clears(b)
		w.putThrough(a, "sales", "5", w.press, w.phone("101"))
	},
}

func TestKeysMayBeTypedAhead(t *testing.T) {
	for _, keys := range []string{"25", "2*25", "101", "101#"} {
		scripted(t, func(w *world) {
			w.withMenus(func(t *directory.Tenant) { t.Menus[0].DialExtensions = keys != "2*25" })
			desk := w.phone("101")
			a := w.phone("103").Dial("500")
			w.await("the answer", func() bool { return a.State == calltest.Up })
			w.press(a, keys)
			w.wait(200 * time.Millisecond)
			expect(w, "the calls for "+keys, len(desk.Calls), 1)
		})
	}
}

func TestAMenuDialsNothingButExtensions(t *testing.T) {
	for _, keys := range []string{"911", "14155550123#", "9", "#", "1*97#"} {
		scripted(t, func(w *world) {
			w.withMenus()
			carrier := w.carrier("first")
			a := w.carrier("second").Dial(mainNumber)
			want := "no_such_extension main"
			if len(keys) == 1 {
				want = "invalid main"
			}
			w.choose(a, "main", keys, want)
			expect(w, "the calls for "+keys, len(carrier.Calls), 0)
		})
	}
}

func TestAKeyThatComesByBothWaysCountsOnce(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus()
		w.putThrough(w.phone("101").Dial("500"), "main", "2100", func(c *calltest.Call, keys string) {
			for i, key := range strings.Split(keys, "") {
				ways := []func(*calltest.Call, string){w.press, w.signal}
				ways[i%2](c, key)
				ways[1-i%2](c, key)
			}
		}, w.phone("2100"))
	})
}

func TestEachFormOfAnInfoDigitIsRead(t *testing.T) {
	for _, info := range [][2]string{{"dtmf-relay", "Signal=*\r\nDuration=160"}, {"dtmf-relay", "Duration=160\nsignal = 10\n"}, {"dtmf", "*"}, {"dtmf", "10\r\n"}} {
		scripted(t, func(w *world) {
			w.withMenus()
			a := w.phone("101").Dial("501")
			w.told(a, "sales")
			a.Request(sipgo.INFO, "Content-Type: application/"+info[0]+"\r\n", info[1])
			w.wait(200 * time.Millisecond)
			expect(w, "the prompt after "+info[1], w.lastSaid(a), "main")
			expect(w, "the response", a.Last, 200)
		})
	}
}

// Each key of 2100 in turn falls into a takeover, however slowly the caller types.
func TestNoNumberWithALostKeyIsAccepted(t *testing.T) {
	for lost := range 4 {
		for _, pause := range []time.Duration{100 * time.Millisecond, 1500 * time.Millisecond, 2700 * time.Millisecond} {
			scripted(t, func(w *world) {
				w.withMenus()
				noneRang, desk := w.decoys("100", "210", "10", "101"), w.phone("2100")
				a := w.carrier("second").Dial(mainNumber)
				w.told(a, "main")
				for i, key := range strings.Split("2100", "") {
					if i == lost {
						w.crash(gap)
					}
					w.press(a, key)
					w.pass(pause)
				}
				w.until(patience, func() bool { return w.lastSaid(a) == "main" && len(w.said(a)) > 2 })
				noneRang()
				expect(w, "the prompts", strings.Join(w.said(a)[len(w.said(a))-2:], ", "), "enter_again, main")
				w.putThrough(a, "main", "2100", w.press, desk)
			})
		}
	}
}

func TestAPauseEndsNoEntryWhileTheAnchorIsNotHeard(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus()
		noneRang, desk := w.decoys("210"), w.phone("2100")
		a := w.phone("101").Dial("500")
		w.told(a, "main")
		w.press(a, "210")
		w.unreported = true
		w.press(a, "0")
		w.wait(5 * time.Second)
		w.unreported = false
		w.rings(desk)
		noneRang()
	})
}

func TestAMenuFollowsItsHoursAndTheNightSwitch(t *testing.T) {
	for _, c := range []struct {
		open  string
		night bool
		want  string
	}{{"mon-sun 08:00-17:00", false, "main"}, {"mon-sun 10:00-17:00", false, "closed"}, {"mon-sun 08:00-17:00", true, "closed"}} {
		hours := &directory.Hours{TimeZone: "UTC", Open: []string{c.open}, Closed: "502"}
		for _, place := range []func(*directory.Tenant){
			func(t *directory.Tenant) { t.Menus[0].Hours = hours },
			func(t *directory.Tenant) { t.Numbers[len(t.Numbers)-1].Hours = hours },
		} {
			scripted(t, func(w *world) {
				w.withMenus(place, func(t *directory.Tenant) { t.Night = c.night })
				w.told(w.carrier("second").Dial(mainNumber), c.want)
			})
		}
	}
}

func TestACallerWaitsForAMenusDestinationWithAToneOrItsEarlyMedia(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus()
		carrier := w.carrier("first")
		carrier.OnCall = (*calltest.Call).Trying
		a := w.phone("101").Dial("500")
		w.enter(a, "main", "4", w.press, func() bool { return len(carrier.Calls) > 0 })
		spec, _ := w.anchorOf(a)
		expect(w, "the tone", spec.Music, media.Music{On: true, Tone: media.NorthAmerican})
		carrier.Calls[0].Progress(false)
		w.await("early media", func() bool { return w.hears(a, carrier.Calls[0]) })
	})
}

func TestAMenuKeepsTheSessionTimer(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(func(t *directory.Tenant) { t.Menus[1].TimeoutSeconds = 60 })
		carrier := w.carrier("second")
		carrier.Headers = "Supported: timer\r\nSession-Expires: 90;refresher=uas\r\n"
		a := carrier.Dial(mainNumber)
		w.choose(a, "main", "2", "sales")
		w.wait(50 * time.Second)
		expect(w, "our refreshes", a.Reinvites, 1)
		w.putThrough(a, "sales", "5", w.press, w.phone("101"))
	})
}

func TestAMenuIsPlayedInACodecThatTheCallerHas(t *testing.T) {
	const opus = "111 opus/48000/2"
	for want, codecs := range map[media.Codecs][]string{
		{Play: media.PCMA, Keypad: [3]uint8{97}}:             {g729, opus, "8 PCMA/8000", "97 telephone-event/8000"},
		{Play: media.Opus, Opus: 111, Keypad: [3]uint8{110}}: {opus, "110 telephone-event/48000"},
	} {
		scripted(t, func(w *world) {
			w.withMenus()
			caller := w.phone("101")
			caller.Codecs = codecs
			a := caller.Dial("500")
			w.told(a, "main")
			spec, _ := w.anchorOf(a)
			expect(w, "the codecs", spec.Codecs, want)
			caller.Codecs = []string{g729}
			a.Reinvite()
			w.wait(100 * time.Millisecond)
			expect(w, "the answer to an offer without them", a.Last, 488)
		})
	}
	scripted(t, func(w *world) {
		w.withMenus()
		caller, desk := w.phone("101"), w.phone("100")
		caller.Codecs, desk.Codecs = []string{g729}, []string{g729}
		w.refused(caller.Dial("500"), 488, "incompatible")
		a, b := w.connect(caller, "100", desk)
		b.Transfer("500")
		w.notified(b, "488")
		w.talks(a, b)
	})
}

func TestAMenuAnswersNobodyPastTheLimit(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus()
		w.others = map[call.Scope]int{"tenant/acme": 100}
		w.refused(w.carrier("second").Dial(mainNumber), 486, "limit")
	})
}

func TestAMembersForwardToAMenuDoesNotAnswerForItsGroup(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(func(t *directory.Tenant) { t.Phones[1].Forward = &directory.Forward{Always: "500"} })
		w.connect(w.carrier("second"), "+13125550200", w.phone("102"))
	})
}

func TestACallerWhoPressesNothingDoesNotGoRoundForEver(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(func(t *directory.Tenant) {
			t.Menus[2].NoInput, t.Phones[1].Forward = "101", &directory.Forward{Unreachable: "502"}
		})
		a := w.phone("100").Dial("502")
		w.wait(time.Minute)
		expect(w, "the cause", w.recordOf(a).Cause, "loop")
	})
}
