package call_test

import (
	"net/netip"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/calltest"
	"stayline/internal/sip"
)

// Each test here is a fault that another server has shipped.

func (w *world) takeOver() {
	w.crash(gap)
	w.wait(2 * time.Second)
}

func lastRequest(w *world, e *end, method sipgo.RequestMethod) *sipgo.Request {
	w.t.Helper()
	requests := e.Requests(method)
	if len(requests) == 0 {
		w.failf("%s got no %s", e.User, method)
	}
	return requests[len(requests)-1]
}

func TestRouteSetKeepsItsOrderAfterRecovery(t *testing.T) {
	scripted(t, func(w *world) {
		in, out := w.carrier("second"), w.carrier("first")
		in.Proxies = []string{"sip:near.test;lr", "sip:far.test;lr"}
		out.Proxies = in.Proxies
		w.connect(in, "3125550120", out)
		w.takeOver()
		for _, carrier := range []*end{in, out} {
			routes := sip.Values(lastRequest(w, carrier, sipgo.INVITE), "Route")
			expect(w, "the route", [2]string(routes), [2]string{"<sip:near.test;lr>", "<sip:far.test;lr>"})
		}
	})
}

func TestFromAndToKeepTheirPlacesOnAHeldCall(t *testing.T) {
	scripted(t, func(w *world) {
		caller, callee := w.phone("100"), w.phone("101")
		a, b := w.connect(caller, "101", callee)
		b.Hold(true)
		w.holds(b, a)
		w.takeOver()
		for e, users := range map[*end][2]string{caller: {"101", "100"}, callee: {"100", "101"}} {
			reinvite := lastRequest(w, e, sipgo.INVITE)
			expect(w, "From and To", [2]string{reinvite.From().Address.User, reinvite.To().Address.User}, users)
		}
		w.holds(b, a)
	})
}

func TestCalleesByeIsPassedOnAfterRecovery(t *testing.T) {
	scripted(t, func(w *world) {
		caller := w.phone("100")
		a, b := w.connect(caller, "101", w.phone("101"))
		w.takeOver()
		b.HangUp()
		w.clears(a)
		expect(w, "the BYEs", len(caller.Requests(sipgo.BYE)), 1)
		expect(w, "the answer to the BYE", b.Last, 200)
	})
}

func (w *world) overTLS(e *end) *end {
	e.Flow.Transport, e.FollowsContact = sip.TLS, false
	e.flows = []sip.Flow{e.Flow}
	return e
}

// disconnect kills a phone's connection without telling the registrar, and returns a function that reconnects it.
func disconnect(e *end) (reconnect func()) {
	e.Flow.Remote = netip.AddrPortFrom(e.Flow.Remote.Addr(), e.Flow.Remote.Port()+1)
	return func() { e.flows = []sip.Flow{e.Flow} }
}

func TestTLSPhoneIsNotReinvitedOverUDP(t *testing.T) {
	scripted(t, func(w *world) {
		caller, callee := w.overTLS(w.phone("100")), w.overTLS(w.phone("101"))
		a, b := w.connect(caller, "101", callee)
		w.after(40*time.Second, disconnect(caller))
		w.after(3*time.Second, disconnect(callee))
		w.takeOver()
		w.talks(a, b)
		w.wait(45 * time.Second)
		for _, e := range []*end{caller, callee} {
			expect(w, "the transport", lastRequest(w, e, sipgo.INVITE).Via().Transport, "TLS")
			expect(w, "the re-INVITEs", e.Calls[0].Reinvites, 1)
		}
	})
}

func TestRingGroupGivesOneRecord(t *testing.T) {
	scripted(t, func(w *world) {
		loser, winner := w.phone("101"), w.phone("102")
		a, b := w.connect(w.carrier("first"), "+13125550200", winner)
		w.takeOver()
		b.HangUp()
		expect(w, "the legs", len(w.recordOf(a).Legs), 3)
		expect(w, "the records", len(w.records), 1)
		expect(w, "the loser's reason", calltest.Header(lastRequest(w, loser, sipgo.CANCEL), "Reason"), `SIP;cause=200;text="Call completed elsewhere"`)
	})
}

func TestHangUpSeenByAnotherServerGivesTheRecord(t *testing.T) {
	scripted(t, func(w *world) {
		a, _ := w.connect(w.phone("100"), outside, w.carrier("first"))
		w.takeOver()
		w.wait(7 * time.Second)
		a.HangUp()
		r := w.recordOf(a)
		expect(w, "the takeovers", r.Takeovers, 1)
		expect(w, "the owners", len(r.Owners), 2)
		near(w, "the billed time", r.BillableMS, 10*time.Second)
		expect(w, "the loss", r.Legs[0].LostPackets > 0 && r.Legs[0].JitterMS == 3, true)
	})
}

func TestInviteLeavesFromTheTrunksAddress(t *testing.T) {
	scripted(t, func(w *world) {
		w.home = address(3)
		_, b := w.connect(w.phone("100"), outside, w.carrier("first"))
		expect(w, "Via", b.Invite.Via().SentBy(), address(3).String())
	})
}

func TestEndedCallDoesNotComeBack(t *testing.T) {
	scripted(t, func(w *world) {
		callee := w.phone("101")
		a, b := w.connect(w.phone("100"), "101", callee)
		callee.Off = true
		a.HangUp()
		w.recordOf(a)
		w.crash(gap)
		callee.Off = false
		w.clears(b)
		expect(w, "the re-INVITEs", a.Reinvites+b.Reinvites, 0)
	})
}
