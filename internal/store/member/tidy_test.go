package member

import (
	"testing"
	"time"
)

func TestHistoryIsDroppedSeldomAndTheStoreStaysSmall(t *testing.T) {
	const mib, slice, hour = 1 << 20, 10 * time.Second, 360
	for name, c := range map[string]struct {
		live, perSlice, most int64
		compactions, kept    int
	}{
		"quiet":      {live: 50 * mib, perSlice: 10 * mib, most: 420 * mib, compactions: 60, kept: historySlices},
		"large":      {live: 800 * mib, perSlice: 60 * mib, most: 1300 * mib, compactions: 60, kept: 2},
		"many calls": {live: 10 * mib, perSlice: 150 * mib, most: 800 * mib, compactions: 180, kept: 2},
	} {
		past, compacted, compactions := compactor{slice: slice}, int64(0), 0
		for now := int64(1); now <= hour; now++ {
			size := c.live + (now-compacted)*c.perSlice
			if size > c.most {
				t.Fatalf("%s: the store has %d MiB after %d slices", name, size/mib, now)
			}
			if rev := past.due(checkpoint{time.Unix(0, 0).Add(time.Duration(now) * slice), now}, size); rev != 0 {
				if compacted, compactions = rev, compactions+1; int(now-rev) < c.kept {
					t.Fatalf("%s: only %d slices are kept", name, now-rev)
				}
			}
		}
		if compactions > c.compactions {
			t.Errorf("%s: %d compactions in an hour", name, compactions)
		}
	}
}
