package call_test

import (
	"bytes"
	"testing"
	"time"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/media"
)

// The carrier sends early media, so the caller's audio shows nothing about the 200.
func TestCallerWithEarlyMediaIsBilledOnlyFromThe200ThatItHad(t *testing.T) {
	for _, arrives := range []bool{false, true} {
		scripted(t, func(w *world) {
			desk, carrier := w.phone("100"), w.carrier("first")
			a := desk.Dial(outside)
			b := w.rings(carrier)
			b.Progress(false)
			w.wait(time.Second)
			desk.Off = true
			b.Answer()
			w.wait(3 * time.Second)
			w.feed(w.calls()[0], call.Reported{Report: media.Report{Anchor: w.calls()[0].anchors[0].Anchor, At: w.now, Heard: true}})
			want := time.Duration(0)
			if arrives {
				desk.Off = false
				w.await("the 200", func() bool { return a.State == calltest.Up })
				from := w.now
				w.wait(10 * time.Second)
				want = w.now.Sub(from)
			}
			b.HangUp()
			near(w, "the billed time", w.recordOf(a).BillableMS, want)
			desk.Off = false
		})
	}
}

func TestEndThatVanishedBeforeATakeoverIsNotBilledUntilIt(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		a, b := w.connect(desk, outside, w.carrier("first"))
		w.wait(7 * time.Second)
		went := w.now
		desk.Off = true
		w.wait(8 * time.Second)
		w.crash(gap)
		w.until(time.Minute, func() bool { return b.State == calltest.Down })
		near(w, "the end's distance from the last packet", w.recordOf(a).EndedAt.Sub(went).Milliseconds(), 0)
	})
}

// The silent end can show that it outlived the outage only by answering, and only after the other has hung up.
func TestRecordWaitsForASilentEndThroughAnotherTakeover(t *testing.T) {
	scripted(t, func(w *world) {
		desk, carrier := w.phone("100"), w.carrier("first")
		desk.silent = true
		a, b := w.connect(desk, outside, carrier)
		desk.Off = true
		w.crash(10 * time.Second)
		w.wait(12 * time.Second)
		went := w.now
		b.HangUp()
		w.wait(time.Second)
		expect(w, "the records", len(w.records), 0)
		expect(w, "that the period is complete", w.calls()[0].machine.Summary().Ended, false)
		w.crash(gap)
		desk.Off = false
		near(w, "the end's distance from the BYE", w.recordOf(a).EndedAt.Sub(went).Milliseconds(), 0)
		w.clears(a)
	})
}

func TestByeToASilentCarrierThatIgnoresProbesWaitsOnlyBriefly(t *testing.T) {
	scripted(t, func(w *world) {
		carrier := w.carrier("first")
		carrier.silent = true
		w.garble = func(data []byte) []byte {
			if bytes.Contains(data, []byte(" OPTIONS\r\n")) {
				return nil
			}
			return data
		}
		a, b := w.connect(w.phone("100"), outside, carrier)
		w.suspend(3 * time.Second)
		w.wait(6 * time.Second)
		a.HangUp()
		expect(w, "that the carrier is cleared", w.until(3*time.Second, func() bool { return b.State == calltest.Down }), true)
	})
}
