package call_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/calltest"
)

// giveReason has the ends add a Reason to each of their messages that begins so.
func (w *world) giveReason(start, reason string) {
	w.garble = func(data []byte) []byte {
		if !bytes.HasPrefix(data, []byte(start)) {
			return data
		}
		return bytes.Replace(data, []byte("\r\n"), []byte("\r\nReason: "+reason+"\r\n"), 1)
	}
}

func lastResponse(e *end, method sipgo.RequestMethod) (last *sipgo.Response) {
	for _, m := range e.Got {
		if res, is := m.(*sipgo.Response); is && res.CSeq().MethodName == method {
			last = res
		}
	}
	return last
}

func TestACancelsReasonReachesThoseWhoAreRung(t *testing.T) {
	const reason = `SIP;cause=200;text="Taken by another agent"`
	scripted(t, func(w *world) {
		caller, quick, slow := w.phone("100"), w.phone("101"), w.phone("102")
		slow.OnCall = func(*calltest.Call) {}
		a := caller.Dial("200")
		w.rings(quick)
		w.wait(time.Second)
		w.giveReason("CANCEL", reason)
		a.HangUp()
		w.wait(time.Second)
		w.takeOver()
		slow.Calls[0].Ring()
		w.wait(2 * time.Second)
		for _, e := range []*end{quick, slow} {
			expect(w, "the reason", calltest.Header(e.Requests(sipgo.CANCEL)[0], "Reason"), reason)
		}
		expect(w, "the caller's own", calltest.Header(lastResponse(caller, sipgo.INVITE), "Reason"), "")
	})
}

func TestAByesReasonReachesTheOtherEnd(t *testing.T) {
	for reason, want := range map[string]string{"Q.850;cause=41": "Q.850;cause=41", "SIP;text=" + strings.Repeat("x", 2000): ""} {
		scripted(t, func(w *world) {
			phone := w.phone("100")
			a, b := w.connect(phone, outside, w.carrier("first"))
			w.giveReason("BYE", reason)
			b.HangUp()
			w.clears(a)
			expect(w, "the reason", calltest.Header(phone.Requests(sipgo.BYE)[0], "Reason"), want)
		})
	}
}

func TestACarriersRefusalKeepsItsReason(t *testing.T) {
	const blocked = `SIP;cause=603;text="v=analytics1;url=https://carrier.test";location=TN`
	for _, c := range []struct {
		status        int
		reason        string
		passed        int
		phrase, cause string
	}{
		{603, blocked, 603, "Network Blocked", "refused"}, {608, "", 603, "Decline", "refused"},
		{603, "Q.850;cause=21", 603, "Decline", "busy"}, {404, "Q.850;cause=1", 404, "Not Found", "not_found"},
	} {
		scripted(t, func(w *world) {
			phone, carrier := w.phone("100"), w.carrier("first")
			a := phone.Dial(outside)
			w.giveReason("SIP/2.0 ", c.reason)
			w.rings(carrier).Refuse(c.status, "")
			w.refused(a, c.passed, c.cause)
			res := lastResponse(phone, sipgo.INVITE)
			expect(w, "the phrase and the reason", [2]string{res.Reason, calltest.Header(res, "Reason")}, [2]string{c.phrase, c.reason})
		})
	}
}

func TestACallerGetsTheReasonOfTheRefusalThatItGets(t *testing.T) {
	scripted(t, func(w *world) {
		phone, busy, away := w.phone("100"), w.phone("101"), w.phone("102")
		a := phone.Dial("200")
		w.rings(busy).Refuse(486, "Reason: Q.850;cause=17\r\n")
		w.wait(time.Second)
		w.takeOver()
		w.rings(away).Refuse(480, "Reason: Q.850;cause=19\r\n")
		w.refused(a, 486, "busy")
		expect(w, "the reason", calltest.Header(lastResponse(phone, sipgo.INVITE), "Reason"), "Q.850;cause=17")
	})
}
