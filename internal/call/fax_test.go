package call_test

import (
	"strings"
	"testing"
	"time"

	"stayline/internal/base/level"
	"stayline/internal/call/calltest"
)

func faxAndBack(w *world) {
	carrier, machine := w.carrier("first"), w.phone("100")
	a, b := w.connect(carrier, reception, machine)
	carrier.Codecs, machine.Codecs = []string{pcmu, calltest.Fax}, []string{calltest.Fax}
	b.Reinvite()
	w.talks(a, b)
	w.wait(40 * time.Second)
	w.talks(a, b)
	for c, other := range map[*calltest.Call]*end{a: machine, b: carrier} {
		spec, _ := w.anchorOf(c)
		expect(w, "UDPTL at the anchor", spec.Fax, true)
		expect(w, "the other's attributes", strings.Contains(c.Server.Text, "udptl t38\r\na=T38VendorInfo:"+other.User+"\r\n"), true)
	}
	machine.Codecs = nil
	b.Reinvite()
	w.talks(a, b)
	spec, _ := w.anchorOf(a)
	expect(w, "UDPTL afterwards", spec.Fax, false)
}

func TestFaxThatCannotPassLeavesTheAudio(t *testing.T) {
	for _, why := range []string{"refused", "encrypted", "level"} {
		scripted(t, func(w *world) {
			caller, machine := w.phone("100"), w.phone("101")
			if caller.SRTP = why == "encrypted"; why == "level" {
				w.view.Level = level.One
			}
			a, b := w.connect(caller, "101", machine)
			if machine.Codecs = []string{calltest.Fax}; why != "refused" {
				caller.Codecs = []string{pcmu, calltest.Fax}
			}
			b.Reinvite()
			w.wait(time.Second)
			expect(w, "the refusal for being "+why, strings.HasPrefix(machine.Got[len(machine.Got)-1].String(), "SIP/2.0 488"), true)
			machine.Codecs = nil
			w.talks(a, b)
		})
	}
}
