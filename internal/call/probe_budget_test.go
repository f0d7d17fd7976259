package call_test

import (
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
)

// The loss of a fixed address must not multiply what a silent call costs its carrier and the store.
func TestLostFixedAddressAddsNoStormOfProbes(t *testing.T) {
	stacks := map[string]func(w *world, carrier *end){
		"prompt": func(*world, *end) {},
		"late": func(w *world, carrier *end) {
			send := carrier.Send
			carrier.Send = func(flow sip.Flow, data []byte) { w.after(600*time.Millisecond, func() { send(flow, data) }) }
		},
		"ignores OPTIONS": func(_ *world, carrier *end) {
			send := carrier.Send
			carrier.Send = func(flow sip.Flow, data []byte) {
				if text := string(data); !strings.HasPrefix(text, "SIP/") || !strings.Contains(text, " OPTIONS\r\n") {
					send(flow, data)
				}
			}
		},
		"accepts any dialog": func(_ *world, carrier *end) { carrier.answersAll(200, sipgo.OPTIONS, sipgo.INFO) },
	}
	for name, stack := range stacks {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, crashFixed, -1)
			desk, carrier := w.phone("100"), w.carrier("first")
			w.connect(desk, outside, carrier)
			w.wait(5 * time.Second)
			carrier.silent = true
			stack(w, carrier)
			w.wait(40 * time.Second)
			w.strike(crashFixed)
			w.wait(10 * time.Second)
			reinvites, saves := len(carrier.Requests(sipgo.INVITE)), w.saves
			w.wait(time.Minute)
			reinvites, saves = len(carrier.Requests(sipgo.INVITE))-reinvites, w.saves-saves
			if len(w.hosted) != 1 || reinvites > 6 || saves > 20 {
				t.Errorf("%d calls are up, after %d re-INVITEs and %d saves in a minute", len(w.hosted), reinvites, saves)
			}
		})
	}
}
