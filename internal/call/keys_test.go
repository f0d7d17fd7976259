package call_test

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"stayline/internal/call/calltest"
	"stayline/internal/sip"
)

func TestKeysOfACallOverTLSTravelNoOtherWay(t *testing.T) {
	for name, stray := range map[string]func(w *world, desk *end, a *calltest.Call, udp sip.Flow){
		"a re-INVITE": func(w *world, desk *end, a *calltest.Call, udp sip.Flow) {
			desk.Flow = udp
			a.Reinvite()
			w.wait(time.Second)
			expect(w, "the response", a.Last, 403)
		},
		"an UPDATE": func(w *world, desk *end, a *calltest.Call, udp sip.Flow) {
			desk.Flow = udp
			a.Update()
			w.wait(time.Second)
			expect(w, "the response", a.Last, 403)
		},
		"a copy of an UPDATE": func(_ *world, desk *end, a *calltest.Call, udp sip.Flow) {
			send := desk.Send
			desk.Send = func(flow sip.Flow, data []byte) { send(flow, data); send(udp, data) }
			a.Update()
			desk.Send = send
		},
		"a second flow": func(w *world, desk *end, _ *calltest.Call, udp sip.Flow) {
			desk.flows = []sip.Flow{udp}
			desk.Flow.Remote = netip.AddrPortFrom(udp.Remote.Addr(), 40000)
			w.takeOver()
		},
	} {
		scripted(t, func(w *world) {
			desk := w.phone("100")
			udp := desk.Flow
			desk.Flow.Transport, desk.SRTP = sip.TLS, true
			tls := desk.Flow
			desk.flows = []sip.Flow{tls}
			a, b := w.connect(desk, outside, w.carrier("first"))
			wire := w.phone("103") // It gets all that is sent to the phone over UDP.
			wire.Flow, wire.Off, desk.hidden = udp, true, true
			stray(w, desk, a, udp)
			w.wait(3 * time.Second)
			for line := range strings.Lines(w.log.String()) {
				if strings.Contains(line, "103 <- ") && !strings.Contains(line, "403") {
					w.failf("%s drew over UDP: %s", name, line)
				}
			}
			desk.Flow, desk.flows = tls, []sip.Flow{tls}
			w.talks(a, b)
		})
	}
}
