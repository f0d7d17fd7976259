package node

import (
	"testing"
	"time"
)

func TestAServerThatWasCutOffFromItsPhonesWaitsLongerForWork(t *testing.T) {
	var waits probation
	for i, fence := range []struct {
		ran    time.Duration
		cutOff bool
		want   time.Duration
	}{
		{time.Minute, false, 2 * time.Second},
		{time.Minute, false, 8 * time.Second},
		{time.Hour, true, 20 * time.Second},
		{23 * time.Second, true, 80 * time.Second},
		{83 * time.Second, true, 5 * time.Minute},
		{time.Hour, false, 2 * time.Second},
		{time.Minute, true, 20 * time.Second},
	} {
		if got := waits.next(fence.ran, fence.cutOff); got != fence.want {
			t.Errorf("after fence %d it waits %v, want %v", i, got, fence.want)
		}
	}
}
