package call_test

import (
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/cluster"
	"stayline/internal/provision/directory"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/siptest"
)

func withSpare(f *directory.File) { office(f); f.Emergency[0].Trunks = []string{"first", "second"} }

func TestEmergencyCallGoesOnFromAHostThatDoesNotTakeIt(t *testing.T) {
	for name, c := range map[string]struct {
		respond func(*calltest.Call)
		within  time.Duration
	}{
		"100, then dead":     {func(c *calltest.Call) { c.Trying() }, 9 * time.Second},
		"180, then dead":     {(*calltest.Call).Ring, 46 * time.Second},
		"183, then dead":     {func(c *calltest.Call) { c.Progress(false) }, 46 * time.Second},
		"an unusable answer": {func(c *calltest.Call) { c.AnswerWith(offer("198.51.100.2", "m=audio 4000 RTP/AVP 18\r\n")) }, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				w.provision(withSpare)
				desk, first, spare := w.phone("100"), w.carrier("first"), w.carrier("second")
				first.OnCall = c.respond
				a := desk.Dial("911")
				if !w.until(c.within, func() bool { return len(spare.Calls) > 0 }) {
					w.failf("the spare was not tried")
				}
				spare.Calls[0].Answer()
				w.talks(a, spare.Calls[0])
				w.clears(first.Calls[0])
			})
		})
	}
}

func TestEmergencyCallKeepsASlowHostWhileItTriesTheNext(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(withSpare)
		desk, first, spare := w.phone("100"), w.carrier("first"), w.carrier("second")
		first.OnCall, spare.OnCall = (*calltest.Call).Trying, func(c *calltest.Call) { c.Refuse(503, "") }
		a := desk.Dial("911")
		w.wait(20 * time.Second)
		first.Calls[0].Ring()
		w.wait(5 * time.Minute)
		first.Calls[0].Answer()
		w.talks(a, first.Calls[0])
		expect(w, "the spare's calls", len(spare.Calls), 1)
	})
}

func TestEmergencyCallWaitsOnItsLastHostWhileThatLives(t *testing.T) {
	for name, prepare := range map[string]func(*world, *end){
		"it repeats its response": func(*world, *end) {},
		"it answers only probes": func(w *world, host *end) {
			host.Off = true
			w.view.Trunks = map[string]cluster.Trunk{"first": {Hosts: []cluster.TrunkHost{{Remote: host.Flow.Remote, Health: cluster.HostUp}}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				host := w.carrier("first")
				host.OnCall = (*calltest.Call).Trying
				a := w.phone("100").Dial("911")
				w.wait(time.Second)
				prepare(w, host)
				w.wait(5 * time.Minute)
				host.Off = false
				host.Calls[0].Answer()
				w.talks(a, host.Calls[0])
			})
		})
	}
}

func TestEmergencyCallDoesNotWaitOnADeadHost(t *testing.T) {
	for name, respond := range map[string]func(*calltest.Call){"100": (*calltest.Call).Trying, "180": (*calltest.Call).Ring} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				host := w.carrier("first")
				host.OnCall = respond
				a := w.phone("100").Dial("911")
				w.wait(time.Second)
				host.Off, host.Calls[0].State = true, calltest.Down
				w.wait(time.Minute)
				expect(w, "the status", a.Status, 503)
				w.refused(a, 503, "unreachable")
			})
		})
	}
}

func TestEmergencyCallIsNotRefusedForItsLocation(t *testing.T) {
	const document = "Content-Type: application/pidf+xml\r\nContent-ID: <here@a>\r\n\r\n<presence/>"
	description := "Content-Type: application/sdp\r\n\r\n" + offer("198.51.100.1", "m=audio 4000 RTP/AVP 0\r\n")
	for name, c := range map[string]struct{ own, want string }{
		"provisioned": {"", "<https://lis.test/acme> | "},
		"a reference": {"<https://lis.test/own>", "<https://lis.test/own> | "},
		"a document":  {"<cid:here@a>", "<cid:here@a> | <https://lis.test/acme> | "},
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				w.provision(withSpare)
				desk, hosts := w.phone("101"), []*end{w.carrier("first"), w.carrier("second")}
				desk.Headers = "Content-Type: multipart/mixed;boundary=b\r\n"
				if c.own != "" {
					desk.Headers += "Geolocation: " + c.own + "\r\n"
				}
				for _, host := range hosts {
					host.OnRequest = func(req *sipgo.Request) (int, string) {
						if calltest.Header(req, "Geolocation") != "" {
							return 424, ""
						}
						return 486, ""
					}
				}
				w.refused(desk.DialWith("911", "--b\r\n"+description+"\r\n--b\r\n"+document+"\r\n--b--\r\n"), 486, "busy")
				for _, host := range hosts {
					var got []string
					for _, invite := range host.Requests(sipgo.INVITE) {
						got = append(got, calltest.Header(invite, "Geolocation"))
					}
					expect(w, "the locations", strings.Join(got, " | "), c.want)
				}
			})
		})
	}
}

func TestTransferToAnEmergencyNumberLiftsTheLimitsOnlyWhileItStands(t *testing.T) {
	for name, made := range map[string]bool{"made": true, "failed": false} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				w.provision(func(f *directory.File) { f.Tenants[0].MaxCallSeconds = 30 })
				caller, desk, carrier := w.phone("100"), w.phone("101"), w.carrier("first")
				if caller.Codecs = []string{pcmu}; !made { // No mixer converts G.729.
					caller.Codecs, desk.Codecs, carrier.Codecs = []string{"18 G729/8000"}, []string{"18 G729/8000"}, []string{pcma}
				}
				a, b := w.connect(caller, "101", desk)
				b.Transfer("911")
				c := w.rings(carrier)
				w.wait(40 * time.Second)
				expect(w, "the call while it rings", a.State, calltest.Up)
				c.Answer()
				w.wait(40 * time.Second)
				if made {
					w.talks(a, c)
				} else {
					expect(w, "the call", a.State, calltest.Down)
					expect(w, "the cause", w.recordOf(a).Cause, "max_length")
				}
			})
		})
	}
}

func TestEmergencyCallIsNotRefusedForItsBody(t *testing.T) {
	const document = "<presence>12 Main St</presence>"
	const place = "Content-Type: application/pidf+xml\r\nContent-ID: <here@a>\r\n"
	description := "Content-Type: application/sdp\r\n\r\n" + offer("198.51.100.1", "m=audio 4000 RTP/AVP 0\r\n")
	for name, c := range map[string]struct{ headers, body string }{
		"a location alone": {"Content-Type: multipart/mixed;boundary=b\r\n", "--b\r\n" + place + "\r\n" + document + "\r\n--b--\r\n"},
		"no multipart":     {place, document},
		"a nested one": {"Content-Type: multipart/mixed;boundary=b\r\n",
			"--b\r\nContent-Type: multipart/related;boundary=c\r\n\r\n--c\r\n" + description + "\r\n--c\r\n" + place + "\r\n" + document + "\r\n--c--\r\n--b--\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				w.provision(withSpare)
				desk, first, spare := w.phone("100"), w.carrier("first"), w.carrier("second")
				desk.Headers = "Geolocation: <cid:here@a>\r\n" + c.headers
				first.OnRequest = func(*sipgo.Request) (int, string) { return 488, "" }
				spare.OnRequest = func(*sipgo.Request) (int, string) { return 486, "" }
				w.refused(desk.DialWith("911", c.body), 486, "busy")
				invites := append(first.Requests(sipgo.INVITE), spare.Requests(sipgo.INVITE)...)
				wider := strings.Count(c.body, description) // A caller's own codecs are first widened.
				expect(w, "the INVITEs", len(invites), 3+wider)
				for i, invite := range invites {
					expect(w, "the location", strings.Contains(string(invite.Body()), document), i != 1+wider)
				}
			})
		})
	}
}

func TestOptionalBodyIsNoReasonToRefuse(t *testing.T) {
	for handling, status := range map[string]int{"optional": 486, "required": 415} {
		scripted(t, func(w *world) {
			desk := w.phone("100")
			desk.Headers = "Content-Type: application/isup\r\nContent-Disposition: signal;handling=" + handling + "\r\n"
			a := desk.DialWith("124", "x")
			w.clears(a)
			expect(w, "the status", a.Status, status)
		})
	}
}

func TestFeatureServersEmergencyCallHasTheExtensionsLocation(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(office)
		pbx := w.carrier("pbx")
		pbx.User = "101"
		_, b := w.connect(pbx, "911", w.carrier("first"))
		expect(w, "the location", told(b, "Geolocation"), "911|<https://lis.test/acme>")
	})
}

func TestExtensionThatIsAnEmergencyNumberRingsWhenProvisioningNamesIt(t *testing.T) {
	scripted(t, func(w *world) {
		backup := directory.Change{File: provisioning(), Restored: true} // No other change may give 102 both meanings.
		backup.File.Emergency = append(backup.File.Emergency, directory.Emergency{Number: "102", Tenant: "acme", Trunks: []string{"first"}})
		var err error
		if w.dir, _, err = directory.Open(nil).With(backup); err != nil {
			t.Fatal(err)
		}
		carrier, desk, other := w.carrier("first"), w.phone("102"), w.phone("100")
		a, b := w.connect(carrier, "+13125550200", desk)
		other.OnCall = func(c *calltest.Call) { w.after(time.Second, func() { c.Refuse(486, "") }) }
		b.Transfer("100")
		w.wait(100 * time.Millisecond)
		b.HangUp()
		b = w.rings(desk)
		b.Answer()
		w.talks(a, b)
		expect(w, "calls to the carrier", len(carrier.Calls), 1)
		_, c := w.connect(other, "102", carrier)
		expect(w, "what a person dials", told(c, "Priority"), "102|emergency")
	})
}

func TestOnlyARealEmergencyCallLiftsTheRules(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) {
			acme := &f.Tenants[0]
			acme.MaxCallSeconds, acme.Phones[3].RequireEncryption = 30, true
			acme.Numbers[1] = directory.Number{Number: "+13125550120", Destination: "911", Hours: &directory.Hours{TimeZone: "UTC", Open: []string{"mon 01:00-02:00"}, Closed: outside}}
		})
		carrier, picker := w.carrier("first"), w.phone("103")
		a, _ := w.connect(w.phone("100"), "+13125550120", carrier)
		w.wait(31 * time.Second)
		expect(w, "the cause", w.recordOf(a).Cause, "max_length")
		desk := w.phone("101")
		carrier.Dial("+13125550200")
		w.rings(desk)
		picker.Headers = w.replacesOf("101")
		w.refused(picker.Dial("911"), 403, "incompatible")
	})
}

func TestEmergencyCallIsTriedAgainOnceItsTrunkHasRegistered(t *testing.T) {
	for name, refusal := range map[string]int{"refused": 403, "unknown": 404} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				w.provision(func(f *directory.File) { f.Trunks[0].Register = true })
				carrier, record := w.carrier("first"), cluster.Trunk{IP: w.home.Addr()}
				w.view.Trunks = map[string]cluster.Trunk{"first": record}
				carrier.OnRequest = func(*sipgo.Request) (int, string) { return refusal, "" }
				a := w.phone("100").Dial("911")
				w.wait(time.Second)
				expect(w, "the attempts that did not wait", len(carrier.Requests(sipgo.INVITE)), 1)
				record.Registered, carrier.OnRequest = true, nil
				w.view.Trunks["first"] = record
				b := w.rings(carrier)
				b.Answer()
				w.talks(a, b)
			})
		})
	}
}

func TestCallThatProvisioningSendsToAnEmergencyNumberIsOne(t *testing.T) {
	w := newWorld(t, none, -1)
	w.provision(func(f *directory.File) {
		acme := &f.Tenants[0]
		acme.Phones[1].Forward = &directory.Forward{Always: "555"}
		acme.Groups = append(acme.Groups,
			directory.Group{Extension: "555", Members: []directory.Destination{"100", "911"}},
			directory.Group{Extension: "556", Members: []directory.Destination{"100", "911"}, InOrder: true},
			directory.Group{Extension: "557", Members: []directory.Destination{"911"}, Hours: &directory.Hours{TimeZone: "UTC", Open: []string{"mon 01:00-02:00"}, Closed: "100"}})
	})
	for number, want := range map[string]bool{"555": true, "101": true, "556": false, "557": false, "122": false} {
		phone := siptest.Phone{Extension: "102", Domain: "acme.test", CallID: "c"}
		if call.IsEmergency(w.dir, auth.Caller{}, siptest.Parse[*sipgo.Request](t, phone.Invite(number)), w.now) != want {
			t.Errorf("%s is an emergency: %v", number, !want)
		}
	}
}

func withPanicButton(group directory.Group) func(*directory.File) {
	group.Extension = "555"
	return func(f *directory.File) { office(f); f.Tenants[0].Groups = append(f.Tenants[0].Groups, group) }
}

func TestEmergencyCallThroughAGroupOutlastsItsRingTime(t *testing.T) {
	for _, inOrder := range []bool{false, true} {
		scripted(t, func(w *world) {
			w.provision(withPanicButton(directory.Group{Members: []directory.Destination{"911"}, InOrder: inOrder}))
			service := w.carrier("first")
			a := w.phone("101").Dial("555")
			b := w.rings(service)
			w.wait(5 * time.Minute)
			expect(w, "the CANCELs", len(service.Requests(sipgo.CANCEL)), 0)
			b.Answer()
			w.talks(a, b)
		})
	}
}

func TestGroupStopsRingingOnceItsEmergencyMemberHasFailed(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(withPanicButton(directory.Group{Members: []directory.Destination{"911", "100"}}))
		service, desk := w.carrier("first"), w.phone("100")
		a := w.phone("101").Dial("555")
		b, other := w.rings(service), w.rings(desk)
		w.wait(2 * time.Minute)
		b.Refuse(486, "")
		w.clears(a, other)
	})
}

func TestEmergencyCallThroughAGroupIsNotRefusedForItsBodyOrEncryption(t *testing.T) {
	for name, dial := range map[string]func(*end){
		"no encryption": func(desk *end) { desk.Dial("555") },
		"a location alone": func(desk *end) {
			desk.Headers = "Geolocation: <cid:here@a>\r\nContent-Type: application/pidf+xml\r\nContent-ID: <here@a>\r\n"
			desk.DialWith("555", "<presence/>")
		},
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				w.provision(func(f *directory.File) {
					withPanicButton(directory.Group{Members: []directory.Destination{"911"}})(f)
					f.Tenants[0].Phones[1].RequireEncryption = name == "no encryption"
				})
				service := w.carrier("first")
				service.OnRequest = func(*sipgo.Request) (int, string) { return 486, "" }
				dial(w.phone("101"))
				w.wait(time.Second)
				expect(w, "the INVITEs", len(service.Requests(sipgo.INVITE)), 1)
			})
		})
	}
}

func TestEmergencyCallKeepsASilentHostWhileItTriesTheNext(t *testing.T) {
	for name, spoil := range map[string]func(spare *end){
		"the spare is dead": func(spare *end) { spare.Off = true },
		"the spare refuses": func(spare *end) { spare.OnCall = func(c *calltest.Call) { c.Refuse(503, "") } },
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				w.provision(withSpare)
				desk, first := w.phone("100"), w.carrier("first")
				spoil(w.carrier("second"))
				first.Off = true
				a := desk.Dial("911")
				w.wait(5 * time.Second)
				first.Off = false
				w.wait(3 * time.Second)
				expect(w, "the first host's calls", len(first.Calls), 1)
				first.Calls[0].Answer()
				w.talks(a, first.Calls[0])
			})
		})
	}
}

func TestGroupGoesOnBesideAnEmergencyHostThatIsStuck(t *testing.T) {
	for name, group := range map[string]directory.Group{
		"the next member":        {Members: []directory.Destination{"911", "100"}, InOrder: true},
		"no_answer":              {Members: []directory.Destination{"911"}, NoAnswer: "100"},
		"after another has rung": {Members: []directory.Destination{"911", "102"}, NoAnswer: "100"},
	} {
		for _, serviceAnswers := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				scripted(t, func(w *world) {
					group.RingSeconds = 10
					w.provision(withPanicButton(group))
					service, guard, _ := w.carrier("first"), w.phone("100"), w.phone("102")
					service.OnCall = (*calltest.Call).Trying
					a := w.phone("101").Dial("555")
					w.wait(11 * time.Second)
					expect(w, "the guard's calls", len(guard.Calls), 1)
					winner, loser := guard.Calls[0], service.Calls[0]
					if serviceAnswers {
						winner, loser = loser, winner
						w.wait(5 * time.Minute)
					}
					expect(w, "the service's CANCELs", len(service.Requests(sipgo.CANCEL)), 0)
					winner.Answer()
					w.talks(a, winner)
					w.clears(loser)
				})
			})
		}
	}
}

func TestEmergencyCallerHearsTheOnlyHostThatRings(t *testing.T) {
	for name, spoil := range map[string]func(*world, *end){
		"the spare is dead": func(_ *world, spare *end) { spare.Off = true },
		"the spare rings, and then refuses": func(w *world, spare *end) {
			spare.OnCall = func(c *calltest.Call) {
				c.Ring()
				w.after(2*time.Second, func() { c.Refuse(503, "") })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				w.provision(withSpare)
				desk, first := w.phone("100"), w.carrier("first")
				spoil(w, w.carrier("second"))
				first.OnCall = (*calltest.Call).Trying
				a := desk.Dial("911")
				w.wait(9 * time.Second)
				b := first.Calls[0]
				b.Progress(false)
				w.wait(2 * time.Second)
				expect(w, "that the caller hears the service", w.hears(a, b), true)
				b.Answer()
				w.talks(a, b)
			})
		})
	}
}

func TestCallThatWasSparedItsEncryptionIsNotTransferred(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) {
			withPanicButton(directory.Group{Members: []directory.Destination{"911", "102"}})(f)
			f.Tenants[0].Phones[1].RequireEncryption = true
		})
		w.carrier("first")
		a, b := w.connect(w.phone("101"), "555", w.phone("102"))
		b.Transfer(outside)
		w.wait(time.Second)
		expect(w, "the response to the REFER", b.Last, 403)
		w.talks(a, b)
	})
}

func TestGroupKeepsToAnEmergencyServiceThatRingsWithinItsRingTime(t *testing.T) {
	for _, inOrder := range []bool{false, true} {
		scripted(t, func(w *world) {
			w.provision(withPanicButton(directory.Group{Members: []directory.Destination{"911"}, InOrder: inOrder, NoAnswer: "100"}))
			service, voicemail := w.carrier("first"), w.phone("100")
			service.OnCall = (*calltest.Call).Trying
			a := w.phone("101").Dial("555")
			w.wait(19 * time.Second)
			b := service.Calls[0]
			b.Ring()
			w.wait(5 * time.Minute)
			expect(w, "the calls to no_answer", len(voicemail.Calls), 0)
			b.Answer()
			w.talks(a, b)
		})
	}
}

func TestInnerGroupGoesOnBesideAnEmergencyHostThatIsStuck(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) {
			withPanicButton(directory.Group{Members: []directory.Destination{"556"}, RingSeconds: 7})(f)
			f.Tenants[0].Groups = append(f.Tenants[0].Groups, directory.Group{Extension: "556", Members: []directory.Destination{"911", "112"}, InOrder: true, RingSeconds: 5})
			f.Emergency = append(f.Emergency, directory.Emergency{Number: "112", Trunks: []string{"second"}})
		})
		stuck, other := w.carrier("first"), w.carrier("second")
		stuck.OnCall = (*calltest.Call).Trying
		a := w.phone("101").Dial("555")
		w.wait(9 * time.Second)
		expect(w, "the calls to 112", len(other.Calls), 1)
		other.Calls[0].Answer()
		w.talks(a, other.Calls[0])
	})
}

func TestGroupInOrderGoesOnBesideAnEmergencyServiceThatNeverAnswers(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(withPanicButton(directory.Group{Members: []directory.Destination{"911", "100"}, InOrder: true}))
		service, guard := w.carrier("first"), w.phone("100")
		service.OnCall = func(c *calltest.Call) { c.Progress(false) }
		a := w.phone("101").Dial("555")
		w.wait(46 * time.Second)
		expect(w, "the guard's calls", len(guard.Calls), 1)
		expect(w, "the caller's last response", a.Status, 183)
		service.Calls[0].Answer()
		w.talks(a, service.Calls[0])
	})
}

func TestPanicGroupsCallerHearsTheServiceRatherThanAnotherMember(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(withPanicButton(directory.Group{Members: []directory.Destination{"911", "102"}}))
		service, guard := w.carrier("first"), w.phone("102")
		service.OnCall, guard.OnCall = (*calltest.Call).Trying, func(c *calltest.Call) { c.Progress(false) }
		a := w.phone("101").Dial("555")
		w.wait(time.Second)
		b := service.Calls[0]
		b.Progress(false)
		w.wait(time.Second)
		expect(w, "that the caller hears the service", w.hears(a, b), true)
		b.Answer()
		w.talks(a, b)
	})
}

// dialLocated makes an emergency call with a location document of about the given size.
func dialLocated(desk *end, size int) *calltest.Call {
	desk.Headers = "Geolocation: <cid:here@a>\r\nContent-Type: multipart/mixed;boundary=b\r\n"
	return desk.DialWith("911", "--b\r\nContent-Type: application/sdp\r\n\r\n"+offer("198.51.100.1", "m=audio 4000 RTP/AVP 0\r\n")+
		"\r\n--b\r\nContent-Type: application/pidf+xml\r\nContent-ID: <here@a>\r\n\r\n<presence>"+strings.Repeat("x", size)+"</presence>\r\n--b--\r\n")
}

func TestEmergencyCallKeepsItsLocationThroughACut(t *testing.T) {
	scripted(t, func(w *world) {
		host := w.carrier("first")
		host.Off = true
		dialLocated(w.phone("101"), 10)
		w.wait(3700 * time.Millisecond)
		host.Off = false
		w.wait(6 * time.Second)
		expect(w, "the host's calls", len(host.Calls), 1)
		expect(w, "the location", told(host.Calls[0], "Geolocation"), "911|<cid:here@a>")
		host.Calls[0].Answer()
	})
}

func TestEmergencyCallKeepsASilentHostThatIsTriedAgainAfterAMove(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) { f.Trunks[0].Register = true })
		host, record := w.carrier("first"), cluster.Trunk{IP: w.home.Addr()}
		w.view.Trunks = map[string]cluster.Trunk{"first": record}
		host.OnRequest = func(*sipgo.Request) (int, string) { return 403, "" }
		a := dialLocated(w.phone("101"), 2000)
		w.wait(time.Second)
		record.Registered, host.OnRequest, host.Off = true, nil, true
		w.view.Trunks["first"] = record
		w.wait(5 * time.Second)
		host.Off = false
		w.wait(3 * time.Second)
		w.rings(host).Answer()
		w.wait(time.Second)
		expect(w, "the caller", a.State, calltest.Up)
	})
}
