package call_test

import (
	"strings"
	"testing"

	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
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

func TestHiddenCallerIsNotShownByAForwardOfItsOwnTenant(t *testing.T) {
	const rest = ";reason=unconditional;counter=1"
	for _, c := range []struct{ caller, dialled, want string }{
		{"125", "130", "<sip:anonymous@anonymous.invalid>" + rest + ";privacy=full"},
		{"101", "*67130", "<sip:anonymous@anonymous.invalid>" + rest + ";privacy=full"},
		{"101", "130", "<sip:" + reception + "@next.test>" + rest},
		{"125", "120", "<sip:" + reception + "@first.test>" + rest + ";privacy=full"},
		{"125", "+13125550120", "<sip:+13125550120@first.test>" + rest + ";privacy=full"},
		{"125", "+13125550131", "<sip:+13125550131@first.test>" + rest + ";privacy=full"},
		{"125", "+13125550702", "<sip:+13125550702@first.test>" + rest},
	} {
		scripted(t, func(w *world) {
			w.provision(func(f *directory.File) {
				withNeighbour(f)
				acme := &f.Tenants[0]
				acme.Phones = append(acme.Phones, directory.Phone{Extension: "130", Forward: &directory.Forward{Always: "+13125550700"}})
				acme.Numbers = append(acme.Numbers, directory.Number{Number: "+13125550131", Destination: outside})
			})
			callee := w.carrier("first")
			if strings.HasSuffix(c.dialled, "130") {
				callee = w.phone("700")
				callee.caller.Tenant = "next"
			}
			_, b := w.connect(w.phone(c.caller), c.dialled, callee)
			expect(w, "the Diversion of "+c.dialled, calltest.Header(b.Invite, "Diversion"), c.want)
		})
	}
}
