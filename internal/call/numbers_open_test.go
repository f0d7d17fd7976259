//go:build open

package call_test

import (
	"slices"
	"testing"
)

func TestATransferGivesNoPayloadNumberAnotherMeaning(t *testing.T) {
	scripted(t, func(w *world) {
		caller, callee, target := w.phone("100"), w.phone("101"), w.phone("102")
		caller.Codecs = []string{"96 speex/8000", "97 iLBC/8000"}
		callee.Codecs, target.Codecs = caller.Codecs, []string{"96 iLBC/8000"}
		a, b := w.connect(caller, "101", callee)
		b.Transfer("102")
		c := w.rings(target)
		c.Answer()
		if w.talks(a, c); slices.Contains(a.Server.Codecs, "96 iLBC/8000") {
			t.Error("BUG: the caller is offered iLBC under Speex's number")
		}
	})
}
