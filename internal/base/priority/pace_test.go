package priority

import (
	"testing"
	"testing/synctest"
	"time"
)

func waited(p *Pace, batches int) time.Duration {
	began := time.Now()
	for range batches {
		p.Wait()
	}
	return time.Since(began)
}

func TestPaceHoldsBackOnlyABusyGoroutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p Pace
		if took := waited(&p, paceBurst); took != 0 {
			t.Errorf("a burst waited for %v", took)
		}
		if took := waited(&p, 100); took < 99*Beat || took > 100*Beat {
			t.Errorf("100 more batches took %v", took)
		}
		for range 1000 {
			time.Sleep(Beat)
			if took := waited(&p, 1); took != 0 {
				t.Fatalf("a goroutine that keeps the pace waited for %v", took)
			}
		}
	})
}

func TestRushLiftsThePaceAndLeavesNoDebt(t *testing.T) {
	defer rushUntil.Store(nil)
	synctest.Test(t, func(t *testing.T) {
		var p Pace
		Rush(time.Second)
		if took := waited(&p, 10_000); took != 0 {
			t.Errorf("a rush waited for %v", took)
		}
		time.Sleep(time.Second + Beat)
		if took := waited(&p, paceBurst+1); took == 0 || took > Beat {
			t.Errorf("after the rush, one more than a burst took %v", took)
		}
	})
}
