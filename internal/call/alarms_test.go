package call_test

import (
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/provision/directory"
)

func TestAnUnfinishedAlarmHidesNoLaterOne(t *testing.T) {
	scripted(t, func(w *world) {
		w.withBureau(func(acme, next *directory.Tenant) {
			acme.EmergencyWebhook, next.EmergencyWebhook, next.EmergencyNotify = "https://acme.test", "https://next.test", []string{"301"}
		})
		service, desk := w.carrier("first"), w.neighbour("301")
		w.webhookDown, desk.OnRequest = true, func(*sipgo.Request) (int, string) { return 200, "" }
		a, b := w.connect(w.phone("101"), bureau, w.neighbour("300"))
		a.Transfer("911")
		w.rings(service).Refuse(503, "")
		w.notified(a, "503")
		b.Transfer("911")
		w.rings(service).Answer()
		w.wait(time.Second)
		expect(w, "the messages to the second tenant's desk", len(desk.Requests(sipgo.MESSAGE)), 1)
		w.webhookDown, w.alerts = false, nil
		w.takeOver()
		expect(w, "the alerts of an heir", len(w.alerts), 2)
	})
}
