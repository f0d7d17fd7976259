package call_test

import (
	"fmt"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/sip/session"
)

const weRefresh = "Supported: timer\r\nSession-Expires: 90;refresher=uas\r\n"

// refuseInvites has an end refuse its next INVITEs.
func refuseInvites(e *end, count, status int, headers string) {
	e.OnRequest = func(req *sipgo.Request) (int, string) {
		if !req.IsInvite() || count == 0 {
			return 0, ""
		}
		count--
		return status, headers
	}
}

func TestARefreshThatIsUnderWayOutlivesATakeover(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		desk.Headers = weRefresh
		a, _ := w.connect(desk, "101", w.phone("101"))
		refuseInvites(desk, 1, 500, "Retry-After: 5\r\n")
		w.wait(47 * time.Second)
		w.save(w.calls()[0], w.calls()[0].machine.Step(w.env(), call.Tick{}))
		w.local = append(w.local, desk.Flow.Local.Addr())
		w.crash(gap)
		w.wait(12 * time.Second)
		expect(w, "the refreshes", a.Reinvites, 1)
	})
}

// The heir holds the phone's address, so it has kept the 200 that its owner had no time to save.
func TestALocalPhonesRefreshThatTheLostOwnerMadeIsNotRepeated(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		desk.Headers = weRefresh
		a, _ := w.connect(desk, "101", w.phone("101"))
		w.local = append(w.local, desk.Flow.Local.Addr())
		desk.Headers = "Session-Expires: 90;refresher=uac\r\n" // Its 200 leaves the refreshing to us.
		w.wait(44 * time.Second)
		w.until(2*time.Second, func() bool { return a.Reinvites == 1 })
		w.crash(gap)
		w.wait(40 * time.Second)
		expect(w, "the re-INVITEs of the heir", lastRequest(w, desk, sipgo.INVITE).CSeq().SeqNo>>16, 1)
		w.wait(10 * time.Second)
		expect(w, "the refreshes", a.Reinvites, 2)
	})
}

// crowded is a call whose carrier's next turn is always minutes away.
type crowded struct{ call.Machine }

func (c crowded) Step(env *call.Env, event call.Event) call.Effects {
	env.Trunks = slowTurns{env.Trunks}
	return c.Machine.Step(env, event)
}

type slowTurns struct{ call.Trunks }

func (slowTurns) Pace(_ session.Ticket, _ session.Urgency, now time.Time) time.Time {
	return now.Add(5 * time.Minute)
}

func TestARefreshDoesNotWaitForItsCarriersTurn(t *testing.T) {
	for refusals := range 3 {
		scripted(t, func(w *world) {
			carrier := w.carrier("first")
			carrier.Headers = "Session-Expires: 90;refresher=uac\r\n"
			_, b := w.connect(w.phone("100"), outside, carrier)
			refuseInvites(carrier, refusals, 503, "")
			h := w.calls()[0]
			h.machine = crowded{h.machine}
			w.feed(h, call.Moved{IP: carrier.Flow.Local.Addr()})
			w.wait(59 * time.Second)
			expect(w, "the refreshes", b.Reinvites, 1)
		})
	}
}

func TestAProxysPassingFailureEndsNoSilentCall(t *testing.T) {
	for _, status := range []int{408, 502, 504} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			scripted(t, func(w *world) {
				carrier := w.carrier("first")
				carrier.Headers, carrier.silent = "Session-Expires: 110;refresher=uac\r\n", true
				a, b := w.connect(w.phone("100"), outside, carrier)
				refuseInvites(carrier, 3, status, "")
				w.wait(75 * time.Second)
				expect(w, "the caller's state", a.State, calltest.Up)
				expect(w, "the refreshes", b.Reinvites, 1)

				carrier.OnRequest = func(*sipgo.Request) (int, string) { return status, "" }
				w.wait(75 * time.Second)
				expect(w, "its state once the failure has lasted", a.State, calltest.Down)
				b.HangUp()
			})
		})
	}
}

func TestAReinviteThatFindsNoEndIsNotRepeatedForEver(t *testing.T) {
	for _, status := range []int{404, 408, 502, 504} {
		scripted(t, func(w *world) {
			carrier := w.carrier("first")
			a, _ := w.connect(w.phone("100"), outside, carrier)
			refuseInvites(carrier, -1, status, "")
			w.crash(gap)
			w.wait(10 * time.Minute)
			expect(w, "the INVITEs", len(carrier.Requests(sipgo.INVITE)), 32)
			expect(w, "the caller's state", a.State, calltest.Up)
		})
	}
}
