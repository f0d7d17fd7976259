package lease

import (
	"testing"
	"time"
)

func TestStarvationIsWaitedOutButPutsNoLaterReplacementOffBeyondFiveSeconds(t *testing.T) {
	b := newStallingBench(t)
	slack := b.machines[7].holder.Slack
	for stall := stallStep; stall <= 6*time.Second; stall += stallStep {
		for _, m := range b.machines {
			m.holder.Starved(b.now, stall)
		}
		if b.run(stallStep); slack() <= stall {
			t.Fatalf("a slack of %v in a stall of %v", slack(), stall)
		}
	}
	if b.run(3*time.Second + stallStep); slack() != 3*time.Second {
		t.Errorf("a slack of %v, 3 s after the stall", slack())
	}
}
