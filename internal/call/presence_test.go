package call_test

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/media"
	"stayline/internal/sip"
)

// answersAll has an end's stack, or a proxy before it, give one status to the methods whatever their dialog.
func (e *end) answersAll(status int, methods ...sipgo.RequestMethod) {
	e.OnRequest = func(req *sipgo.Request) (int, string) {
		if slices.Contains(methods, req.Method) {
			return status, ""
		}
		return 0, ""
	}
}

func (w *world) endsAt(a *calltest.Call, want time.Time) {
	w.t.Helper()
	near(w, "the end's distance from when it left", w.recordOf(a).EndedAt.Sub(want).Milliseconds(), 0)
}

func TestProxysRefusalDoesNotShowThatAnEndIsThere(t *testing.T) {
	for _, status := range []int{401, 403, 405, 407, 480, 486, 500, 501, 503, 603} {
		for _, outage := range []time.Duration{0, 17 * time.Second} {
			scripted(t, func(w *world) {
				carrier := w.carrier("first")
				a, b := w.connect(w.phone("100"), outside, carrier)
				w.wait(3 * time.Second)
				went := w.now
				b.State = calltest.Down // Its BYE is lost.
				if carrier.answersAll(status, sipgo.OPTIONS, sipgo.INVITE, sipgo.BYE); outage > 0 {
					w.suspend(outage)
				}
				w.wait(outage + 70*time.Second)
				expect(w, "that it is not flooded with probes", len(carrier.Got) < 100, true)
				w.crash(gap)
				w.wait(5 * time.Second)
				a.HangUp()
				w.endsAt(a, went)
			})
		}
	}
}

func TestSilentEndThatRefusesOptionsIsBilledInFull(t *testing.T) {
	scripted(t, func(w *world) {
		carrier := w.carrier("first")
		carrier.silent = true
		a, _ := w.connect(w.phone("100"), outside, carrier)
		carrier.answersAll(405, sipgo.OPTIONS)
		w.suspend(5 * time.Second)
		w.wait(100 * time.Second)
		a.HangUp()
		w.endsAt(a, w.now)
	})
}

// The end leaves unheard, and its stack goes on accepting OPTIONS, or BYE too.
func TestA200ForAnyDialogDoesNotShowThatAnEndIsThere(t *testing.T) {
	lenient := []sipgo.RequestMethod{sipgo.OPTIONS, sipgo.BYE}
	for _, c := range []struct {
		name            string
		methods         []sipgo.RequestMethod
		outage, talksOn time.Duration
	}{
		{"in an outage", lenient, 9 * time.Second, 20 * time.Second},
		{"in an outage in which the other end hangs up too", lenient, 9 * time.Second, 8 * time.Second},
		{"with no fault", lenient[:1], 0, 50 * time.Second},
		{"with no fault, until a re-INVITE finds out", lenient, 0, 10 * time.Minute},
	} {
		t.Run(c.name, func(t *testing.T) {
			scripted(t, func(w *world) {
				carrier := w.carrier("first")
				a, b := w.connect(w.phone("100"), outside, carrier)
				w.wait(3 * time.Second)
				went := w.now
				b.State = calltest.Down
				if carrier.answersAll(200, c.methods...); c.outage > 0 {
					w.suspend(c.outage)
				}
				if w.after(c.talksOn, a.HangUp); c.talksOn < c.outage {
					w.after(c.outage, func() { w.feed(w.calls()[0], call.HangUp{}) })
				}
				w.wait(c.talksOn)
				w.endsAt(a, went)
			})
		})
	}
}

func TestOptionsCountIfTheStackTellsDialogsApart(t *testing.T) {
	scripted(t, func(w *world) {
		carrier := w.carrier("first")
		carrier.silent = true
		a, b := w.connect(w.phone("100"), outside, carrier)
		w.until(time.Hour, func() bool { return len(carrier.Requests(sipgo.OPTIONS)) == 3 })
		probed := w.now
		w.wait(5 * time.Second)
		b.State = calltest.Down
		a.HangUp()
		w.endsAt(a, probed)
	})
}

func TestByeAfterItsHoldersAbsenceIsBilledToTheStartOfThat(t *testing.T) {
	scripted(t, func(w *world) {
		carrier := w.carrier("first")
		carrier.silent = true
		a, b := w.connect(w.phone("100"), outside, carrier)
		w.wait(5 * time.Second)
		went := w.now
		bye := w.intercept(carrier, b.HangUp)
		w.wait(18 * time.Second)
		bye.At, bye.Late, bye.After = w.now, true, call.Outage{From: went, To: w.now.Add(-time.Second)}
		w.feed(w.calls()[0], bye)
		w.endsAt(a, went)
	})
}

func TestSilenceCountsOnlyWithinTheBill(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		a := desk.Dial(outside)
		b := w.rings(w.carrier("first"))
		desk.Off = true
		b.Answer()
		w.wait(100 * time.Millisecond)
		w.suspend(10 * time.Second)
		w.wait(10 * time.Second)
		desk.Off = false
		w.talks(a, b)
		w.wait(5 * time.Second)
		w.suspend(3 * time.Second)
		w.wait(8 * time.Second)
		a.State, desk.Off = calltest.Down, true
		for range 2 {
			w.suspend(4 * time.Second)
			w.wait(6 * time.Second)
		}
		desk.Off = false
		near(w, "the silence", w.recordOf(a).SilentMS, 3*time.Second)
	})
}

func TestSilentEndWhoseConnectionIsLostInADrainIsBilledUntilThen(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		desk.silent, desk.Flow.Transport, desk.flows[0].Transport = true, sip.TCP, sip.TCP
		a, b := w.connect(desk, outside, w.carrier("first"))
		w.wait(10 * time.Second)
		moved := w.now
		a.State, desk.Off = calltest.Down, true
		w.feed(w.calls()[0], call.Moved{IP: desk.Flow.Local.Addr(), Planned: true})
		w.wait(2 * time.Second)
		w.feed(w.calls()[0], call.FlowFailed{Flow: desk.Flow})
		b.HangUp()
		w.wait(40 * time.Second)
		w.endsAt(a, moved)
		desk.Off = false
	})
}

// The first heir gave the end a new Contact, and was lost before it saved the 200.
func TestByeToTheContactOfAnUnsavedReinviteIsDatedByItsArrival(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		desk.silent = true
		a, _ := w.connect(desk, outside, w.carrier("first"))
		w.wait(2 * time.Second)
		var kept []call.Event
		send := desk.Send
		desk.Send = func(flow sip.Flow, data []byte) {
			kept = append(kept, call.Received{Message: parse(w.t, string(data)), Flow: flow, At: w.now})
		}
		for ip, address := range w.view.Addresses {
			address.Fixed = true
			w.view.Addresses[ip] = address
		}
		w.strike(crashFixed)
		w.wait(gap + 100*time.Millisecond)
		w.crash(20 * time.Second)
		w.wait(10 * time.Second)
		went := w.now
		a.HangUp()
		w.wait(10*time.Second + time.Millisecond)
		desk.Send = send
		for _, event := range kept {
			w.feed(w.calls()[0], event)
		}
		w.endsAt(a, went)
	})
}

// A drain gives the end the owner's address in a 200, and that address is then lost for a while.
func TestEndThatWasGivenAnotherContactIsNotBilledUntilALateBye(t *testing.T) {
	scripted(t, func(w *world) {
		carrier := w.carrier("first")
		carrier.silent, carrier.Flow.Local = true, address(2)
		a := carrier.Dial(reception)
		b := w.rings(w.phone("100"))
		server, leaving := w.view.Servers[2], w.view.Addresses[address(2).Addr()]
		server.Draining, leaving.Fixed = true, true
		w.view.Servers[2], w.view.Addresses[leaving.IP] = server, leaving
		w.lose(" ACK\r\n")
		b.Answer()
		w.wait(100 * time.Millisecond)
		went := w.now
		bye := w.intercept(carrier, a.HangUp)
		w.wait(time.Second)
		w.feed(w.calls()[0], call.Reported{Report: media.Report{Anchor: a.Server.Anchor, At: w.now, Heard: true, Began: 1050 * time.Millisecond, Quiet: time.Second}})
		w.wait(6500 * time.Millisecond)
		bye.At, bye.Late = w.now, true
		w.feed(w.calls()[0], bye)
		w.endsAt(a, went)
	})
}

// The anchor was frozen too, so only the spacing of the copies tells which is the first.
func TestByeThatLayInAFrozenServersSocketIsBilledToItsFirstCopy(t *testing.T) {
	for apart, first := range map[time.Duration]bool{500 * time.Millisecond: true, 4 * time.Second: false} {
		scripted(t, func(w *world) {
			carrier := w.carrier("first")
			carrier.silent = true
			a, b := w.connect(w.phone("100"), outside, carrier)
			want := w.now
			w.suspend(20 * time.Second)
			w.wait(10 * time.Second)
			bye := w.intercept(carrier, b.HangUp)
			if bye.Late = true; first {
				want = bye.At
			}
			w.wait(10*time.Second + time.Millisecond)
			w.feed(w.calls()[0], bye)
			bye.At = bye.At.Add(apart)
			w.feed(w.calls()[0], bye)
			w.endsAt(a, want)
		})
	}
}

func TestCallerThatGivesNoSignHearsNothingUntilItDoes(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		desk.silent = true
		a := desk.Dial(outside)
		w.lose(" ACK\r\n")
		w.rings(w.carrier("first")).Answer()
		for _, c := range []struct {
			after time.Duration
			muted bool
		}{{time.Second, false}, {time.Second, true}, {2 * time.Second, false}} {
			w.wait(c.after)
			anchor, _ := w.anchorOf(a)
			if expect(w, "that it is muted", anchor.Mute, c.muted); c.muted {
				w.garble = nil
			}
		}
	})
}

func TestALateAckLetsItsCallerHearBeforeItIsSaved(t *testing.T) {
	w := newWorld(t, none, -1)
	desk := w.phone("100")
	desk.silent = true
	desk.Dial(outside)
	w.lose(" ACK\r\n")
	w.rings(w.carrier("first")).Answer()
	w.wait(2 * time.Second)
	ack := w.intercept(desk, func() {
		w.garble = nil
		w.wait(3 * time.Second)
	})
	expect(w, "that its anchor opens at once", w.calls()[0].machine.Step(w.env(), ack).FirstAudio, true)
}

// An heir would grant the same SRTP indexes again.
func TestALateSignOpensNoAnchorBeforeItsGrantIsSaved(t *testing.T) {
	for _, wantsLane := range []bool{false, true} {
		w := newWorld(t, none, -1)
		desk := w.phone("100")
		desk.silent = true
		a := desk.Dial(outside)
		w.lose(" ACK\r\n")
		w.rings(w.carrier("first")).Answer()
		w.wait(2 * time.Second)
		anchor, _ := w.anchorOf(a)
		sent := media.Sent{Key: 1, Sender: 1, Wants: [media.Lanes]media.Want{{Lane: wantsLane, RTP: true}}}
		report := media.Report{Anchor: anchor.Anchor, At: w.now, Heard: true, Packets: 5, Began: 100 * time.Millisecond, Listened: 2 * time.Second, Sent: sent}
		expect(w, "that its anchor opens at once", w.calls()[0].machine.Step(w.env(), call.Reported{Report: report}).FirstAudio, !wantsLane)
	}
}

func TestALastHoldersPartingReportUndoesNothingThatItsHeirHasLearnt(t *testing.T) {
	w := newWorld(t, none, -1)
	a, _ := w.connect(w.phone("100"), outside, w.carrier("first"))
	w.wait(time.Second)
	before, _ := w.anchorOf(a)
	h := w.calls()[0]
	h.machine.Step(w.env(), call.Reported{Report: media.Report{
		Anchor: before.Anchor, At: w.now, Heard: true, Parting: true, Learnt: media.Learnt{SSRC: 7}, Sent: media.Sent{Key: 1, Sender: 1, Own: 1},
	}})
	expect(w, "that an anchor has it", slices.ContainsFunc(h.machine.Anchors(), func(spec media.Spec) bool { return spec.Learnt.SSRC == 7 }), false)
}

func TestCallerWhoseSignStillWaitsGoesOnHearing(t *testing.T) {
	w := newWorld(t, none, -1)
	desk := w.phone("100")
	desk.silent = true
	desk.Dial(outside)
	w.lose(" ACK\r\n")
	w.rings(w.carrier("first")).Answer()
	w.wait(100 * time.Millisecond)
	h, waitsSince := w.calls()[0], w.now
	muted := func(spec media.Spec) bool { return spec.Mute }
	for range 3 { // Each follows a slow save for an event that is ahead of the ACK.
		w.now = w.now.Add(time.Second)
		env := w.env()
		env.Backlog = w.now.Sub(waitsSince)
		h.machine.Step(env, call.Tick{})
		expect(w, "that it is muted while events wait", slices.ContainsFunc(h.machine.Anchors(), muted), false)
	}
	h.machine.Step(w.env(), call.Tick{})
	expect(w, "that it is muted once none of them was a sign", slices.ContainsFunc(h.machine.Anchors(), muted), true)
}

func TestSilentPhoneGetsNoReinviteForAShortOutageOrASlowTakeoverByItsOwnServer(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		desk.silent = true
		a, _ := w.connect(desk, outside, w.carrier("first"))
		w.local = []netip.Addr{desk.Flow.Local.Addr()}
		w.suspend(time.Second)
		w.wait(5 * time.Second)
		w.crash(4 * time.Second)
		w.wait(20 * time.Second)
		expect(w, "the re-INVITEs", a.Reinvites, 0)
	})
}

func TestEchoThatOurByeFollowsOutlivesACrash(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		desk.silent = true
		a, b := w.connect(desk, outside, w.carrier("first"))
		w.suspend(10 * time.Second)
		w.wait(10*time.Second + time.Millisecond)
		went := w.now
		w.feed(w.calls()[0], w.intercept(w.ends[1], b.HangUp))
		w.await("our BYE", func() bool { return a.State == calltest.Down })
		w.crash(gap)
		w.endsAt(a, went)
	})
}

func TestSilentPhoneGetsNoReinviteFromItsOwnServerAfterALongOutage(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		desk.silent = true
		a, _ := w.connect(desk, outside, w.carrier("first"))
		w.local = []netip.Addr{desk.Flow.Local.Addr()}
		w.crash(18 * time.Second)
		w.wait(40 * time.Second)
		expect(w, "the re-INVITEs", a.Reinvites, 0)
		a.HangUp()
		w.endsAt(a, w.now)
	})
}

// Its audio spares it a re-INVITE after the outage, and so nothing has shown that its BYE would get through.
func TestEndThatIgnoresOptionsAndMutesLongAfterAnOutageIsBilledToItsBye(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		w.garble = withoutOptions
		a, _ := w.connect(desk, outside, w.carrier("first"))
		for _, muted := range []bool{false, true, false} {
			desk.silent = muted
			w.wait(6 * time.Second)
		}
		w.suspend(9 * time.Second)
		w.wait(20 * time.Second)
		desk.silent = true
		w.wait(6 * time.Second)
		a.HangUp()
		w.endsAt(a, w.now)
	})
}

func TestSilentEndThatWentWithoutAWordIsNotBilledUntilALaterOutage(t *testing.T) {
	scripted(t, func(w *world) {
		carrier := w.carrier("first")
		a, b := w.connect(w.phone("100"), outside, carrier)
		w.wait(2 * time.Second)
		carrier.silent = true
		w.wait(1500 * time.Millisecond)
		went := w.now
		b.State, carrier.Off = calltest.Down, true
		w.wait(8 * time.Second)
		w.suspend(2 * time.Second)
		w.wait(6 * time.Second)
		a.HangUp()
		w.wait(40 * time.Second)
		if billed := w.records[0].EndedAt; billed.After(went) || went.Sub(billed) > 1600*time.Millisecond {
			t.Errorf("it is billed until %v after it went", billed.Sub(went))
		}
	})
}

// The heir's BYE gets 481, since the phone has accepted the lost owner's.
func TestSilentLocalPhoneWhoseOwnerIsLostAsItIsClearedIsBilledInFull(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		desk.silent = true
		a, b := w.connect(desk, outside, w.carrier("first"))
		w.local = []netip.Addr{desk.Flow.Local.Addr()}
		w.wait(10 * time.Second)
		ended := w.now
		b.HangUp()
		w.until(time.Second, func() bool { return a.State == calltest.Down })
		w.crash(gap)
		w.endsAt(a, ended)
	})
}

// Its CANCEL has crossed the 200. It takes no more responses to its INVITE, which it still counts as pending.
func TestCallerThatHasCancelledIsNotBilledForIts491(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		desk.silent = true
		a := desk.Dial(outside)
		b := w.rings(w.carrier("first"))
		w.garble = func(data []byte) []byte {
			if bytes.HasPrefix(data, []byte("ACK ")) || bytes.HasPrefix(data, []byte("BYE ")) {
				return nil
			}
			return data
		}
		b.Answer()
		a.HangUp()
		desk.answersAll(491, sipgo.INVITE)
		w.wait(2 * time.Second)
		w.crash(gap)
		w.wait(15 * time.Second)
		b.State = calltest.Down
		w.feed(w.calls()[0], call.HangUp{})
		w.garble = nil
		w.wait(10 * time.Second)
		near(w, "the billed time", w.recordOf(a).BillableMS, 0)
	})
}

// Its BYE may go to the address that is gone, so only probes show that it is there.
func TestMutedEndThatHasLostItsAddressAndAcceptsAnyOptionsIsBilledInFull(t *testing.T) {
	w := newWorld(t, crashFixed, -1)
	desk := w.phone("100")
	desk.silent = true
	a, b := w.connect(desk, outside, w.carrier("first"))
	desk.answersAll(200, sipgo.OPTIONS)
	w.strike(crashFixed)
	w.wait(20 * time.Second)
	ended := w.now
	b.HangUp()
	if short := ended.Sub(w.recordOf(a).EndedAt); short.Abs() > time.Second {
		t.Errorf("the bill is %v short", short)
	}
}

func TestSilentCarrierThatIgnoresOptionsStaysUntilItsTurn(t *testing.T) {
	scripted(t, func(w *world) {
		carrier := w.carrier("first")
		carrier.silent = true
		_, b := w.connect(w.phone("100"), outside, carrier)
		w.garble = withoutOptions
		w.turnEvery, w.lastTurn = time.Second, w.now.Add(2*time.Minute)
		w.crash(gap)
		w.wait(125 * time.Second)
		expect(w, "the carrier", b.State, calltest.Up)
		expect(w, "the re-INVITEs", b.Reinvites, 1)
		w.garble = nil
	})
}

func TestReinviteAfterAnIgnoredOptionsWaitsForTheCarriersTurn(t *testing.T) {
	scripted(t, func(w *world) {
		carrier := w.carrier("first")
		carrier.silent = true
		_, b := w.connect(w.phone("100"), outside, carrier)
		w.garble = withoutOptions
		w.turnEvery, w.lastTurn = time.Second, w.now.Add(2*time.Minute)
		w.wait(2 * time.Minute)
		expect(w, "the re-INVITEs before its turn", b.Reinvites, 0)
		w.wait(5 * time.Second)
		expect(w, "the carrier", b.State, calltest.Up)
		expect(w, "the re-INVITEs", b.Reinvites, 1)
		w.garble = nil
	})
}

// withoutOptions loses every response to OPTIONS.
func withoutOptions(data []byte) []byte {
	if bytes.Contains(data, []byte(" OPTIONS\r\n")) {
		return nil
	}
	return data
}
