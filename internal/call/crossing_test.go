package call_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"stayline/internal/call/calltest"
	"stayline/internal/media"
)

// An offer of T.38 is no answer to another: it may have a higher version or rate.
func TestOfTwoFaxOffersThatCrossOneIsPassedOn(t *testing.T) {
	scripted(t, func(w *world) {
		carrier, machine := w.carrier("first"), w.phone("100")
		a, b := w.connect(carrier, reception, machine)
		carrier.Codecs, machine.Codecs = []string{calltest.Fax}, []string{calltest.Fax}
		a.Reinvite()
		b.Reinvite()
		carrier.User, machine.User = "answers", "answers"
		w.wait(10 * time.Second)
		w.talks(a, b)
		expect(w, "that an end has the other's answer", strings.Contains(a.Server.Text+b.Server.Text, "T38VendorInfo:answers"), true)
	})
}

func TestABrowserIsOfferedMoreThanG711UnderADynamicNumber(t *testing.T) {
	scripted(t, func(w *world) {
		caller, browser := w.phone("100"), w.browser("101")
		caller.Codecs = []string{"96 PCMU/8000"}
		browser.Codecs = []string{"8 PCMA/8000"}
		a := caller.Dial("101")
		b := w.rings(browser)
		expect(w, "that it has PCMA", slices.ContainsFunc(b.Server.Codecs, func(c string) bool { return strings.Contains(c, "PCMA") }), true)
		b.Answer()
		w.wait(5 * time.Second)
		spec, _ := w.anchorOf(a)
		expect(w, "what the caller's packets are converted from", spec.Codecs.Of(96), media.PCMU)
	})
}
