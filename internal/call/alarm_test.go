package call_test

import (
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"
)

func TestAlarmWakesAMobileAndTellsEachDeviceOnce(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(office)
		mobile, desk, _ := w.mobile("100"), w.phone("100"), w.carrier("first")
		desk.OnRequest = func(*sipgo.Request) (int, string) { return 200, "" }
		mobile.OnRequest = desk.OnRequest
		counts := func() [3]int {
			return [3]int{len(w.pushes), len(mobile.Requests(sipgo.MESSAGE)), len(desk.Requests(sipgo.MESSAGE))}
		}
		w.phone("101").Dial("911")
		w.wait(5 * time.Second)
		expect(w, "pushes and messages in its sleep", counts(), [3]int{1, 0, 1})
		mobile.lastAwake = w.now
		w.wait(3 * time.Second)
		expect(w, "pushes and messages", counts(), [3]int{1, 1, 1})
	})
}

func TestHeirDoesNotTellADeskAgainWhileItsMobileSleeps(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(office)
		_, desk, _ := w.mobile("100"), w.phone("100"), w.carrier("first")
		desk.OnRequest = func(*sipgo.Request) (int, string) { return 200, "" }
		w.phone("101").Dial("911")
		w.wait(5 * time.Second)
		w.takeOver()
		w.wait(3 * time.Second)
		expect(w, "its messages", len(desk.Requests(sipgo.MESSAGE)), 1)
	})
}
