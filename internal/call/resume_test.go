package call_test

import (
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/calltest"
)

func TestTransferorWhoEndsItsHoldWithdrawsTheTransfer(t *testing.T) {
	for _, resume := range []func(*calltest.Call){(*calltest.Call).Reinvite, (*calltest.Call).Update, func(c *calltest.Call) { c.ReinviteWith("") }} {
		scripted(t, func(w *world) {
			desk, target := w.phone("100"), w.phone("101")
			a, b := w.connect(w.carrier("first"), reception, desk)
			b.Hold(true)
			w.wait(time.Second)
			b.Transfer("101")
			c := w.rings(target)
			b.Holding = false
			resume(b)
			w.clears(c)
			w.talks(a, b)
			b.HangUp()
			w.clears(a)
		})
	}
}

func TestTransferGoesOnThroughTheTransferorsOtherBusiness(t *testing.T) {
	for name, act := range map[string]func(*calltest.Call){
		"a hold":            func(c *calltest.Call) { c.Hold(true) },
		"a due refresh":     (*calltest.Call).Reinvite,
		"an UPDATE":         (*calltest.Call).Update,
		"an unsubscription": func(c *calltest.Call) { c.Request(sipgo.SUBSCRIBE, "Event: refer\r\nExpires: 0\r\n", "") },
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				desk, target := w.phone("100"), w.phone("101")
				desk.Headers = "Supported: timer\r\nSession-Expires: 90;refresher=uac\r\n"
				desk.OnRequest = func(req *sipgo.Request) (int, string) {
					if req.Method == sipgo.NOTIFY {
						return sipgo.StatusCallTransactionDoesNotExists, ""
					}
					return 0, ""
				}
				a, b := w.connect(desk, "102", w.phone("102"))
				w.wait(44 * time.Second)
				a.Transfer("101")
				c := w.rings(target)
				act(a)
				w.wait(time.Second)
				c.Answer()
				w.talks(b, c)
			})
		})
	}
}
