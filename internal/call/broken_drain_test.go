package call_test

import (
	"testing"
	"time"

	"stayline/internal/call"
)

func TestCarrierThatWasNotYetToldItsOnwardAnchorIsAskedAtOnceWhenTheDrainBreaks(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		carrier := w.carrier("first")
		a, b := w.connect(w.phone("100"), outside, carrier)
		w.wait(3 * time.Second)
		server := w.view.Servers[1]
		server.Draining, w.home = true, address(3)
		w.view.Servers[1] = server
		carrier.Off, w.downTrunks = true, []string{"first"} // The trunk has yet to register anew.
		w.handOver()
		w.wait(50 * time.Millisecond)
		carrier.Off, w.downTrunks, server.Fenced = false, nil, true
		w.view.Servers[1] = server
		w.feed(w.calls()[0], call.Moved{IP: address(1).Addr()})
		w.wait(200 * time.Millisecond)
		expect(w, "the carrier's anchor", b.Server.Anchor.Addr(), address(3).Addr())
		w.talks(a, b)
	})
}
