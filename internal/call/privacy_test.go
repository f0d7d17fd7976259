package call_test

import (
	"strings"
	"testing"

	"stayline/internal/call/calltest"
)

func TestFeatureServerHidesAnExtensionThatWithholds(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(office)
		pbx := w.carrier("pbx")
		pbx.User = "125"
		_, b := w.connect(pbx, outside, w.carrier("first"))
		expect(w, "who calls", b.Invite.From().Address.User+" "+calltest.Header(b.Invite, "Privacy"), "anonymous id")
	})
}

func TestCarriersHiddenNumbersReachNoPhone(t *testing.T) {
	for _, off := range []string{`privacy="off"`, `Privacy = OFF`, `privacy=off;privacy=off`} {
		scripted(t, func(w *world) {
			carrier, desk := w.carrier("first"), w.phone("100")
			carrier.Headers = "Remote-Party-ID: <sip:x@first.test>;privacy=uri\r\nPrivacy: history\r\nDiversion: <sip:+12125550177@first.test>;" + off + "\r\n"
			w.garble = func(data []byte) []byte {
				return []byte(strings.Replace(string(data), "From: <sip:+1212", `From: "(212) 555-0100" <sip:+1212`, 1))
			}
			a, b := w.connect(carrier, reception, desk)
			a.HangUp()
			seen := b.Invite.From().Value() + calltest.Header(b.Invite, "Diversion") + w.recordOf(a).FromName
			expect(w, "a number in "+seen, strings.Contains(seen, "555"), false)
		})
	}
}

func TestTransferCanWithholdTheNumber(t *testing.T) {
	scripted(t, func(w *world) {
		_, b := w.connect(w.carrier("second"), reception, w.phone("100"))
		carrier := w.carrier("first")
		b.Transfer("*67" + outside)
		expect(w, "who calls", w.rings(carrier).Invite.From().Address.User, "anonymous")
	})
}
