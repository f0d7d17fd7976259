package call_test

import (
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
)

// stall holds the call up, and then gives it an event that others wait behind.
func (w *world) stall(d time.Duration) { w.stallWith(d, call.Tick{}) }

func (w *world) stallWith(d time.Duration, event call.Event) {
	w.now = w.now.Add(d)
	h, env := w.calls()[0], w.env()
	env.Backlog = d
	w.apply([]*hosted{h}, h.machine.Step(env, event))
}

func TestByeThatWaitedComesBeforeTheLimitOnLength(t *testing.T) {
	w := newWorld(t, none, -1)
	w.provision(func(f *directory.File) { f.Tenants[0].MaxCallSeconds = 10 })
	desk := w.phone("100")
	a, b := w.connect(desk, outside, w.carrier("first"))
	w.wait(5 * time.Second)
	bye := w.intercept(desk, func() { a.HangUp() })
	w.stall(7 * time.Second)
	w.feed(w.calls()[0], bye)
	w.clears(a, b)
	expect(w, "the cause", w.recordOf(a).Cause, "completed")
}

func TestRefreshThatWaitedComesBeforeTheSessionsExpiry(t *testing.T) {
	w := newWorld(t, none, -1)
	desk := w.phone("100")
	desk.Headers, desk.silent = "Supported: timer\r\nSession-Expires: 90\r\n", true
	a, b := w.connect(desk, "101", w.phone("101"))
	w.wait(58 * time.Second)
	refresh := w.intercept(desk, a.Update)
	w.stall(1900 * time.Millisecond)
	w.feed(w.calls()[0], refresh)
	w.wait(10 * time.Second)
	expect(w, "the caller's state", a.State, calltest.Up)
	a.HangUp()
	w.clears(a, b)
}

func TestAFailedReinviteClearsNoEndWhoseReportsStillWait(t *testing.T) {
	w := newWorld(t, none, -1)
	carrier := w.carrier("first")
	a, b := w.connect(w.phone("100"), outside, carrier)
	refuseInvites(carrier, 1, 404, "")
	refusal := w.intercept(carrier, func() {
		w.crash(gap)
		w.await("the re-INVITE", func() bool { return len(carrier.Requests(sipgo.INVITE)) > 1 })
	})
	w.stallWith(20*time.Second, refusal)
	w.wait(time.Second)
	expect(w, "the caller's state", a.State, calltest.Up)
	a.HangUp()
	w.clears(a, b)
}

func TestNoRequestIsRepeatedWhileItsAnswerMayWait(t *testing.T) {
	w := newWorld(t, none, -1)
	carrier := w.carrier("first")
	a, b := w.connect(w.phone("100"), outside, carrier)
	for _, request := range []struct {
		method sipgo.RequestMethod
		cause  func()
	}{{sipgo.INVITE, func() { w.crash(gap) }}, {sipgo.BYE, func() { a.HangUp() }}} {
		sent := len(carrier.Requests(request.method)) + 1
		answer := w.intercept(carrier, func() {
			request.cause()
			w.await("the request", func() bool { return len(carrier.Requests(request.method)) == sent })
		})
		before := strings.Count(w.log.String(), "+12125550100 <- "+string(request.method))
		w.stall(3 * time.Second)
		w.feed(w.calls()[0], answer)
		w.wait(time.Second)
		expect(w, "the copies of the "+string(request.method), strings.Count(w.log.String(), "+12125550100 <- "+string(request.method))-before, 0)
	}
	w.clears(a, b)
}

func TestAChallengeThatWaitsForItsStepIsAnsweredOnce(t *testing.T) {
	w := newWorld(t, none, -1)
	carrier := w.carrier("first")
	a, b := w.connect(w.phone("100"), outside, carrier)
	carrier.OnRequest = func(req *sipgo.Request) (int, string) {
		if req.IsInvite() && req.GetHeader("Authorization") == nil {
			return sipgo.StatusUnauthorized, "WWW-Authenticate: Digest realm=\"first\", nonce=\"n\"\r\n"
		}
		return 0, ""
	}
	before := len(carrier.Requests(sipgo.INVITE))
	challenge := w.intercept(carrier, func() {
		w.crash(gap)
		w.await("the re-INVITE", func() bool { return len(carrier.Requests(sipgo.INVITE)) > before })
	})
	h := w.calls()[0]
	for range 2 {
		w.apply([]*hosted{h}, call.Effects{Send: h.machine.Reauthenticate(w.env(), challenge)})
	}
	w.wait(100 * time.Millisecond)
	expect(w, "the accepted re-INVITEs", b.Reinvites, 1)
	w.feed(h, challenge)
	w.talks(a, b)
	expect(w, "the re-INVITEs", len(carrier.Requests(sipgo.INVITE))-before, 2)
}

func TestAReinviteIsNotRepeatedOnceItsEndHasForgottenIt(t *testing.T) {
	w := newWorld(t, none, -1)
	carrier := w.carrier("first")
	a, b := w.connect(w.phone("100"), outside, carrier)
	before := len(carrier.Requests(sipgo.INVITE))
	carrier.Off = true
	w.crash(gap)
	w.wait(gap + 100*time.Millisecond)
	carrier.Off, w.now = false, w.now.Add(40*time.Second)
	w.feed(w.calls()[0], call.Tick{})
	w.wait(5 * time.Second)
	got := carrier.Requests(sipgo.INVITE)[before:]
	if len(got) != 1 {
		w.failf("it got %d re-INVITEs", len(got))
	}
	if uint16(got[0].CSeq().SeqNo) == 1 {
		t.Error("it got a copy of the heir's first, 40 s after that")
	}
	w.talks(a, b)
}

func TestOwnerThatDiesAfterTheEndIsNoTakeover(t *testing.T) {
	w := newWorld(t, none, -1)
	desk := w.phone("100")
	a, b := w.connect(desk, "101", w.phone("101"))
	w.wait(5 * time.Second)
	w.feed(w.calls()[0], w.intercept(desk, func() { a.HangUp() }))
	w.takeOver()
	w.clears(a, b)
	expect(w, "the takeovers", w.recordOf(a).Takeovers, 0)
}

func TestCalleeThatAnsweredToALostAddressIsClearedThoughItsCallStalls(t *testing.T) {
	w := newWorld(t, crashFixed, -1)
	desk := w.phone("100")
	desk.Flow.Local, desk.flows = address(1), []sip.Flow{{Local: address(1), Remote: desk.Flow.Remote}}
	w.phone("101").Dial("100")
	b := w.rings(desk)
	w.strike(crashFixed)
	b.Answer()
	var accepted call.Event
	w.garble = func(data []byte) []byte {
		if m := parse(w.t, string(data)); accepted == nil && m.CSeq().MethodName == sipgo.CANCEL {
			accepted = call.Received{Message: m, Flow: desk.Flow, At: w.now}
		}
		return nil
	}
	w.await("the CANCEL's response", func() bool { return accepted != nil })
	w.stallWith(100*time.Millisecond, accepted)
	w.stall(3 * time.Second)
	w.wait(time.Second)
	expect(w, "the callee", b.State, calltest.Down)
}
