package call_test

import (
	"fmt"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/call/routing"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
)

// outages stop the cluster. After the one, calls have their owner still, and after the other an heir.
var outages = map[string]func(*world, time.Duration){"survived": (*world).suspend, "inherited": (*world).crash}

func throughEachOutage(t *testing.T, script func(w *world, stop func(time.Duration))) {
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) { script(w, func(d time.Duration) { outage(w, d) }) })
		})
	}
}

func TestAnEmergencyCallKeepsItsPlaceInTheServicesQueueThroughALongOutage(t *testing.T) {
	for _, number := range []string{"911", "555", "*82911"} {
		throughEachOutage(t, func(w *world, stop func(time.Duration)) {
			w.provision(func(f *directory.File) {
				with2911(f)
				f.Tenants[0].Groups = append(f.Tenants[0].Groups, directory.Group{Extension: "555", Members: []directory.Destination{"911"}})
			})
			service := w.carrier("first")
			a := w.phone("101").Dial(number)
			w.wait(time.Second)
			stop(90 * time.Second)
			w.wait(100 * time.Second)
			expect(w, "the service's CANCELs", len(service.Requests(sipgo.CANCEL)), 0)
			b := w.rings(service)
			b.Answer()
			w.talks(a, b)
		})
	}
}

func TestAnEmergencyServiceThatAnsweredInALongOutageIsCalledAgain(t *testing.T) {
	scripted(t, func(w *world) {
		service := w.carrier("first")
		a := w.phone("101").Dial("911")
		first := w.rings(service)
		w.wait(time.Second)
		var kept call.Received
		send := service.Send
		service.Send = func(flow sip.Flow, data []byte) {
			kept = call.Received{Message: parse(t, string(data)), Flow: flow, At: w.now}
		}
		first.Answer()
		service.Send, service.Off = send, true
		w.suspend(70 * time.Second)
		w.wait(70 * time.Second)
		service.Off = false
		w.feed(w.calls()[0], kept)
		w.await("the second call", func() bool { return len(service.Calls) == 2 })
		service.Calls[1].Answer()
		w.talks(a, service.Calls[1])
	})
}

func TestAnEmergencyNumberIsReachedThroughAnyNumberOfForwards(t *testing.T) {
	for name, link := range map[string]func(*directory.Tenant, int, directory.Destination) string{
		"phones": func(acme *directory.Tenant, i int, to directory.Destination) string {
			extension := fmt.Sprint(3000 + i)
			acme.Phones = append(acme.Phones, directory.Phone{Extension: extension, Password: "a long enough secret", Forward: &directory.Forward{Always: to}})
			return extension
		},
		"numbers": func(acme *directory.Tenant, i int, to directory.Destination) string {
			number := fmt.Sprint("+1312555", 3000+i)
			acme.Numbers = append(acme.Numbers, directory.Number{Number: number, Destination: to})
			return number
		},
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				first := "911"
				w.provision(func(f *directory.File) {
					for i := range 20 {
						first = link(&f.Tenants[0], i, directory.Destination(first))
					}
				})
				w.connect(w.phone("101"), first, w.carrier("first"))
			})
		})
	}
}

func TestAPanicGroupReachesASecondServiceThroughAGroupWhileTheFirstRings(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(withSecondService(directory.Group{Members: []directory.Destination{"911"}, NoAnswer: "556"},
			directory.Group{Extension: "556", Members: []directory.Destination{"112", "102"}}))
		first, second := w.carrier("first"), w.carrier("second")
		a := w.phone("101").Dial("555")
		b := w.rings(first)
		w.wait(46 * time.Second)
		expect(w, "the calls to 112", len(second.Calls), 1)
		second.Calls[0].Refuse(503, "")
		w.wait(100 * time.Second)
		b.Answer()
		w.talks(a, b)
	})
}

func TestAQueueRingsNoNumberOfItsOwnTenantThatLeadsToAPanicGroup(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) {
			withPanicButton(directory.Group{Members: []directory.Destination{"100", "911"}})(f)
			f.Tenants[0].Numbers = append(f.Tenants[0].Numbers, directory.Number{Number: "+13125550555", Destination: "555"})
		})
		expect(w, "that a group takes offers", routing.TakesOffers(w.dir, "acme", "+13125550200"), true)
		expect(w, "that a panic group takes offers", routing.TakesOffers(w.dir, "acme", "+13125550555"), false)
	})
}

func TestAnEmergencyCallWaitsForAPort(t *testing.T) {
	scripted(t, func(w *world) {
		w.portless = true
		w.after(3*time.Second, func() { w.portless = false })
		w.connect(w.phone("101"), "911", w.carrier("first"))
	})
	scripted(t, func(w *world) { // Its phone can then try another server.
		w.portless = true
		w.carrier("first")
		a := w.phone("101").Dial("911")
		w.wait(5 * time.Second)
		expect(w, "the status", a.Status, 503)
	})
}

func TestAnEmergencyCallRingsOnWhileItsCallerIsCutOffBeforeItsPRACK(t *testing.T) {
	scripted(t, func(w *world) {
		desk, service := w.phone("101"), w.carrier("first")
		desk.Headers, service.OnCall = "Require: 100rel\r\n", func(c *calltest.Call) { w.after(time.Second, c.Ring) }
		a := desk.Dial("911")
		w.wait(500 * time.Millisecond)
		desk.Off = true
		w.wait(40 * time.Second)
		desk.Off = false
		expect(w, "the service's CANCELs", len(service.Requests(sipgo.CANCEL)), 0)
		service.Calls[0].Answer()
		w.talks(a, service.Calls[0])
	})
}

func TestAnEmergencyCallOutlastsItsServicesRefusalsOfANewAnchor(t *testing.T) {
	scripted(t, func(w *world) {
		service := w.carrier("first")
		a, b := w.connect(w.phone("101"), "911", service)
		service.OnRequest = func(req *sipgo.Request) (status int, _ string) {
			if req.IsInvite() {
				status = 488
			}
			return status, ""
		}
		w.feed(w.calls()[0], call.AnchorLost{Anchor: b.Server.Anchor})
		w.wait(time.Minute)
		service.OnRequest = nil
		w.talks(a, b)
	})
}

func TestAnEmergencyCallOffersG711FromBehindAnyNumberOfCodecs(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("101")
		for number := 96; number < 128; number++ {
			desk.Codecs = append(desk.Codecs, fmt.Sprintf("%d X%[1]d/8000", number))
		}
		desk.Codecs = append(desk.Codecs, "0 PCMU/8000")
		w.connect(desk, "911", w.carrier("first"))
	})
}

func TestABrowserWithoutKeysReachesTheServiceByAPickupsDigits(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(with2911)
		w.handshakes.failing, w.unreported = true, true
		service := w.carrier("first")
		w.browser("101").Dial("*82911")
		w.reachesService(service, 6*time.Second)
	})
}

func TestNumbersThatPointAtEachOtherAreALoop(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) {
			f.Tenants[0].Numbers = append(f.Tenants[0].Numbers,
				directory.Number{Number: "+13125553001", Destination: "+13125553002"}, directory.Number{Number: "+13125553002", Destination: "+13125553001"})
		})
		w.refused(w.phone("101").Dial("+13125553001"), routing.Loop.Status, "loop")
	})
}

func TestAnEmergencyCallRingsOnWhenItsCallersFixedAddressDies(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		service, desk := w.carrier("first"), w.phone("101")
		a := desk.Dial("911")
		b := w.rings(service)
		w.wait(time.Second)
		delete(w.view.Servers, 2)
		w.move(desk.Flow.Local.Addr())
		w.fault = none // No drop is excused.
		w.wait(10 * time.Second)
		expect(w, "the service's CANCELs", len(service.Requests(sipgo.CANCEL)), 0)
		b.Answer()
		w.talks(a, b)
	})
}
