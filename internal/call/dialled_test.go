package call_test

import (
	"fmt"
	"testing"
	"time"

	"stayline/internal/base/limit"
	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
)

const forwarded = "+13125550120"

// sendBack has a carrier return each call to a number of ours, with a fresh Max-Forwards.
func sendBack(carrier *end, number string, keepsHistory bool) {
	carrier.OnCall = func(c *calltest.Call) {
		if c.Ring(); keepsHistory {
			carrier.Headers = "Diversion: <sip:" + outside + "@first.test>;reason=unconditional\r\n"
			for _, value := range sip.Values(c.Invite, "Diversion") {
				carrier.Headers += "Diversion: " + value + "\r\n"
			}
		}
		back := carrier.Dial(number)
		var watch func()
		watch = func() {
			switch {
			case back.State == calltest.Down:
				c.Refuse(back.Status, "")
			case c.State == calltest.Down:
				back.HangUp()
			case back.State == calltest.Up && c.State != calltest.Up:
				c.Answer()
				fallthrough
			default:
				carrier.After(20*time.Millisecond, watch)
			}
		}
		watch()
	}
}

func TestALoopThroughACarrierLeavesTheLinesFree(t *testing.T) {
	for keepsHistory, rounds := range map[bool]int{true: 3, false: 8} {
		scripted(t, func(w *world) {
			mobile := w.carrier("first")
			sendBack(mobile, forwarded, keepsHistory)
			a := mobile.Dial(forwarded)
			w.wait(40 * time.Second)
			expect(w, "the calls to the mobile", len(mobile.Requests("INVITE")), rounds)
			w.refused(a, 482, "loop")
		})
	}
}

func TestALoopThroughAGroupDoesNotMultiply(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(withGroup(directory.Group{Members: []directory.Destination{outside, otherOutside, "+14155550178"}}))
		mobiles := w.carrier("first")
		sendBack(mobiles, "+13125550200", false)
		mobiles.Dial("+13125550200")
		w.wait(20 * time.Second)
		expect(w, "the calls to the mobiles", len(mobiles.Requests("INVITE")), 9)
	})
}

// The carrier shows every caller by one number, and names the dialled number in a Diversion of its own.
func TestABusyForwardIsNoLoop(t *testing.T) {
	for _, sameCaller := range []bool{true, false} {
		scripted(t, func(w *world) {
			from, service, limit := w.carrier("second"), w.carrier("first"), 25*time.Second
			from.Headers = "Diversion: <sip:" + forwarded + "@second.test>;reason=unconditional\r\n"
			service.OnCall = func(c *calltest.Call) { c.Ring(); w.after(3*time.Second, c.Answer) }
			for i := range 40 {
				if !sameCaller {
					from.User, limit = fmt.Sprint("+12125550", 100+i), 4*time.Second
				}
				from.Dial(forwarded)
			}
			w.wait(limit)
			for _, c := range from.Calls {
				expect(w, "a caller", c.State, calltest.Up)
			}
		})
	}
}

func TestADeclineStopsAnExtensionsOtherDevices(t *testing.T) {
	scripted(t, func(w *world) {
		desk, soft, cover := w.phone("121"), w.phone("121"), w.phone("101")
		w.phone("100").Dial("121")
		w.rings(desk).Refuse(603, "")
		w.wait(time.Second)
		expect(w, "the softphone", soft.Calls[0].State, calltest.Down)
		expect(w, "the calls to the busy forward", len(cover.Calls), 1)
	})
	scripted(t, func(w *world) {
		desk, colleague := w.phone("101"), w.phone("102")
		w.phone("100").Dial("200")
		w.rings(desk).Refuse(603, "")
		w.rings(colleague)
	})
}

func TestADeadDeviceDoesNotHoldUpBusy(t *testing.T) {
	for _, ring := range []int{3, 60} {
		scripted(t, func(w *world) {
			w.provision(func(f *directory.File) {
				f.Tenants[0].Phones[2].RingSeconds, f.Tenants[0].Phones[2].Forward = limit.Positive(ring), &directory.Forward{Busy: "101"}
			})
			desk, cover := w.phone("102"), w.phone("101")
			w.phone("102").Off = true
			w.phone("100").Dial("102")
			w.rings(desk).Refuse(486, "")
			w.wait(8 * time.Second)
			expect(w, "the calls to the busy forward", len(cover.Calls), 1)
		})
	}
}

func TestADeadMemberDoesNotHoldUpItsGroup(t *testing.T) {
	for dead, patience := range map[directory.Destination]time.Duration{"trunk:pbx/queue": 5 * time.Second, "*97": 5 * time.Second, "103": 9 * time.Second} {
		for _, group := range []directory.Group{
			{Members: []directory.Destination{dead, "101"}, InOrder: true}, {Members: []directory.Destination{dead}, NoAnswer: "101"},
		} {
			scripted(t, func(w *world) {
				w.provision(func(f *directory.File) { office(f); withGroup(group)(f) })
				next := w.phone("101")
				w.carrier("pbx").Off, w.phone("103").Off = true, true
				w.phone("100").Dial("200")
				w.wait(patience)
				expect(w, "the calls to whoever is next", len(next.Calls), 1)
			})
		}
	}
}

func TestACarriersAssertedNameIsShown(t *testing.T) {
	for headers, want := range map[string]string{
		`P-Asserted-Identity: "DOE, JANE" <tel:+12125550100>`:                             "DOE, JANE",
		"P-Asserted-Identity: <tel:+12125550100>, Jane Doe <sip:+12125550100@first.test>": "Jane Doe",
		`Remote-Party-ID: "Jane" <sip:2125550100@first.test>;party=calling`:               "Jane",
		`P-Asserted-Identity: "Whoever Forwarded It" <sip:+13035550199@first.test>`:       "",
		`P-Asserted-Identity: "Jane" <sip:+12125550100@first.test>` + "\r\nPrivacy: id":   "Anonymous",
	} {
		scripted(t, func(w *world) {
			carrier := w.carrier("first")
			carrier.Headers = headers + "\r\n"
			_, b := w.connect(carrier, reception, w.phone("100"))
			expect(w, "the name", b.Invite.From().DisplayName, want)
		})
	}
}

func TestSilentLegsAreKeptUntilTheyHoldSomethingUp(t *testing.T) {
	for _, other := range []directory.Destination{"trunk:first/+13035550102", "101"} {
		scripted(t, func(w *world) {
			w.provision(withGroup(directory.Group{Members: []directory.Destination{"trunk:first/+13035550101", other}}))
			mobiles := w.carrier("first")
			mobiles.Off, w.phone("101").OnCall = true, func(c *calltest.Call) { c.Ring() }
			a := w.phone("100").Dial("200")
			w.wait(5 * time.Second)
			mobiles.Off, mobiles.OnCall = false, func(c *calltest.Call) { c.Ring() }
			w.wait(4 * time.Second)
			mobiles.Calls[0].Answer()
			w.wait(time.Second)
			expect(w, "the caller", a.State, calltest.Up)
		})
	}
}

func announceThenForward(t *directory.Tenant) {
	t.Menus[0] = directory.Menu{Extension: "500", Greeting: "main", NoInput: outside}
}

func TestALoopThroughAnAnnouncementLeavesTheLinesFree(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(announceThenForward)
		mobile := w.carrier("first")
		sendBack(mobile, mainNumber, false)
		mobile.Dial(mainNumber)
		w.wait(2 * time.Minute)
		expect(w, "the calls to the mobile", len(mobile.Requests("INVITE")), 16)
	})
}

func TestABusyForwardAfterAnAnnouncementIsNoLoop(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(announceThenForward)
		from, service := w.carrier("second"), w.carrier("first")
		service.OnCall = func(c *calltest.Call) { c.Ring(); w.after(3*time.Second, c.Answer) }
		for range 40 {
			from.Dial(mainNumber)
			w.wait(time.Second)
		}
		w.wait(40 * time.Second)
		expect(w, "the calls put through", len(service.Calls), 40)
		for _, c := range from.Calls {
			expect(w, "a caller", c.State, calltest.Up)
		}
	})
}

func TestAGroupOfMobilesCountsAsOneRoundOfALoop(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(announceThenForward, func(t *directory.Tenant) {
			t.MaxCalls, t.Menus[0].NoInput = new(24), "560"
			t.Groups = append(t.Groups, directory.Group{Extension: "560", Members: []directory.Destination{outside, otherOutside, "+14155550178"}})
		})
		from := w.carrier("second")
		w.carrier("first").OnCall = (*calltest.Call).Ring
		for range 4 {
			caller := from.Dial(mainNumber)
			w.wait(3 * time.Second)
			expect(w, "a caller with the same number", caller.State, calltest.Up)
		}
	})
}

func TestAnAnnouncementThatLeadsToAnEmergencyNumberHoldsNobodyBack(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(announceThenForward, func(t *directory.Tenant) {
			t.MaxCalls, t.Menus[0].NoInput = new(24), "560"
			t.Groups = append(t.Groups, directory.Group{Extension: "560", Members: []directory.Destination{"911"}})
		})
		from := w.carrier("second")
		w.carrier("first").OnCall = (*calltest.Call).Ring
		for range 6 {
			caller := from.Dial(mainNumber)
			w.wait(3 * time.Second)
			expect(w, "a caller with the same number", caller.State, calltest.Up)
		}
	})
}
