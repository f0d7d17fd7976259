package call_test

import (
	"testing"
	"time"

	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
)

func TestACallRingsOnThroughALongOutage(t *testing.T) {
	throughEachOutage(t, func(w *world, stop func(time.Duration)) {
		a := w.phone("100").Dial("101")
		b := w.rings(w.phone("101"))
		w.wait(time.Second)
		stop(40 * time.Second)
		w.wait(45 * time.Second)
		b.Answer()
		w.talks(a, b)
	})
}

func TestACallIsForwardedAfterALongOutageOnlyIfItsCallerStillWaits(t *testing.T) {
	for _, waits := range []bool{true, false} {
		throughEachOutage(t, func(w *world, stop func(time.Duration)) {
			first, next := w.phone("101"), w.phone("102")
			a := w.phone("100").Dial("201")
			b := w.rings(first)
			w.wait(time.Second)
			stop(40 * time.Second)
			if !waits {
				a.State = calltest.Down // Its CANCEL has timed out.
			}
			w.wait(46 * time.Second)
			expect(w, "the first member's call", b.State, calltest.Down)
			expect(w, "that the next member rang", len(next.Calls) > 0, waits)
		})
	}
}

// The callee's answer is in our ACK, which cannot leave in an outage.
func TestACalleeWhoseAnswerAnOutageHoldsUpHasItSoonAfterwards(t *testing.T) {
	throughEachOutage(t, func(w *world, stop func(time.Duration)) {
		a := w.phone("100").DialWith("101", "")
		b := w.rings(w.phone("101"))
		b.Answer()
		w.await("the caller's 200", func() bool { return a.State == calltest.Up })
		stop(14 * time.Second)
		w.wait(14*time.Second - latency)
		expect(w, "that the callee has an answer", b.Server.Anchor.IsValid(), false)
		w.wait(5 * time.Second)
		expect(w, "that they talk", w.hears(a, b) && w.hears(b, a), true)
	})
}

// Some phones accept the question although they have hung up.
func TestNoOutsideNumberIsDialledForACallThatRangThroughALongOutage(t *testing.T) {
	throughEachOutage(t, func(w *world, stop func(time.Duration)) {
		w.provision(func(f *directory.File) { f.Tenants[0].Phones[1].Forward = &directory.Forward{NoAnswer: outside} })
		out, a := w.carrier("first"), w.phone("100").Dial("101")
		w.rings(w.phone("101"))
		w.wait(time.Second)
		stop(40 * time.Second)
		w.wait(4 * time.Minute)
		expect(w, "the carrier's calls", len(out.Calls), 0)
		w.refused(a, 503, "server_lost")
	})
}

func TestACallRingsOnThroughALongOutageThatBeginsInItsTakeover(t *testing.T) {
	scripted(t, func(w *world) {
		callee, a := w.phone("101"), w.phone("100").Dial("101")
		b := w.rings(callee)
		w.wait(time.Second)
		w.crash(gap)
		w.wait(gap + time.Millisecond)
		w.suspend(32 * time.Second)
		w.wait(36 * time.Second)
		b.Answer()
		w.talks(a, b)
	})
}

func TestACallThatRangThroughALongOutageStillReachesAFeatureServersMailbox(t *testing.T) {
	throughEachOutage(t, func(w *world, stop func(time.Duration)) {
		w.provision(func(f *directory.File) {
			office(f)
			f.Tenants[0].Phones[1].Forward = &directory.Forward{NoAnswer: "trunk:pbx/voicemail"}
		})
		pbx := w.carrier("pbx")
		w.phone("100").Dial("101")
		w.rings(w.phone("101"))
		w.wait(time.Second)
		stop(40 * time.Second)
		w.wait(4 * time.Minute)
		expect(w, "the feature server's calls", len(pbx.Calls), 1)
	})
}
