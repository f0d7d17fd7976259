//go:build open

package call_test

import (
	"slices"
	"testing"
	"time"

	"stayline/internal/records"
)

// See journal/bugs/answer-before-any-response-is-read-billed-nothing.md.
func TestCalleeThatAnswersBeforeItsRingingIsReadIsBilled(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		w.lose("SIP/2.0 180")
		a := w.carrier("first").Dial(reception)
		b := w.rings(desk)
		a.HangUp()
		w.wait(5 * latency)
		w.suspend(5 * time.Second)
		b.Answer()
		w.wait(5 * time.Second)
		w.clears(b)
		if !slices.ContainsFunc(w.recordOf(a).Legs, func(l records.Leg) bool { return l.SIPCallID == b.ID && l.BillableMS+l.DoubtMS >= 5000 }) {
			t.Error("BUG: a leg of over 5 s is billed nothing, with no doubt")
		}
	})
}
