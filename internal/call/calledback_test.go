package call_test

import (
	"slices"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
)

func TestADisabledTrunkTakesTheEmergencyServicesCallBack(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) { f.Trunks[0].Disabled, f.Emergency[0].Trunks = true, []string{"first"} })
		service, desk := w.carrier("first"), w.phone("100")
		calledBack := func() { w.talks(w.connect(service, reception, desk)) }
		w.refused(service.Dial(reception), 503, "unreachable")
		w.talks(w.connect(w.phone("101"), "911", service))
		calledBack()
		w.refused(service.Dial("+13125550200"), 503, "unreachable")
		w.wait(time.Hour)
		w.refused(service.Dial(reception), 503, "unreachable")
		service.Headers = "Priority: psap-callback\r\n"
		calledBack()
	})
}

func TestADisabledSpareCostsATrunkNoCalls(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) {
			f.Trunks[0].CallsPerSecond, f.Trunks[1].Disabled, f.Routes[0].Trunks = 1, true, []string{"first", "second"}
		})
		first, desk := w.carrier("first"), w.phone("100")
		first.OnCall = func(c *calltest.Call) { c.Ring() }
		calls := []*calltest.Call{desk.Dial(outside)}
		for range 2 {
			w.wait(20 * time.Millisecond)
			calls = append(calls, desk.Dial(outside))
		}
		w.wait(4 * time.Second)
		expect(w, "the carrier's calls", len(first.Calls), len(calls))
		expect(w, "a refusal", slices.ContainsFunc(calls, func(c *calltest.Call) bool { return c.Status == 503 }), false)
	})
}

func TestAnEmergencyCallRingsOnUntilItsCallerHasConnectedAgain(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		service, desk := w.carrier("first"), w.phone("101")
		desk.Flow.Transport, desk.flows[0].Transport = sip.TCP, sip.TCP
		a := desk.Dial("911")
		b := w.rings(service)
		w.wait(time.Second)
		delete(w.view.Servers, 2)
		w.move(desk.Flow.Local.Addr())
		w.fault = none // No drop is excused.
		w.wait(time.Second)
		desk.Flow.Local = w.home
		desk.flows = []sip.Flow{desk.Flow}
		w.wait(5 * time.Second)
		expect(w, "the service's CANCELs", len(service.Requests(sipgo.CANCEL)), 0)
		b.Answer()
		w.talks(a, b)
	})
}

func TestADisabledFeatureServerCannotPassForACallBack(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) {
			f.Trunks = append(f.Trunks, directory.Trunk{Name: "pbx", Host: "pbx.test", Serves: []string{"acme"}, Disabled: true})
		})
		pbx, carrier := w.carrier("pbx"), w.carrier("first")
		carrier.OnCall = func(c *calltest.Call) { c.Answer() }
		pbx.Headers = "Priority: psap-callback\r\n"
		w.refused(pbx.Dial(outside), 503, "unreachable")
	})
}
