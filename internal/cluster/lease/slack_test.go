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

func TestServersThatAllStarveBadlyRenewHalfAsOften(t *testing.T) {
	b := newStallingBench(t)
	holder := b.machines[7].holder
	calm := holder.Interval()
	for _, m := range b.machines {
		m.holder.Starved(b.now, 4*stallStep)
	}
	b.run(time.Second)
	if b.expectServing(); holder.Interval() < 2*calm {
		t.Errorf("it renews every %v, and did every %v", holder.Interval(), calm)
	}
	if b.run(stallsLast); holder.Interval() != calm {
		t.Errorf("afterwards it renews every %v", holder.Interval())
	}
}
