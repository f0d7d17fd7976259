package health

import (
	"testing"
	"time"
)

func TestSlowAnswersJustAfterAnOutageAreNoCut(t *testing.T) {
	p := newProber(t, maxTargets)
	p.Outages.onResume = func(time.Time) {}
	p.loop.Advance(10 * time.Second)
	p.Outages.Suspend(p.Now())
	p.Outages.SetLeased(false)
	p.loop.Advance(14 * time.Second)
	p.Outages.SetLeased(true)
	p.Outages.Resume()
	p.connected = false
	for range 100 {
		if p.loop.Advance(10 * time.Millisecond); p.saidCutOff {
			t.Fatal("it took the crowd after an outage for a cut")
		}
	}
	if p.loop.Advance(2 * time.Second); !p.saidCutOff {
		t.Error("it has not noticed a cut that lasts")
	}
}
