package node

import (
	"testing"
	"time"

	"stayline/internal/cluster"
)

func TestAServerThatWasCutOffFromItsPhonesWaitsLongerForWork(t *testing.T) {
	var waits probation
	for i, fence := range []struct {
		ran  time.Duration
		ends cluster.Ends
		want time.Duration
	}{
		{time.Minute, cluster.InTouch, 2 * time.Second},
		{time.Minute, cluster.InTouch, 8 * time.Second},
		{time.Hour, cluster.ManySilent, 20 * time.Second},
		{23 * time.Second, cluster.ManySilent, 80 * time.Second},
		{83 * time.Second, cluster.ManySilent, 5 * time.Minute},
		{time.Hour, cluster.InTouch, 2 * time.Second},
		{time.Minute, cluster.ManySilent, 20 * time.Second},
	} {
		if got := waits.next(fence.ran, cluster.Server{Ends: fence.ends}); got != fence.want {
			t.Errorf("after fence %d it waits %v, want %v", i, got, fence.want)
		}
	}
}

func TestOneCutBetweenSitesCountsOnce(t *testing.T) {
	var waits probation
	for i, fence := range []struct{ ran, want time.Duration }{{time.Hour, time.Minute}, {4 * time.Second, time.Minute}, {2 * time.Minute, 3 * time.Minute}} {
		if got := waits.next(fence.ran, cluster.Server{Standing: cluster.Parted}); got != fence.want {
			t.Errorf("after fence %d it waits %v, want %v", i, got, fence.want)
		}
	}
}
