package call_test

import (
	"testing"

	sipgo "github.com/emiago/sipgo/sip"
)

func TestAReplacingDialogLeavesFromWhereTheTrunkIsRegisteredByThen(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		carrier := w.carrier("first")
		carrier.Headers = "Supported: replaces\r\n"
		w.connect(w.phone("100"), outside, carrier)
		var registeredAt string
		carrier.OnRequest = func(req *sipgo.Request) (int, string) {
			if req.GetHeader("Replaces") != nil {
				return sipgo.StatusForbidden, ""
			}
			if !req.IsInvite() || registeredAt != "" {
				return 0, ""
			}
			if w.home = address(2); req.Via().Host == w.home.Addr().String() {
				w.home = address(3)
			}
			registeredAt = w.home.Addr().String()
			return sipgo.StatusRequestPending, ""
		}
		w.strike(crashFixed)
		w.await("the replacing INVITE", func() bool { return lastRequest(w, carrier, sipgo.INVITE).GetHeader("Replaces") != nil })
		expect(w, "its sender", lastRequest(w, carrier, sipgo.INVITE).Via().Host, registeredAt)
	})
}
