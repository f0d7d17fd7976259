package call_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
)

// adaptFirst changes the trunk that calls try first.
func (w *world) adaptFirst(change func(*directory.Trunk)) {
	w.provision(func(f *directory.File) { change(&f.Trunks[0]) })
}

func TestACarrierGetsItsPrefixUserHostAndHeaders(t *testing.T) {
	for _, number := range []string{outside, "911"} {
		scripted(t, func(w *world) {
			w.adaptFirst(func(t *directory.Trunk) {
				t.Prefix, t.FromUser, t.ContactHost, t.Headers = "77*", "account", "sbc.acme.test", map[string]string{"X-Token": "a b"}
			})
			_, b := w.connect(w.phone("100"), number, w.carrier("first"))
			expect(w, "the called numbers", b.Invite.Recipient.User+" "+b.Invite.To().Address.User, "77*"+number+" "+number)
			expect(w, "the user and the host", b.Invite.From().Address.User+" "+b.Invite.Contact().Address.Host, "account sbc.acme.test")
			expect(w, "that the caller's number is asserted", strings.HasPrefix(calltest.Header(b.Invite, "P-Asserted-Identity"), "<sip:+1"), true)
			expect(w, "the token", calltest.Header(b.Invite, "X-Token"), "a b")
		})
	}
}

func TestOnlyListedHeadersPass(t *testing.T) {
	const sent = "User-to-User: 0a;encoding=hex\r\nx-case: 7\r\nX-Other: no\r\nX-Token: forged\r\n"
	got := func(c *calltest.Call) string {
		return fmt.Sprint(regexp.MustCompile(`(?im)^(User-to-User|X-\w+): \S+`).FindAllString(c.Invite.String(), -1))
	}
	listing := func(t *directory.Trunk) {
		t.PassHeaders, t.Headers = []string{"User-to-User", "X-Case", "X-Token"}, map[string]string{"X-Token": "ours"}
	}
	scripted(t, func(w *world) {
		w.adaptFirst(listing)
		desk, first, second := w.phone("100"), w.carrier("first"), w.carrier("second")
		desk.Headers = sent
		desk.Dial(outside)
		expect(w, "the first carrier's", got(w.rings(first)), "[X-Token: ours User-to-User: 0a;encoding=hex X-Case: 7]")
		first.Calls[0].Refuse(503, "")
		expect(w, "the second carrier's", got(w.rings(second)), "[]")
	})
	scripted(t, func(w *world) {
		w.adaptFirst(listing)
		carrier, colleague := w.carrier("first"), w.phone("101")
		carrier.Headers = sent + "X-Case: " + strings.Repeat("8", 1100) + "\r\n"
		_, b := w.connect(carrier, reception, w.phone("100"))
		const want = "[User-to-User: 0a;encoding=hex X-Case: 7 X-Token: forged]"
		expect(w, "the phone's", got(b), want)
		w.takeOver()
		b.Transfer("101")
		expect(w, "those after a takeover and a transfer", got(w.rings(colleague)), want)
	})
}

func TestACarrierIsKeptToItsCodecs(t *testing.T) {
	const g722, pcma = "9 G722/8000", "8 PCMA/8000"
	formats := func(c *calltest.Call) string {
		return regexp.MustCompile(`RTP/AVP ([\d ]+)`).FindStringSubmatch(string(c.Invite.Body()))[1]
	}
	for phone, want := range map[string]string{g722 + "," + pcmu + "," + pcma: "8 9", pcmu: "8 101 110", g729: "18"} {
		scripted(t, func(w *world) {
			w.adaptFirst(func(t *directory.Trunk) { t.Codecs = []string{"PCMA", "g722"} })
			desk, carrier := w.phone("100"), w.carrier("first")
			desk.Codecs, carrier.Codecs = strings.Split(phone, ","), []string{pcmu, pcma, g722, g729}
			a := desk.Dial(outside)
			b := w.rings(carrier)
			expect(w, "the offer for "+phone, formats(b), want)
			b.Answer()
			w.await("the answer", func() bool { return a.State == calltest.Up })
		})
	}
	scripted(t, func(w *world) {
		w.adaptFirst(func(t *directory.Trunk) { t.Codecs = []string{"pcmu"} })
		desk, carrier := w.phone("100"), w.carrier("first")
		desk.Codecs, carrier.Codecs = []string{g729, pcmu}, []string{g729, pcmu}
		a, b := w.connect(carrier, reception, desk)
		expect(w, "the phone's offer", formats(b), "0")
		a.Reinvite()
		w.talks(a, b)
	})
}

func TestADisabledTrunkTakesOnlyAnEmergencyCallThatNoOtherDoes(t *testing.T) {
	scripted(t, func(w *world) {
		first, second := w.carrier("first"), w.carrier("second")
		a, b := w.connect(w.phone("101"), outside, first)
		w.provision(func(f *directory.File) {
			f.Trunks[0].Disabled, f.Emergency[0].Trunks = true, []string{"first", "second"}
		})
		w.talks(a, b)
		second.OnCall = func(c *calltest.Call) { c.Refuse(503, "") }
		w.refused(w.phone("100").Dial(outside), 503, "unreachable")
		w.refused(first.Dial(reception), 503, "unreachable")
		calls := len(second.Calls)
		w.connect(w.phone("100"), "911", first)
		expect(w, "the other trunk's turns", len(second.Calls), calls+1)
	})
}

func TestARedirectionIsFollowedOnlyToProvisionedTrunks(t *testing.T) {
	for contacts, follows := range map[string]bool{
		"<sip:+2521234567@elsewhere.test>, <sip:1@second.test>;q=0.1, <sip:+2521234567@THIRD.test:5060>;q=0.5": true,
		"<sip:1@third>": true, "<sip:1@third.test;maddr=192.0.2.99>": true,
		"<sip:1@first.test>, <sip:1@third.test:5070>, <sip:1@pbx.test>, <sip:1@theirs.test>": false,
	} {
		scripted(t, func(w *world) {
			w.provision(func(f *directory.File) {
				f.Trunks = append(f.Trunks, directory.Trunk{Name: "third", Host: "third.test"}, directory.Trunk{Name: "pbx", Host: "pbx.test", Serves: []string{"acme"}})
				withNeighbour(f)
				f.Trunks = append(f.Trunks, directory.Trunk{Name: "theirs", Host: "theirs.test"})
				f.Routes = append(f.Routes, directory.Route{Prefix: "+", Tenant: f.Tenants[1].Name, Trunks: []string{"theirs", "second"}})
			})
			first, second, third := w.carrier("first"), w.carrier("second"), w.carrier("third")
			w.carrier("theirs")
			w.carrier("pbx")
			first.OnCall = func(c *calltest.Call) { c.Refuse(302, "Contact: "+contacts+"\r\n") }
			a := w.phone("100").Dial(outside)
			if follows {
				b := w.rings(third)
				expect(w, "the number", b.Invite.Recipient.User, outside)
				b.Refuse(302, "Contact: <sip:1@first.test>\r\n")
			}
			b := w.rings(second)
			b.Answer()
			w.talks(a, b)
			expect(w, "that the third was tried", len(third.Calls) > 0, follows)
		})
	}
}

func TestCallsOverATrunksRateTakeTheSpareOrWait(t *testing.T) {
	for _, spare := range []bool{true, false} {
		scripted(t, func(w *world) {
			w.provision(func(f *directory.File) {
				if f.Trunks[0].CallsPerSecond = 2; !spare {
					f.Routes[0].Trunks = []string{"first"}
				}
			})
			first, second, desk := w.carrier("first"), w.carrier("second"), w.phone("100")
			perSecond, began := map[int64]int{}, w.now.Unix()
			first.OnCall = func(c *calltest.Call) { perSecond[w.now.Unix()-began]++; c.Ring() }
			var calls []*calltest.Call
			for range 10 {
				calls = append(calls, desk.Dial(outside))
				w.wait(20 * time.Millisecond)
			}
			w.connect(w.phone("101"), "911", first)
			w.wait(5 * time.Second)
			if spare {
				expect(w, "each trunk's calls, the emergency call included", [2]int{len(first.Calls), len(second.Calls)}, [2]int{3, 8})
				return
			}
			expect(w, "the calls in each second, the emergency call included", fmt.Sprint(perSecond), "map[0:3 1:2 2:2 3:2]")
			refused := slices.DeleteFunc(calls, func(c *calltest.Call) bool { return c.Status != 503 })
			expect(w, "the calls that were refused", len(refused), 2)
			w.refused(refused[0], 503, "limit")
		})
	}
}

func TestARedirectionReachesNoAccountOfAnotherTenant(t *testing.T) {
	for name, use := range map[string]func(*directory.File, *directory.Tenant){
		"an emergency number": func(f *directory.File, t *directory.Tenant) {
			f.Emergency = append(f.Emergency, directory.Emergency{Number: "911", Tenant: t.Name, Trunks: []string{"theirs"}})
		},
		"a forward": func(_ *directory.File, t *directory.Tenant) {
			t.Phones = append(t.Phones, directory.Phone{Extension: "777", Forward: &directory.Forward{Always: "trunk:theirs/+15550100"}})
		},
		"a number": func(_ *directory.File, t *directory.Tenant) {
			t.Numbers = append(t.Numbers, directory.Number{Number: "+12025550777", Destination: "trunk:theirs/+15550100"})
		},
		"a group": func(_ *directory.File, t *directory.Tenant) {
			t.Groups = append(t.Groups, directory.Group{Extension: "777", Members: []directory.Destination{"trunk:theirs/+15550100"}})
		},
	} {
		for _, number := range []string{outside, "911"} {
			for owner, reaches := range []bool{true, false} {
				scripted(t, func(w *world) {
					w.provision(func(f *directory.File) {
						withNeighbour(f)
						f.Trunks, f.Emergency[0].Trunks = append(f.Trunks, directory.Trunk{Name: "theirs", Host: "theirs.test"}), []string{"first", "second"}
						use(f, &f.Tenants[owner])
					})
					theirs := w.carrier("theirs")
					w.carrier("second")
					w.carrier("first").OnCall = func(c *calltest.Call) { c.Refuse(302, "Contact: <sip:1@theirs.test>\r\n") }
					w.phone("100").Dial(number)
					w.wait(time.Second)
					expect(w, "that "+number+" left on the trunk of "+name, len(theirs.Calls) > 0, reaches)
				})
			}
		}
	}
}

func TestARedirectionKeepsItsMaddrAndTheCallersHeaders(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) {
			f.Trunks = append(f.Trunks, directory.Trunk{Name: "third", Host: "third.test", PassHeaders: []string{"X-Case"}})
		})
		desk, third := w.phone("100"), w.carrier("third")
		w.carrier("first").OnCall = func(c *calltest.Call) { c.Refuse(302, "Contact: <sip:1@first.test;maddr=third.test>\r\n") }
		desk.Headers = "X-Case: 7\r\n"
		desk.Dial(outside)
		expect(w, "the header", calltest.Header(w.rings(third).Invite, "X-Case"), "7")
	})
}

func TestNoPassedHeaderShowsAHiddenParty(t *testing.T) {
	const asserted = "P-Asserted-Identity: \"Ann Other\" <sip:+12025550177@first.test>\r\n"
	for sent, passes := range map[string]bool{
		"Remote-Party-ID: \"Ann Other\" <sip:+12025550177@first.test>;privacy=full":                         false,
		"Remote-Party-ID: <sip:+12025550177@first.test>;party=redirecting;privacy=full":                     false,
		"Remote-Party-ID: <sip:+12025550177@first.test>;privacy=off":                                        true,
		"History-Info: <sip:+12025550177@first.test?Privacy=history>;index=1":                               false,
		"History-Info: <sip:+12025550177@first.test>;index=1\r\nPrivacy: history":                           false,
		"P-Charge-Info: <tel:+12025550100>\r\nPrivacy: id":                                                  false,
		"X-Billing: (202) 555-0177\r\n" + asserted + "Privacy: id":                                          false,
		"X-Name: ANN OTHER\r\n" + asserted + "Privacy: id":                                                  false,
		"User-to-User: 3132303235353530313737;encoding=hex\r\n" + asserted + "Privacy: user":                false,
		"X-Billing: (202) 555-0177\r\n" + strings.TrimSpace(asserted):                                       true,
		"X-Caller: 2025550177\r\nP-Preferred-Identity: <sip:+12025550177@anonymous.invalid>\r\nPrivacy: id": false,
		"User-to-User: 04416e6e204f74686572;encoding=hex\r\n" + asserted + "Privacy: id":                    false,
		"X-Case: 12345678\r\n" + asserted + "Privacy: id":                                                   true,
	} {
		scripted(t, func(w *world) {
			name, _, _ := strings.Cut(sent, ":")
			w.adaptFirst(func(t *directory.Trunk) { t.PassHeaders = []string{name} })
			desk, carrier := w.phone("100"), w.carrier("first")
			carrier.Headers = sent + "\r\n"
			carrier.Dial(reception)
			expect(w, "that the phone gets "+sent, calltest.Header(w.rings(desk).Invite, name) != "", passes)
		})
	}
}

func TestAForwardedCallerIsAssertedWhereFromHasTheAccount(t *testing.T) {
	for _, hidden := range []bool{false, true} {
		scripted(t, func(w *world) {
			w.provision(func(f *directory.File) {
				f.Trunks[0].FromUser, f.Tenants[0].Phones[0].Forward = "account", &directory.Forward{Always: outside}
			})
			from := w.carrier("second")
			if hidden {
				from.Headers = "Privacy: id\r\n"
			}
			from.Dial(reception)
			asserted := calltest.Header(w.rings(w.carrier("first")).Invite, "P-Asserted-Identity")
			expect(w, "that "+asserted+" is the caller", strings.Contains(asserted, from.User), !hidden)
		})
	}
}

func TestNoPassedHeaderShowsTheNumberOfAPhoneThatWithholdsIt(t *testing.T) {
	for _, forwards := range []bool{false, true} {
		scripted(t, func(w *world) {
			w.provision(func(f *directory.File) {
				f.Trunks[0].PassHeaders, f.Trunks[1].PassHeaders = []string{"X-Caller", "X-Case"}, []string{"X-Caller", "X-Case"}
				desk := &f.Tenants[0].Phones[0]
				desk.Name = "Pat Quill"
				desk.Withhold, desk.CallerID, desk.Forward = true, "+12025550999", &directory.Forward{Always: outside}
			})
			from, number := w.phone("100"), outside
			if forwards {
				from, number = w.carrier("second"), reception
			}
			from.Headers = "X-Case: 7\r\nX-Caller: Pat Quill\r\nX-Caller: " + reception + "\r\n"
			from.Dial(number)
			invite := w.rings(w.carrier("first")).Invite
			expect(w, "the headers", calltest.Header(invite, "X-Case")+calltest.Header(invite, "X-Caller"), "7")
		})
	}
}

func TestARedirectionReachesATrunkThatEverybodysEmergencyNumberHas(t *testing.T) {
	for _, onTheirRoute := range []bool{false, true} {
		scripted(t, func(w *world) {
			w.provision(func(f *directory.File) {
				withNeighbour(f)
				f.Trunks, f.Emergency[0].Trunks = append(f.Trunks, directory.Trunk{Name: "shared", Host: "shared.test"}), []string{"first"}
				f.Emergency = append(f.Emergency, directory.Emergency{Number: "933", Trunks: []string{"shared"}},
					directory.Emergency{Number: "911", Tenant: f.Tenants[1].Name, Trunks: []string{"shared"}})
				if onTheirRoute {
					f.Routes = append(f.Routes, directory.Route{Prefix: "+", Tenant: f.Tenants[1].Name, Trunks: []string{"shared"}})
				}
			})
			shared := w.carrier("shared")
			w.carrier("second")
			w.carrier("first").OnCall = func(c *calltest.Call) { c.Refuse(302, "Contact: <sip:1@shared.test>\r\n") }
			w.phone("100").Dial("911")
			w.wait(time.Second)
			expect(w, "that the call left on it", len(shared.Calls) > 0, !onTheirRoute)
		})
	}
}
