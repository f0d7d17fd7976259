package liveness

import (
	"testing"
	"time"
)

func TestAnswerThatWaitedProvesNothingPastItsArrival(t *testing.T) {
	rang := time.Unix(1000, 0)
	w, arrived, taken := NewWatch(rang), rang.Add(2*time.Second), rang.Add(20*time.Second)
	w.CalleeAnswered(taken)
	if w.AnswerArrived(Arrival{At: arrived}); !w.Known().Equal(arrived) {
		t.Errorf("it is known to have stayed for %v", w.Known().Sub(arrived))
	}
}
