package call_test

import "testing"

func TestAHiddenCallersNumberIsRecordedForTheOperatorAlone(t *testing.T) {
	const number = "+13125550177"
	for _, c := range []struct{ user, headers, want string }{
		{number, "Privacy: id\r\n", number}, {"anonymous", "P-Asserted-Identity: <tel:" + number + ">\r\n", number}, {"anonymous", "", ""}, {number, "", ""},
		{"anonymous", "P-Asserted-Identity: <sip:alice@first.test>, <tel:" + number + ">\r\n", number},
	} {
		scripted(t, func(w *world) {
			carrier := w.carrier("first")
			carrier.User, carrier.Headers = c.user, c.headers
			a, _ := w.connect(carrier, reception, w.phone("100"))
			w.takeOver()
			a.HangUp()
			expect(w, "the operator's", w.recordOf(a).HiddenFrom, c.want)
			expect(w, "the tenant's", w.recordOf(a).For("acme").HiddenFrom, "")
		})
	}
}
