package call_test

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/media"
	"stayline/internal/sip"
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
		w.lose(" OPTIONS\r\n")
		a, b := w.connect(w.phone("100"), outside, carrier)
		w.suspend(3 * time.Second)
		w.wait(6 * time.Second)
		a.HangUp()
		expect(w, "that the carrier is cleared", w.until(3*time.Second, func() bool { return b.State == calltest.Down }), true)
	})
}

// Its 200 to our BYE would be its only sign, and is lost with the owner.
func TestQuietEndThatIgnoresOptionsIsBilledInFullWhenItsOwnerIsLostAsItIsCleared(t *testing.T) {
	for _, quiet := range []time.Duration{600 * time.Millisecond, 1200 * time.Millisecond, 4 * time.Second, 7 * time.Second} {
		for step := 1; step < 8; step++ {
			scripted(t, func(w *world) {
				carrier := w.carrier("first")
				w.lose(" OPTIONS\r\n")
				a, _ := w.connect(w.phone("100"), outside, carrier)
				w.wait(3 * time.Second)
				carrier.silent = true
				w.wait(quiet)
				went := w.now
				w.fault, w.faultAt = crashUnsaved, w.steps+step
				a.HangUp()
				w.wait(40 * time.Second)
				near(w, "the end's distance from the BYE", w.recordOf(a).EndedAt.Sub(went).Milliseconds(), 0)
			})
		}
	}
}

// lose has the network drop the ends' messages that contain the text.
func (w *world) lose(text string) {
	w.garble = func(data []byte) []byte {
		if bytes.Contains(data, []byte(text)) {
			return nil
		}
		return data
	}
}

func TestCallerThatNeverAcknowledgesIsBilledFromTheAnswer(t *testing.T) {
	for _, early := range []bool{false, true} {
		for _, silent := range []bool{false, true} {
			scripted(t, func(w *world) {
				desk := w.phone("100")
				desk.silent = silent
				a := desk.Dial(outside)
				b := w.rings(w.carrier("first"))
				if early {
					b.Progress(false)
				}
				w.wait(time.Second)
				w.lose(" ACK\r\n")
				b.Answer()
				w.wait(28 * time.Second)
				a.HangUp()
				near(w, "the billed time", w.recordOf(a).BillableMS, 28*time.Second)
			})
		}
	}
}

func TestMutedEndThatIgnoresOptionsKeepsItsCallAndItsBill(t *testing.T) {
	for muted := 400 * time.Millisecond; muted < 2*time.Minute; muted += 200*time.Millisecond + muted/5 {
		for _, crash := range []bool{false, true} {
			scripted(t, func(w *world) {
				desk := w.phone("100")
				a, b := w.connect(desk, outside, w.carrier("first"))
				w.lose(" OPTIONS\r\n")
				w.wait(time.Second)
				desk.silent = true
				if w.wait(muted); crash {
					w.suspend(3 * time.Second)
					w.wait(3*time.Second + 100*time.Millisecond)
				}
				expect(w, "that the call is up", a.State == calltest.Up, true)
				b.HangUp()
				went := w.now
				near(w, "the end's distance from the BYE", w.recordOf(a).EndedAt.Sub(went).Milliseconds(), 0)
			})
		}
	}
}

func TestEndThatIgnoresOptionsNeedsNoReinviteOnceItsAudioIsBack(t *testing.T) {
	for _, outage := range []func(*world, time.Duration){(*world).suspend, (*world).crash} {
		scripted(t, func(w *world) {
			a, _ := w.connect(w.phone("100"), outside, w.carrier("first"))
			w.local = append(w.local, address(1).Addr())
			w.lose(" OPTIONS\r\n")
			w.wait(10 * time.Second)
			outage(w, 3*time.Second)
			w.wait(time.Minute)
			expect(w, "that the call is up", a.State == calltest.Up, true)
			expect(w, "the re-INVITEs", a.Reinvites, 0)
		})
	}
}

// The desk's BYE is held up between servers, and the carrier hangs up meanwhile.
func TestRecordWaitsForAByeThatIsStillOnItsWay(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		desk.silent = true
		a, b := w.connect(desk, outside, w.carrier("first"))
		w.wait(5 * time.Second)
		var held []call.Event
		send := desk.Send
		desk.Send = func(flow sip.Flow, data []byte) {
			held = append(held, call.Received{Message: parse(w.t, string(data)), Flow: flow, At: w.now})
		}
		went := w.now
		a.HangUp()
		w.wait(3 * time.Second)
		b.HangUp()
		w.wait(time.Second)
		desk.Send = send
		w.feed(w.calls()[0], held[0])
		near(w, "the end's distance from the first BYE", w.recordOf(a).EndedAt.Sub(went).Milliseconds(), 0)
	})
}

// Its anchor's reports stop coming, as when the order that named a new owner was lost.
func TestEndWhoseReportsStopIsStillAsked(t *testing.T) {
	scripted(t, func(w *world) {
		a, b := w.connect(w.phone("100"), outside, w.carrier("first"))
		w.wait(6 * time.Second)
		w.unreported = true
		a.State, b.State = calltest.Down, calltest.Down // Their BYEs are lost.
		expect(w, "that the call has a record", w.until(time.Minute+10*time.Second, func() bool { return len(w.records) > 0 }), true)
	})
}

func TestRecordWaitsForAnEndThatIgnoresOurByeOnlyWhileThatTalks(t *testing.T) {
	for talksOn, waits := range map[time.Duration]time.Duration{0: 2500 * time.Millisecond, 10 * time.Second: 12500 * time.Millisecond, time.Minute: 32500 * time.Millisecond} {
		scripted(t, func(w *world) {
			a, b := w.connect(w.phone("100"), outside, w.carrier("first"))
			w.wait(3 * time.Second)
			desk := w.ends[0]
			desk.hidden, desk.Flow.Remote, desk.flows = true, netip.AddrPortFrom(desk.Flow.Remote.Addr(), 6000), nil
			b.HangUp()
			w.after(talksOn, func() { a.State = calltest.Down })
			expect(w, "that there is a record", w.until(waits, func() bool { return len(w.records) > 0 }), true)
			r := w.records[0]
			near(w, "the billed time", r.BillableMS, 4*time.Second)
			near(w, "the phone's leg", r.Legs[0].BillableMS, 4*time.Second)
			expect(w, "that its doubt covers the rest", r.Legs[0].DoubtMS >= talksOn.Milliseconds(), true)
			expect(w, "that it has a doubt", r.Legs[0].DoubtMS > 0, talksOn > 0)
			desk.hidden = false
		})
	}
}

func TestMutedPhoneThatIsLocalToItsHeirIsLeftAlone(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		a, b := w.connect(desk, outside, w.carrier("first"))
		w.local = []netip.Addr{desk.Flow.Local.Addr()}
		desk.silent = true
		got := len(desk.Got)
		w.crash(gap)
		w.wait(8 * time.Second)
		expect(w, "the messages to the phone", len(desk.Got), got)
		b.HangUp()
		went := w.now
		near(w, "the end's distance from the BYE", w.recordOf(a).EndedAt.Sub(went).Milliseconds(), 0)
	})
}

// A BYE would have come on the connection, which outlives the fault.
func TestSilentEndThatWentWithoutAByeOnItsConnectionIsNotBilledUntilALaterFault(t *testing.T) {
	for name, goes := range map[string]func(*end, *calltest.Call){
		"it has no power":           func(desk *end, _ *calltest.Call) { desk.Off = true },
		"it has forgotten the call": func(_ *end, c *calltest.Call) { c.State = calltest.Down },
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				desk := w.phone("100")
				desk.silent, desk.Flow.Transport, desk.flows[0].Transport = true, sip.TCP, sip.TCP
				a, b := w.connect(desk, outside, w.carrier("first"))
				went := w.now
				goes(desk, a)
				w.wait(20 * time.Second)
				w.crash(gap)
				w.until(3*time.Minute, func() bool { return b.State == calltest.Down && len(w.records) > 0 })
				if ended := w.recordOf(a).EndedAt; ended.Sub(went) > time.Second {
					w.failf("the call is billed for %v after its phone went", ended.Sub(went))
				}
			})
		})
	}
}

func TestSilentEndWhoseConnectionDiesInAFaultIsBilledUntilThat(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		desk.silent, desk.Flow.Transport, desk.flows[0].Transport = true, sip.TCP, sip.TCP
		a, b := w.connect(desk, outside, w.carrier("first"))
		w.wait(20 * time.Second)
		went := w.now
		w.crash(gap)
		a.State = calltest.Down // Its BYE dies with the connection.
		desk.Flow.Connection++
		desk.flows[0] = desk.Flow
		w.clears(b)
		if short := went.Sub(w.recordOf(a).EndedAt); short.Abs() > time.Second {
			w.failf("the call is billed %v too little", short)
		}
	})
}
