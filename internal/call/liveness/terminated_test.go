package liveness

import (
	"testing"
	"time"

	"stayline/internal/media"
)

// Its one BYE may be late, and comes when the third copy of one from the stop of its audio would.
func TestAnEndThatEndsOurReinviteHadOutlastedItsAudio(t *testing.T) {
	w := NewWatch(at(0))
	w.CalleeAnswered(at(0))
	w.ExpectAudio(true, at(0))
	w.Report(media.Report{At: at(5.2), Heard: true, Quiet: 200 * time.Millisecond, Began: 5200 * time.Millisecond, Listened: time.Minute})
	w.Asked(7, at(5.7))
	w.Trying()
	w.Leave(at(6.6))
	w.HungUp(Arrival{At: at(6.6), Late: true, Calm: time.Second}, at(6.6))
	if bill := w.Bill(); bill.Length() != 5*time.Second || bill.Doubt() != 0 {
		t.Errorf("without the 487 it is billed %v with a doubt of %v", bill.Length(), bill.Doubt())
	}
	w.Terminated(7)
	if length := w.Bill().Length(); (length - 6600*time.Millisecond).Abs() > Precision {
		t.Errorf("it is billed %v", length)
	}
}
