package call_test

import (
	"strings"
	"testing"
	"time"
)

func TestACalleeThatWasNeverOfferedKeysIsOfferedThemOnceInAMenu(t *testing.T) {
	for _, codecs := range [][]string{{pcmu, "101 telephone-event/8000"}, {pcmu}} {
		scripted(t, func(w *world) {
			w.withMenus()
			desk, carrier := w.phone("100"), w.carrier("first")
			desk.Codecs, carrier.Codecs = []string{pcmu}, codecs
			a, _ := w.connect(desk, outside, carrier)
			a.Transfer("501")
			w.wait(5 * time.Second)
			invites := carrier.Requests("INVITE")
			expect(w, "the INVITEs", len(invites), 2)
			expect(w, "keys in the second", strings.Contains(string(invites[1].Body()), "telephone-event/8000"), true)
		})
	}
}
