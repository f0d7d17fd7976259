package call_test

import (
	"bytes"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/calltest"
	"stayline/internal/sip"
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

func TestAReplacingDialogCountsTheEndsRequestsAfresh(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		desk := w.phone("100")
		desk.Flow.Local, desk.flows, desk.Headers = address(1), []sip.Flow{{Local: address(1), Remote: desk.Flow.Remote}}, "Supported: replaces\r\n"
		a, b := w.connect(w.carrier("first"), reception, desk)
		for _, on := range []bool{true, false} {
			b.Hold(on)
			w.wait(time.Second)
		}
		desk.OnRequest = func(req *sipgo.Request) (int, string) {
			if req.IsInvite() && req.CallID().Value() == b.ID {
				return sipgo.StatusRequestPending, ""
			}
			return 0, ""
		}
		w.strike(crashFixed)
		w.await("the replacing INVITE", func() bool { return len(desk.Calls) > 1 })
		fresh := desk.Calls[1]
		fresh.Answer()
		b.State = calltest.Down
		w.talks(a, fresh)
		fresh.Hold(true)
		w.holds(fresh, a)
	})
}

func TestAPhoneWhoseRequestWentToALostAddressGetsANewDialog(t *testing.T) {
	for name, c := range map[string]struct {
		calls, missing bool
		after          time.Duration
		dialogs        int
	}{
		"a caller": {true, true, 15 * time.Second, 2}, "a callee": {false, true, 15 * time.Second, 2},
		"a caller that sent none": {true, false, 15 * time.Second, 1}, "a phone whose request has timed out": {true, true, 40 * time.Second, 1},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, crashFixed, -1)
			desk, carrier := w.phone("100"), w.carrier("first")
			desk.Flow.Local, desk.flows, desk.Headers = address(1), []sip.Flow{{Local: address(1), Remote: desk.Flow.Remote}}, "Supported: replaces\r\n"
			var own *calltest.Call
			if c.calls {
				own, _ = w.connect(desk, outside, carrier)
			} else {
				_, own = w.connect(carrier, reception, desk)
			}
			if w.strike(crashFixed); c.missing {
				w.garble = withoutRefers
				own.Transfer("101")
			}
			w.wait(c.after)
			own.Hold(false)
			w.wait(time.Second)
			expect(w, "its dialogs", len(desk.Calls), c.dialogs)
		})
	}
}

// withoutRefers loses every copy of a REFER, as a lost address does for a phone that tries no other.
func withoutRefers(data []byte) []byte {
	if bytes.HasPrefix(data, []byte("REFER ")) {
		return nil
	}
	return data
}
