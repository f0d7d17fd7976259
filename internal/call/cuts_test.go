package call_test

import (
	"bytes"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/cluster"
	"stayline/internal/media"
	"stayline/internal/sip"
)

func (w *world) findEnds(found cluster.Ends) {
	for inc, server := range w.view.Servers {
		server.Ends = found
		w.view.Servers[inc] = server
	}
}

// cutUplink loses all that the ends send, and with bothWays what they are sent. The servers keep the store, and find the cut after a moment.
func (w *world) cutUplink(length time.Duration, bothWays bool) {
	since, ends := w.now, slices.DeleteFunc(slices.Clone(w.ends), func(e *end) bool { return e.silent })
	cut := func(lost bool) {
		for _, e := range w.ends {
			if e.broken = e.Flow; !lost || !bothWays {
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
		w.after(2*time.Second, func() { w.findEnds(cluster.ManySilent) })
	}
	w.after(length, func() {
		cut(false)
		w.garble = nil
		w.findEnds(cluster.InTouch)
	})
	w.after(length+200*time.Millisecond, func() {
		for _, h := range w.calls() {
			w.feed(h, call.Unreached{IPs: slices.Collect(maps.Keys(w.view.Addresses)), Since: since, Until: since.Add(length)})
		}
	})
}

var ourFaults = map[string]func(*world, time.Duration){
	"survived": (*world).suspend, "inherited": (*world).crash,
	"cut":  func(w *world, d time.Duration) { w.cutUplink(d, true) },
	"deaf": func(w *world, d time.Duration) { w.cutUplink(d, false) },
}

// throughEachFault plays a script with each fault that keeps all ends from the cluster, for 1 s to 5 minutes. The script gets a
// function that begins the fault, and one that waits until the cluster has had its time after it.
func throughEachFault(t *testing.T, script func(w *world, begin, outlast func())) {
	for name, fault := range ourFaults {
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
		// The ACK of a response that cannot be heard must presume a 200.
		w.ends[0].Faults = slices.DeleteFunc(w.ends[0].Faults, func(f string) bool { return strings.HasSuffix(f, "the ACK of a 481 has its own branch") })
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
		w.cutUplink(time.Hour, true)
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

func TestAPhoneWhoseNATForgotItInAnOutageIsClearedOnceItCanBeReached(t *testing.T) {
	throughEachOutage(t, func(w *world, stop func(time.Duration)) {
		desk := w.phone("100")
		a, b := w.connect(desk, outside, w.carrier("first"))
		stop(33 * time.Second)
		desk.broken = desk.Flow
		w.wait(35 * time.Second)
		b.HangUp()
		w.wait(time.Minute)
		desk.broken.Local = netip.AddrPort{}
		w.wait(5 * time.Second)
		expect(w, "the phone's call", a.State, calltest.Down)
	})
}

func TestAProbeThatWaitsInAConnectionThroughACutBringsNoReinvite(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		desk.Flow.Transport = sip.TCP
		desk.flows = []sip.Flow{desk.Flow}
		w.connect(desk, outside, w.carrier("first"))
		w.wait(6 * time.Second)
		w.cutUplink(6*time.Second, false)
		w.findEnds(cluster.ManySilent)
		w.wait(5 * time.Second)
		expect(w, "the phone's probes", len(desk.Requests(sipgo.OPTIONS)), 1)
		expect(w, "the phone's re-INVITEs", len(desk.Requests(sipgo.INVITE)), 0)
		w.wait(time.Minute)
	})
}

func TestAnHeirRingsNobodyAnewAfterALongOutage(t *testing.T) {
	scripted(t, func(w *world) {
		callee := w.phone("101")
		w.phone("100").Dial("101")
		w.rings(callee).Progress(false)
		w.wait(time.Second)
		var plain int
		w.delayed = func(data []byte) bool {
			if bytes.HasPrefix(data, []byte("INVITE ")) && !bytes.Contains(data, []byte("Require: x-cancelled")) {
				plain++
			}
			return false
		}
		w.crash(40 * time.Second)
		w.wait(41 * time.Second)
		expect(w, "the INVITEs that could ring a phone", plain, 0)
	})
}

func TestAnAnswerInAShortFaultOfOursOutlastsTheRingTime(t *testing.T) {
	for name, fault := range ourFaults {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				callee := w.phone("121")
				a := w.phone("100").Dial("121")
				b := w.rings(callee)
				fault(w, 10*time.Second)
				w.wait(time.Second)
				b.Answer()
				w.wait(12 * time.Second)
				w.talks(a, b)
			})
		})
	}
}

func TestNoFaultOfOursTimesAMenuOut(t *testing.T) {
	throughEachFault(t, func(w *world, begin, outlast func()) {
		w.withMenus()
		a := w.carrier("second").Dial(mainNumber)
		noneRang := w.decoys("102")
		w.wait(time.Second)
		begin()
		outlast()
		noneRang()
		expect(w, "the call", a.State, calltest.Up)
	})
}

func TestAnEndThatIsHeardIsAskedWhetherItsServerIsCutOff(t *testing.T) {
	scripted(t, func(w *world) {
		desk, carrier := w.phone("100"), w.carrier("first")
		_, b := w.connect(desk, outside, carrier)
		w.wait(6 * time.Second)
		desk.Off = true
		w.wait(2 * time.Second)
		w.findEnds(cluster.FewSilent)
		w.until(6*time.Second, func() bool { return len(carrier.Requests(sipgo.INVITE)) > 1 })
		expect(w, "the carrier's INVITEs", len(carrier.Requests(sipgo.INVITE)), 2)
		w.wait(40 * time.Second) // Its server goes on probing the phone in vain.
		expect(w, "the carrier's call", b.State, calltest.Down)
	})
}

// No server finds itself cut off. Only the trunk's probes fail.
func TestACarrierGetsItsByeAfterACutOfAnIdleFixedServer(t *testing.T) {
	for _, length := range []time.Duration{33 * time.Second, 45 * time.Second, 5 * time.Minute} {
		play(t, crashFixed, -1, func(w *world) {
			carrier := w.carrier("first")
			a, b := w.connect(w.phone("100"), outside, carrier)
			findHost := func(health cluster.Health) {
				w.view.Trunks = map[string]cluster.Trunk{"first": {Hosts: []cluster.TrunkHost{{Remote: carrier.Flow.Remote, Health: health}}}}
			}
			carrier.Off = true
			a.HangUp()
			w.after(23*time.Second, func() { findHost(cluster.HostDown) })
			w.wait(length)
			carrier.Off = false
			findHost(cluster.HostUp)
			w.wait(5 * time.Second)
			expect(w, "that the carrier has had a BYE", len(carrier.Requests(sipgo.BYE)) > 0, true)
			w.clears(a, b)
		})
	}
}

// A server whose ends have all gone cannot tell that from a cut, which it waits out for minutes.
func TestRecordDoesNotWaitOutACutForACalleeThatNeverResponded(t *testing.T) {
	scripted(t, func(w *world) {
		w.phone("100").Off = true
		a := w.carrier("first").Dial(reception)
		w.wait(time.Second)
		a.HangUp()
		w.wait(5 * latency)
		w.cutUplink(2*time.Minute, true)
		w.wait(40 * time.Second)
		if len(w.records) != 1 {
			t.Fatalf("%d records", len(w.records))
		}
		expect(w, "that its leg has a doubt", w.records[0].Legs[1].DoubtMS > 0, true)
		w.wait(2 * time.Minute)
	})
}

func TestRecordOfACallThatRangAsTheClusterStoppedForHoursComesSoon(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		a := w.carrier("first").Dial(reception)
		w.rings(desk)
		desk.Off = true
		w.crash(3 * time.Hour)
		w.findEnds(cluster.ManySilent)
		w.wait(3*time.Hour + time.Minute)
		expect(w, "the records", len(w.records), 1)
		w.findEnds(cluster.InTouch)
		a.HangUp()
		w.wait(2 * time.Minute)
	})
}
