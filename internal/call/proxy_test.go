package call_test

import (
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"
)

func TestAPhoneWhoseLaterReinviteGoesToItsDeadProxyGetsANewDialogInTime(t *testing.T) {
	for name, calledAfter := range map[string]bool{"in a call at the loss": false, "called after it": true} {
		t.Run(name, func(t *testing.T) {
			play(t, crashFixed, -1, func(w *world) {
				phone := w.phone("100")
				phone.Headers = "Supported: replaces\r\n"
				if calledAfter {
					w.strike(crashFixed)
					w.wait(time.Second)
					phone.Flow.Local = address(1)
					w.connect(w.phone("101"), "100", phone)
				} else {
					w.connect(phone, "101", w.phone("101"))
					w.strike(crashFixed)
				}
				w.wait(time.Minute)
				replaced := false
				phone.OnRequest = func(req *sipgo.Request) (int, string) {
					if replaced = replaced || req.GetHeader("Replaces") != nil; replaced && req.IsInvite() && !req.To().Params.Has("tag") {
						return sipgo.StatusNotImplemented, ""
					}
					if req.IsInvite() && !replaced {
						return sipgo.StatusRequestPending, ""
					}
					return 0, ""
				}
				if !w.until(30*time.Second, func() bool { return replaced }) {
					w.failf("no new dialog came before the phone's request timed out")
				}
			})
		})
	}
}

func TestAPhoneThatFollowsOurContactIsNotAskedAgain(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		phone := w.phone("100")
		phone.Headers = "Supported: replaces\r\n"
		caller, _ := w.connect(phone, "101", w.phone("101"))
		w.strike(crashFixed)
		w.wait(5 * time.Second)
		caller.Reinvite()
		before := len(phone.Requests(sipgo.INVITE))
		w.wait(time.Minute)
		expect(w, "its re-INVITEs", len(phone.Requests(sipgo.INVITE)), before)
	})
}
