package call_test

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/cluster"
	"stayline/internal/media"
)

// cutUplink loses all that passes between the servers and the ends. The servers keep the store, and find the cut after a moment.
func (w *world) cutUplink(length time.Duration) {
	since, ends := w.now, slices.DeleteFunc(slices.Clone(w.ends), func(e *end) bool { return e.silent })
	find := func(found cluster.Ends) {
		for inc, server := range w.view.Servers {
			server.Ends = found
			w.view.Servers[inc] = server
		}
	}
	cut := func(lost bool) {
		for _, e := range w.ends {
			if e.broken = e.Flow; !lost {
				e.broken.Local = netip.AddrPort{}
			}
		}
		for _, e := range ends {
			e.silent = lost
		}
	}
	cut(true)
	w.garble = func([]byte) []byte { return nil }
	if length > 2*time.Second {
		w.after(2*time.Second, func() { find(cluster.ManySilent) })
	}
	w.after(length, func() {
		cut(false)
		w.garble = nil
		find(cluster.InTouch)
	})
	w.after(length+200*time.Millisecond, func() {
		for _, h := range w.calls() {
			w.feed(h, call.Unreached{IPs: slices.Collect(maps.Keys(w.view.Addresses)), Since: since, Until: since.Add(length)})
		}
	})
}

// throughEachFault plays a script with each fault that keeps all ends from the cluster, for 1 s to 5 minutes. The script gets a
// function that begins the fault, and one that waits until the cluster has had its time after it.
func throughEachFault(t *testing.T, script func(w *world, begin, outlast func())) {
	faults := maps.Clone(outages)
	faults["cut"] = (*world).cutUplink
	for name, fault := range faults {
		for _, seconds := range []time.Duration{1, 3, 7, 20, 28, 31, 32, 33, 35, 37, 40, 64, 65, 125, 300} {
			t.Run(fmt.Sprint(name, " for ", seconds*time.Second), func(t *testing.T) {
				scripted(t, func(w *world) {
					var over time.Time
					script(w, func() { over = w.now.Add(seconds * time.Second); fault(w, seconds*time.Second) },
						func() { w.wait(over.Sub(w.now) + 10*time.Second) })
				})
			})
		}
	}
}

func TestNoFaultOfOursEndsACallThatTalksOrHolds(t *testing.T) {
	for _, holds := range []bool{false, true} {
		throughEachFault(t, func(w *world, begin, outlast func()) {
			a, b := w.connect(w.phone("100"), outside, w.carrier("first"))
			if holds {
				a.Hold(true)
			}
			w.wait(6 * time.Second)
			begin()
			outlast()
			w.wait(time.Minute)
			if holds {
				a.Hold(false)
			}
			w.talks(a, b)
		})
	}
}

func TestNoFaultOfOursKeepsAByeFromItsEnd(t *testing.T) {
	throughEachFault(t, func(w *world, begin, outlast func()) {
		a, b := w.connect(w.phone("100"), outside, w.carrier("first"))
		w.wait(6 * time.Second)
		a.HangUp()
		w.wait(latency - time.Millisecond)
		w.ends[1].broken = w.ends[1].Flow
		w.wait(2 * time.Millisecond)
		w.ends[1].broken.Local = netip.AddrPort{}
		begin()
		outlast()
		expect(w, "the carrier's call", b.State, calltest.Down)
	})
}

func TestAHangUpInAnyFaultOfOursClearsTheOtherEnd(t *testing.T) {
	throughEachFault(t, func(w *world, begin, outlast func()) {
		a, b := w.connect(w.phone("100"), outside, w.carrier("first"))
		w.wait(6 * time.Second)
		begin()
		a.HangUp()
		outlast()
		expect(w, "the carrier's call", b.State, calltest.Down)
	})
}

func TestNoFaultOfOursKeepsAnAnswerFromItsCaller(t *testing.T) {
	throughEachFault(t, func(w *world, begin, outlast func()) {
		caller, callee := w.carrier("first"), w.phone("100")
		a := caller.Dial(reception)
		b := w.rings(callee)
		w.wait(time.Second)
		b.Answer()
		w.wait(latency - time.Millisecond)
		caller.broken = caller.Flow
		w.wait(latency + 2*time.Millisecond)
		caller.broken.Local = netip.AddrPort{}
		begin()
		outlast()
		w.talks(a, b)
	})
}

func TestNobodyIsRungForACallerWhoLeftInAFaultOfOurs(t *testing.T) {
	throughEachFault(t, func(w *world, begin, outlast func()) {
		first, next := w.phone("101"), w.phone("102")
		a := w.phone("100").Dial("201")
		b := w.rings(first)
		w.wait(time.Second)
		begin()
		a.HangUp()
		outlast()
		expect(w, "the first member's call", b.State, calltest.Down)
		expect(w, "that the next member rings", slices.ContainsFunc(next.Calls, func(c *calltest.Call) bool { return c.State != calltest.Down }), false)
	})
}

func TestAnEndThatIsGoneIsClearedThoughItsServerNeverReachesAnother(t *testing.T) {
	scripted(t, func(w *world) {
		a, _ := w.connect(w.phone("100"), outside, w.carrier("first"))
		w.wait(6 * time.Second)
		w.cutUplink(time.Hour)
		w.ends[0].Off, w.ends[1].Off = true, true
		w.wait(12 * time.Minute)
		expect(w, "the cause", w.recordOf(a).Cause, "vanished")
	})
}

func TestAnEndIsNotGivenUpAsUnfoundForATimeInWhichNobodyListened(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		desk.silent = true
		a, _ := w.connect(desk, outside, w.carrier("first"))
		w.suspend(7 * time.Second)
		w.wait(7 * time.Second)
		w.feed(w.calls()[0], call.Reported{Report: media.Report{Anchor: a.Server.Anchor, At: w.now, Unfound: 7 * time.Second}})
		w.wait(time.Second)
		expect(w, "the call", a.State, calltest.Up)
	})
}
