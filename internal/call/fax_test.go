package call_test

import (
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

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
	for _, why := range []string{"refused", "encrypted"} {
		scripted(t, func(w *world) {
			caller, machine := w.phone("100"), w.phone("101")
			caller.SRTP = why == "encrypted"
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

func TestASecondFaxOfferReachesTheOtherPartyOnce(t *testing.T) {
	scripted(t, func(w *world) {
		carrier, machine := w.carrier("first"), w.phone("100")
		a, b := w.connect(carrier, reception, machine)
		carrier.Codecs, machine.Codecs = []string{calltest.Fax}, []string{pcmu, calltest.Fax}
		a.Reinvite()
		w.talks(a, b)
		w.wait(time.Second)
		carrier.User, machine.User = "slower", "agrees"
		before := len(machine.Got)
		a.Reinvite()
		w.wait(time.Second)
		expect(w, "the offer's attributes", strings.Contains(b.Server.Text, "T38VendorInfo:slower"), true)
		expect(w, "the answer's attributes", strings.Contains(a.Server.Text, "T38VendorInfo:agrees"), true)
		expect(w, "an INVITE and its ACK", len(machine.Got)-before, 2)
	})
}

func TestAFaxSoonLearnsOfARefusalThatNamesNoTime(t *testing.T) {
	for _, status := range []int{500, 503} {
		scripted(t, func(w *world) {
			carrier, machine := w.carrier("first"), w.phone("100")
			a, b := w.connect(carrier, reception, machine)
			carrier.OnRequest = func(req *sipgo.Request) (int, string) {
				if strings.Contains(string(req.Body()), "t38") {
					return status, ""
				}
				return 0, ""
			}
			machine.Codecs = []string{calltest.Fax}
			b.Reinvite()
			w.wait(4 * time.Second)
			expect(w, "the answer to the fax", b.Last, 488)
			machine.Codecs = nil
			w.talks(a, b)
		})
	}
}
