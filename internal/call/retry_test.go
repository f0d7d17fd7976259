package call_test

import (
	"bytes"
	"testing"
	"time"

	"stayline/internal/call"
	"stayline/internal/sip"
)

func TestACallThatALostServerRefusedTellsASecondTryFromACopy(t *testing.T) {
	scripted(t, func(w *world) {
		for ip, a := range w.view.Addresses {
			a.Fixed = true
			w.view.Addresses[ip] = a
		}
		carrier, desk := w.carrier("first"), w.phone("100")
		var invite []byte
		send := carrier.Send
		carrier.Send = func(flow sip.Flow, data []byte) {
			invite, carrier.Send = data, send
			send(flow, data)
		}
		a := carrier.Dial(reception)
		w.rings(desk)
		w.strike(crashFixed)
		w.await("the 503", func() bool { return a.Status == 503 })
		w.wait(time.Second)
		w.takeOver()
		expect(w, "the calls", len(w.calls()), 1)
		first, second := w.calls()[0].machine, parse(t, string(bytes.Replace(invite, []byte("z9hG4bK"), []byte("z9hG4bK2"), 1)))
		expect(w, "the second try's trunk", first.TriedAgain(second, carrier.Flow), "first")
		expect(w, "a copy's", first.TriedAgain(parse(t, string(invite)), carrier.Flow), "")
		expect(w, "a stranger's", first.TriedAgain(second, desk.Flow), "")
		id := call.RetryID(w.recordOf(a).ID, second)
		expect(w, "that it has one id of its own", id != w.recordOf(a).ID && call.RetryID(id, second) == id, true)
	})
}
