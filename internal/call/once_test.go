package call_test

import (
	"bytes"
	"fmt"
	"math"
	"net/netip"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
)

// intercept returns the request that an end makes, of which no copy then reaches the cluster.
func (w *world) intercept(e *end, act func()) (request call.Received) {
	send, text := e.Send, ""
	e.Send = func(flow sip.Flow, data []byte) {
		if text == "" {
			text, request = string(data), call.Received{Message: parse(w.t, string(data)), Flow: flow, At: w.now}
		} else if text != string(data) {
			send(flow, data)
		}
	}
	act()
	return request
}

// statuses returns the final responses that the call gives to a request.
func (w *world) statuses(request call.Received) (statuses []int) {
	h := w.calls()[0]
	effects := h.machine.Step(w.env(), request)
	for _, m := range effects.Send {
		if res, ok := parse(w.t, string(m.Data)).(*sipgo.Response); ok && !res.IsProvisional() {
			statuses = append(statuses, res.StatusCode)
		}
	}
	w.apply([]*hosted{h}, effects)
	return statuses
}

func TestDigitsThatAreReplayedToAnHeirArriveOnce(t *testing.T) {
	scripted(t, func(w *world) {
		carrier, desk := w.carrier("first"), w.phone("100")
		a, _ := w.connect(carrier, reception, desk)
		w.wait(6 * time.Second)
		var digits []call.Received
		for digit := range 10 {
			digits = append(digits, w.intercept(carrier, func() {
				a.Request(sipgo.INFO, "Content-Type: application/dtmf-relay\r\n", fmt.Sprintf("Signal=%d\r\n", digit))
			}))
			w.statuses(digits[digit])
			w.wait(100 * time.Millisecond)
		}
		w.crash(gap)
		w.wait(gap)
		for _, digit := range digits {
			expect(w, "the responses to the replay", fmt.Sprint(w.statuses(digit)), "[200]")
		}
		w.wait(time.Second)
		expect(w, "the digits", len(desk.Requests(sipgo.INFO)), len(digits))
	})
}

func TestRefusedOfferIsRefusedByAnHeirToo(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		a, _ := w.connect(desk, outside, w.carrier("first"))
		w.wait(6 * time.Second)
		w.lose(" INVITE\r\n") // Our re-INVITE stays open.
		w.move(desk.Flow.Local.Addr())
		w.wait(400 * time.Millisecond)
		update := w.intercept(desk, a.Update)
		expect(w, "the responses", fmt.Sprint(w.statuses(update)), "[491]")
		w.garble = nil
		w.crash(gap)
		w.wait(2 * time.Second)
		expect(w, "the heir's responses", fmt.Sprint(w.statuses(update)), "[491]")
	})
}

func TestReplayedReinviteGetsNoSecondAnswer(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		a, _ := w.connect(desk, outside, w.carrier("first"))
		hold := w.intercept(desk, func() { a.Hold(true) })
		expect(w, "the responses", fmt.Sprint(w.statuses(hold)), "[200]")
		w.wait(time.Second)
		a.Hold(false)
		w.wait(time.Second)
		w.crash(gap)
		w.wait(time.Second)
		expect(w, "the heir's responses", len(w.statuses(hold)), 0)
	})
}

// The copies lay in a frozen server's socket, and the last of them is not yet 32 s old.
func TestNoCopyOfARequestThatWasGivenUpIsCarriedOut(t *testing.T) {
	scripted(t, func(w *world) {
		desk, target := w.phone("100"), w.phone("101")
		_, b := w.connect(w.carrier("first"), reception, desk)
		refer := w.intercept(desk, func() { b.Transfer("101") })
		w.wait(40 * time.Second)
		w.statuses(refer)
		refer.At = refer.At.Add(31500 * time.Millisecond)
		w.statuses(refer)
		w.wait(5 * time.Second)
		expect(w, "the target's calls", len(target.Calls), 0)
	})
}

func TestProxysTryOfAnotherNumberIsAnotherCall(t *testing.T) {
	to := func(method, uri string) *sipgo.Request {
		req := request(t, method, "+12025550100", "", "text/plain", "")
		req.Recipient = sipgo.Uri{}
		nettest.Must(t, sipgo.ParseUri(uri, &req.Recipient))
		return req
	}
	identify := func(method, uri string) ident.CallID {
		id, _ := call.Identify([]byte("key"), to(method, uri))
		return id
	}
	// The last release gives this id to each of them. In a rolling upgrade a call rings on at a server of the other release.
	const first, next = "a9ae27cc01ea5df17bd2e974", "sip:+12025550101@acme.test"
	for _, uri := range []string{"sip:+12025550100@acme.test", "sip:2025550100@acme.test", "sip:account@acme.test;" + auth.TrunkParam + "=first"} {
		if id := identify("CANCEL", uri); id != first {
			t.Errorf("the first try, to %s, has the id %s", uri, id)
		}
	}
	if id := identify("INVITE", next); id == first || id != identify("CANCEL", next) {
		t.Error("the two tries are one call, or a CANCEL is of neither")
	}
}

func TestInviteOfACallThatIsOverGets503(t *testing.T) {
	answers := call.Stray(newWorld(t, none, -1).view, request(t, "INVITE", "100", "", "text/plain", ""), sip.Flow{})
	if len(answers) != 1 || !bytes.HasPrefix(answers[0].Data, []byte("SIP/2.0 503")) {
		t.Errorf("it gets %v", answers)
	}
}

func TestTheByeForAStrayAnswerIsAheadOfAllThatItsDialogCanHaveSent(t *testing.T) {
	answer := sipgo.NewResponseFromRequest(request(t, "INVITE", "100", ";tag=b", "text/plain", ""), sipgo.StatusOK, "OK", nil)
	sent := call.Stray(newWorld(t, none, -1).view, answer, sip.Flow{})
	if bye := sent[len(sent)-1].Label(); bye.Method != sipgo.BYE || bye.Seq != math.MaxInt32 {
		t.Errorf("its last request is %+v", bye)
	}
}

func TestCalleeIsNotRungOnForACallerWhoseConnectionIsGone(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		desk.Flow.Transport, desk.flows[0].Transport = sip.TCP, sip.TCP
		a := desk.Dial(outside)
		b := w.rings(w.carrier("first"))
		a.State, desk.Off, desk.flows, desk.Flow.Remote = calltest.Down, true, nil, netip.AddrPortFrom(desk.Flow.Remote.Addr(), 6000)
		expect(w, "that the callee is cleared", w.until(121*time.Second, func() bool { return b.State == calltest.Down }), true)
	})
}

// It closed its connection in an outage, which failed its INVITE. It is back on a new one, but ignores OPTIONS.
func TestCalleeIsNotRungOnForACallerThatLostItsConnectionAndAnswersNothing(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.overTLS(w.phone("100"))
		a := desk.Dial(outside)
		b := w.rings(w.carrier("first"))
		w.lose("SIP/2.0 481")
		since, reconnect := w.now, disconnect(desk)
		a.State = calltest.Down
		w.wait(14 * time.Second)
		w.feed(w.calls()[0], call.Resumed{Since: since, Until: w.now})
		w.after(time.Second, reconnect)
		expect(w, "that the callee is cleared", w.until(35*time.Second, func() bool { return b.State == calltest.Down }), true)
	})
}
