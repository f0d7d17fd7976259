package liveness

import (
	"slices"
	"testing"
	"time"
)

func rangThroughAnOutage(stream bool) *Watch {
	w := NewWatch(at(0))
	w.Rang(Arrival{At: at(1), Stream: stream})
	w.Interrupt(Outage{at(2), at(4)}, at(4))
	return &w
}

func TestOnlyFreshRingingClearsTheDoubtOfAnAnswer(t *testing.T) {
	for name, c := range map[string]struct {
		stream         bool
		rang, answered float64
		doubted        bool
	}{
		"a datagram":                          {false, 5.2, 5.3, false},
		"one that may have strayed":           {false, 4.2, 6, true},
		"on a connection":                     {true, 5.2, 6, false},
		"with the 200 waiting behind it":      {true, 9, 9.1, true},
		"that a new holder may have repeated": {true, 4.2, 9, true},
	} {
		w := rangThroughAnOutage(c.stream)
		w.Rang(Arrival{At: at(c.rang), Stream: c.stream})
		w.CalleeAnswered(at(c.answered))
		if w.AnswerArrived(Arrival{At: at(c.answered), Stream: c.stream}); w.Answer.Delay > 0 != c.doubted {
			t.Errorf("%s: the delay is %v", name, w.Answer.Delay)
		}
	}
}

func TestACalleeThatIgnoresCopiesIsAskedThreeTimes(t *testing.T) {
	w := rangThroughAnOutage(false)
	var asked []int64
	for next := w.RingCheckAt(); !next.IsZero() && len(asked) < 9; next = w.RingCheckAt() {
		w.RingChecked(next)
		asked = append(asked, int64(next.Sub(at(4))/time.Millisecond))
	}
	if !slices.Equal(asked, []int64{1100, 1600, 2100}) {
		t.Errorf("it was asked after %v ms", asked)
	}
}
