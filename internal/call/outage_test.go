package call_test

import (
	"bytes"
	"testing"
	"time"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/cluster"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
)

func TestEndMissingSinceALongOutageIsBilledToItsStart(t *testing.T) {
	for _, suspended := range []bool{false, true} {
		for _, returns := range []bool{false, true} {
			scripted(t, func(w *world) {
				desk := w.phone("100")
				a, b := w.connect(desk, outside, w.carrier("first"))
				w.wait(20 * time.Second)
				began := w.now
				a.State, desk.Off = calltest.Down, true // Its BYE is lost.
				if suspended {
					w.suspend(40 * time.Second)
				} else {
					w.crash(40 * time.Second)
				}
				w.wait(50 * time.Second)
				w.crash(gap)
				w.wait(5 * time.Second)
				if returns {
					desk.Off = false
					w.clears(b)
				} else {
					b.HangUp()
				}
				r := w.recordOf(a)
				near(w, "the end's distance from the outage", r.EndedAt.Sub(began).Milliseconds(), 0)
				desk.Off = false
			})
		}
	}
}

func TestLegIsNotBilledForAnOutageThatItWasNotSeenToOutlive(t *testing.T) {
	scripted(t, func(w *world) {
		desk, carrier := w.phone("100"), w.carrier("first")
		a, b := w.connect(desk, outside, carrier)
		a.State, desk.Off = calltest.Down, true // Its BYE is lost.
		w.wait(10 * time.Second)
		began := w.now
		b.State, carrier.Off = calltest.Down, true
		w.suspend(40 * time.Second)
		desk.Off = false
		w.wait(41 * time.Second)
		r := w.recordOf(a)
		near(w, "the carrier's leg", r.Legs[1].BillableMS, began.Sub(*r.AnsweredAt))
		carrier.Off = false
	})
}

func TestEndThatAnswersAfterALongOutageIsBilledToItsBye(t *testing.T) {
	scripted(t, func(w *world) {
		desk, carrier := w.phone("100"), w.carrier("first")
		desk.silent, carrier.silent = true, true
		a, _ := w.connect(desk, outside, carrier)
		w.suspend(10 * time.Second)
		w.wait(10*time.Second + 5*latency)
		a.HangUp()
		went := w.now
		near(w, "the end's distance from the BYE", w.recordOf(a).EndedAt.Sub(went).Milliseconds(), 0)
	})
}

func TestCalleeIsSoonFreedOfACallerWhoKnowsNoDialog(t *testing.T) {
	scripted(t, func(w *world) {
		w.callerNeverHasThe200(true, 1)
	})
}

func TestTransferWhoseEndsAllLeftInAnOutageRingsNobodyAndEndsAtItsStart(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		a, b := w.connect(w.carrier("first"), reception, desk)
		c, d := w.connect(desk, "101", w.phone("101"))
		b.TransferTo(c)
		w.wait(latency + time.Millisecond)
		began := w.now
		w.crash(40 * time.Second)
		a.State, b.State, c.State, d.State = calltest.Down, calltest.Down, calltest.Down, calltest.Down // Their BYEs are lost.
		w.wait(45 * time.Second)
		for _, caller := range []*calltest.Call{a, c} {
			near(w, "the end's distance from the outage", w.recordOf(caller).EndedAt.Sub(began).Milliseconds(), 0)
		}
		expect(w, "the desk's calls", len(desk.Calls), 2)
	})
}

func TestByeThatDiedWithAHolderOfUnknownLastHeartbeatIsBilledToTheLoss(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		a, _ := w.connect(desk, outside, w.carrier("first"))
		w.wait(8 * time.Second)
		a.State = calltest.Down // Its BYE went to the holder.
		lost := w.now
		w.wait(gap)
		w.move(desk.Flow.Local.Addr())
		near(w, "the end's distance from the loss", w.recordOf(a).EndedAt.Sub(lost).Milliseconds(), 0)
	})
}

func TestEndThatHoldsThroughATakeoverIsBilledToALaterOutage(t *testing.T) {
	for _, bye := range []bool{true, false} {
		scripted(t, func(w *world) {
			desk := w.phone("100")
			desk.OnRequest = refusePulses
			a, b := w.connect(w.carrier("first"), reception, desk)
			w.crash(gap)
			w.after(gap, func() { b.Hold(true) })
			held := w.now.Add(gap)
			w.wait(2 * time.Second)
			went := w.now
			if w.crash(10 * time.Second); bye {
				b.HangUp() // Its BYE is lost until after its 481.
			} else {
				b.State, went = calltest.Down, held // The same comes from one that went then.
			}
			w.wait(12 * time.Second)
			near(w, "the end's distance from its last sign", w.recordOf(a).EndedAt.Sub(went).Milliseconds(), 0)
		})
	}
}

// callerNeverHasThe200 checks that such a call is cleared and not billed, after so many takeovers 10 s apart.
func (w *world) callerNeverHasThe200(reachable bool, takeovers int) {
	desk := w.phone("100")
	a := desk.Dial(outside)
	b := w.rings(w.carrier("first"))
	desk.Off = true
	b.Answer()
	w.wait(time.Second)
	a.State, desk.Calls, desk.Off = calltest.Down, nil, !reachable // It has given up, and never had the 200.
	for range takeovers {
		w.crash(gap)
		w.wait(10 * time.Second)
	}
	desk.Calls = append(desk.Calls, a)
	expect(w, "the carrier's call is over", b.State == calltest.Down, true)
	near(w, "the billed time", w.recordOf(a).BillableMS, 0)
}

func TestCallerThatKnowsNoDialogIsClearedAsSoonThoughItsAddressKeepsMoving(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		a := desk.Dial(outside)
		b := w.rings(w.carrier("first"))
		desk.Off = true
		b.Answer()
		w.wait(time.Second)
		a.State, desk.Calls, desk.Off = calltest.Down, nil, false
		w.lose(" 1 ACK\r\n")
		for range 10 {
			w.move(desk.Flow.Local.Addr())
			w.wait(time.Second)
		}
		desk.Calls = append(desk.Calls, a)
		expect(w, "the carrier's call is over", b.State == calltest.Down, true)
	})
}

func TestSilentEndThatHangsUpAtAServerWhichIsCutOffAndThenDrainedIsBilledUntilThen(t *testing.T) {
	for _, bye := range []bool{true, false} {
		scripted(t, func(w *world) {
			desk := w.phone("100")
			desk.silent = true
			a, _ := w.connect(desk, outside, w.carrier("first"))
			connected := w.now.Add(-time.Second) // They have talked for so long.
			w.wait(8 * time.Second)
			went := w.now
			if w.lose("BYE sip:"); bye {
				a.HangUp()
			} else {
				a.State, went = calltest.Down, connected // The same comes from one that went then.
			}
			w.wait(1700 * time.Millisecond)
			w.garble = nil
			holder := w.view.Servers[1]
			holder.Ends = cluster.ManySilent
			w.view.Servers[1] = holder
			w.feed(w.calls()[0], call.Moved{IP: desk.Flow.Local.Addr(), Planned: true})
			if !bye {
				w.wait(9 * time.Second) // The record waits for one.
			}
			near(w, "the end's distance from its last sign", w.recordOf(a).EndedAt.Sub(went).Milliseconds(), 0)
		})
	}
}

func TestCalleeIsNotRungForACallerWhoseConnectionLeftWithAFixedAddress(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.addEnd("100", "acme.test", auth.Caller{Tenant: "acme", Extension: "100"}, 2)
		desk.Flow.Transport = sip.TCP
		a := desk.Dial(outside)
		b := w.rings(w.carrier("first"))
		w.wait(time.Second)
		drained := w.view.Addresses[desk.Flow.Local.Addr()]
		drained.Fixed, drained.Planned, drained.Holder = true, true, 1
		w.view.Addresses[drained.IP], a.State, desk.Off = drained, calltest.Down, true
		w.feed(w.calls()[0], call.Moved{IP: drained.IP, Planned: true})
		w.wait(time.Second)
		expect(w, "the callee", b.State, calltest.Down)
	})
}

func TestCallerWhoseAnswerIsOvertakenByOurByeIsCleared(t *testing.T) {
	scripted(t, func(w *world) {
		a := w.phone("100").Dial("101")
		b := w.rings(w.phone("101"))
		w.delayed = func(data []byte) bool { return bytes.HasPrefix(data, []byte("SIP/2.0 200")) }
		b.Answer()
		w.wait(4 * latency)
		w.feed(w.calls()[0], call.Resumed{Since: w.now}) // Its ACK may have been lost, so the BYE does not wait for it.
		b.HangUp()
		w.wait(3 * time.Second)
		expect(w, "the caller's state", a.State, calltest.Down)
	})
}
