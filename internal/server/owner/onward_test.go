package owner

import (
	"testing"
	"time"

	"stayline/internal/base/loop/looptest"
	"stayline/internal/server/part/parttest"
)

func TestADrainsMovesOffAFixedAddressAreSpreadOut(t *testing.T) {
	const ends, parts = 600, 6
	o := &Owner{Config: Config{Env: parttest.Env(looptest.New(), parttest.View(2), 1, parttest.Dead)}}
	if wait := o.onwardTurn(); wait != 0 {
		t.Errorf("the first end waits for %v", wait)
	}
	begun := map[time.Duration]int{}
	for range ends {
		begun[o.onwardTurn()/(onwardWithin/parts)]++
	}
	for part, count := range begun {
		if part >= parts || count > 2*ends/parts {
			t.Errorf("%d of %d moves begin in part %d of %d", count, ends, part, parts)
		}
	}
}
