package call_test

import (
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"
)

func TestAPRACKThatItsACKOvertookIsAccepted(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		desk.Headers = "Require: 100rel\r\n"
		a, _ := w.connect(desk, "101", w.phone("101"))
		a.Request(sipgo.PRACK, "RAck: 1 1 INVITE\r\n", "")
		w.wait(time.Second)
		expect(w, "its response", a.Last, 200)
	})
}
