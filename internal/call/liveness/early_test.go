package liveness

import (
	"testing"
	"time"

	"stayline/internal/call/wiretime"
	"stayline/internal/media"
)

func TestCallerWithEarlyMediaIsBilledFromItsAckAfterAFault(t *testing.T) {
	given := time.Unix(1000, 0)
	for name, c := range map[string]struct{ back, ack, want time.Duration }{
		"the fault ended before the 200":  {-100 * time.Millisecond, 3500 * time.Millisecond, 3500*time.Millisecond - answerTrip},
		"the fault ended after the 200":   {time.Second, 3500 * time.Millisecond, time.Second - answerTrip},
		"the ACK is held back":            {-100 * time.Millisecond, 20 * time.Second, longestHoldUp - answerTrip},
		"it is held back without a fault": {-time.Minute, 20 * time.Second, 0},
	} {
		w, back := NewWatch(given.Add(-2*time.Minute)), given.Add(c.back)
		w.CallerAnswered(given, true)
		w.Interrupt(Outage{back.Add(-14 * time.Second), back}, back)
		w.Report(media.Report{At: given.Add(2 * time.Second), Heard: true, Began: 100 * time.Second, Listened: 110 * time.Second})
		w.Acknowledged(wiretime.Arrival(given.Add(c.ack)))
		if got := w.Start().Sub(given); got != c.want {
			t.Errorf("%s: the bill starts after %v, not %v", name, got, c.want)
		}
	}
}
