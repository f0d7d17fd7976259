package call_test

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
)

func (w *world) mobile(extension string) *end {
	e := w.phone(extension)
	e.registeredWith, e.lastAwake = ";pn-provider=apns;pn-prid=ab%3Acd", w.now.Add(-time.Minute)
	return e
}

func wokenMobile(w *world) {
	mobile := w.mobile("101")
	a := w.phone("100").Dial("101")
	w.wait(2 * time.Second)
	expect(w, "calls in its sleep", len(mobile.Calls), 0)
	mobile.lastAwake = w.now
	b := w.rings(mobile)
	b.Answer()
	w.talks(a, b)
	for _, notice := range w.pushes {
		expect(w, "a push", notice.PRID+notice.From+notice.FromName+notice.ID, "ab:cd100Reception"+w.pushes[0].ID)
	}
}

func TestMobileThatSleepsOnIsUnreachable(t *testing.T) {
	scripted(t, func(w *world) {
		mobile, carrier := w.mobile("100"), w.carrier("first")
		carrier.Headers = "Privacy: id\r\n"
		a := carrier.Dial(reception)
		w.wait(14900 * time.Millisecond)
		expect(w, "the caller", a.State, calltest.Early)
		w.wait(200 * time.Millisecond)
		expect(w, "the refusal", a.Status, 480)
		expect(w, "pushes and calls", [2]int{len(w.pushes), len(mobile.Calls)}, [2]int{1, 0})
		expect(w, "the caller in the push", w.pushes[0].From, "anonymous")
	})
}

func TestDeskPhoneRingsWhileTheMobileWakes(t *testing.T) {
	scripted(t, func(w *world) {
		mobile, desk := w.mobile("101"), w.phone("101")
		w.connect(w.phone("100"), "101", desk)
		mobile.lastAwake = w.now
		w.wait(time.Second)
		expect(w, "pushes and calls", [2]int{len(w.pushes), len(mobile.Calls)}, [2]int{1, 0})
	})
}

func TestRingTimeEndsTheWaitForAMobile(t *testing.T) {
	scripted(t, func(w *world) {
		mobile, next := w.mobile("101"), w.phone("102")
		w.phone("100").Dial("201")
		w.wait(3500 * time.Millisecond)
		mobile.lastAwake = w.now
		w.wait(500 * time.Millisecond)
		expect(w, "their calls", [2]int{len(mobile.Calls), len(next.Calls)}, [2]int{0, 1})
		w.rings(next)
	})
}

func TestMobileThatCannotBePushedIsRungAtOnce(t *testing.T) {
	scripted(t, func(w *world) {
		w.pushFails = true
		w.connect(w.phone("100"), "101", w.mobile("101"))
	})
}

func TestMobileThatWakesWithANewTokenIsRung(t *testing.T) {
	for _, replacesItsBinding := range []bool{true, false} {
		scripted(t, func(w *world) {
			mobile := w.mobile("101")
			w.phone("100").Dial("101")
			if w.wait(2 * time.Second); !replacesItsBinding {
				mobile = w.mobile("101")
			}
			mobile.registeredWith, mobile.lastAwake = mobile.registeredWith+"ef", w.now
			w.wait(time.Second)
			expect(w, "pushes and calls", [2]int{len(w.pushes), len(mobile.Calls)}, [2]int{1, 1})
		})
	}
}

func TestMobileIsPushedEachTimeThatAHuntComesToIt(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) {
			f.Tenants[0].Groups = append(f.Tenants[0].Groups, directory.Group{Extension: "290", Members: []directory.Destination{"101"}, RingSeconds: 5, NoAnswer: "101"})
		})
		mobile := w.mobile("101")
		w.phone("100").Dial("290")
		for rung := range 2 {
			w.wait(2 * time.Second)
			expect(w, "pushes and calls", [2]int{len(w.pushes), len(mobile.Calls)}, [2]int{rung + 1, rung})
			mobile.lastAwake = w.now
			w.wait(3 * time.Second)
		}
		expect(w, "its calls", len(mobile.Calls), 2)
	})
}

func TestMobileThatWakesAfterItsPushHasFailedIsRungOnItsNewConnection(t *testing.T) {
	scripted(t, func(w *world) {
		mobile := w.overTLS(w.mobile("101"))
		w.pushFails, mobile.broken = true, mobile.Flow
		w.phone("100").Dial("101")
		w.wait(6 * time.Second)
		mobile.Flow.Remote = netip.AddrPortFrom(mobile.Flow.Remote.Addr(), 6000)
		mobile.flows, mobile.lastAwake = []sip.Flow{mobile.Flow}, w.now
		w.wait(500 * time.Millisecond)
		expect(w, "its calls", len(mobile.Calls), 1)
	})
}

func TestACallThatWaitsForAMobileCanBePickedUp(t *testing.T) {
	scripted(t, func(w *world) {
		mobile := w.mobile("101")
		a := w.phone("100").Dial("101")
		w.wait(time.Second)
		w.talks(a, w.phone("102").Dial("**101"))
		mobile.lastAwake = w.now
		w.wait(time.Second)
		expect(w, "the mobile's calls", len(mobile.Calls), 0)
	})
}

func TestMobileThatWakesWithoutItsTokenIsRung(t *testing.T) {
	for _, replacesItsBinding := range []bool{true, false} {
		scripted(t, func(w *world) {
			mobile, desk := w.mobile("101"), w.phone("101")
			a := w.phone("100").Dial("101")
			w.rings(desk).Refuse(486, "")
			w.wait(time.Second)
			w.takeOver()
			if w.wait(time.Second); !replacesItsBinding {
				mobile = w.phone("101")
			}
			mobile.registeredWith, mobile.lastAwake = "", time.Time{}
			w.rings(mobile).Refuse(486, "")
			w.wait(2 * time.Second)
			expect(w, "their calls", [2]int{len(mobile.Calls), len(desk.Calls)}, [2]int{1, 1})
			expect(w, "that the caller has its answer", a.Status == 486, replacesItsBinding)
		})
	}
}
