//go:build open

package call_test

import (
	"testing"
	"time"

	"stayline/internal/sip"
)

// See journal/bug-history-stalled-holder-billed-long.md.
func TestASilentCarrierIsNotBilledForTheTimeThatItsConnectionStalled(t *testing.T) {
	scripted(t, func(w *world) {
		carrier := w.carrier("first")
		carrier.Flow.Transport, carrier.silent = sip.TCP, true
		a, _ := w.connect(carrier, reception, w.phone("100"))
		w.wait(20 * time.Second)
		left := w.now
		carrier.broken = carrier.Flow // Its BYE waits in the connection.
		w.wait(3 * time.Second)
		carrier.broken = sip.Flow{}
		a.HangUp()
		w.wait(10 * time.Second)
		record := w.recordOf(a)
		if miss := record.EndedAt.Sub(left).Milliseconds(); miss > max(1000, record.DoubtMS) {
			w.failf("it is billed %d ms too long, with a doubt of %d ms", miss, record.DoubtMS)
		}
	})
}
