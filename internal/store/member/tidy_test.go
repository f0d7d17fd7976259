package member

import (
	"testing"
	"time"
)

func TestHistoryIsDroppedSeldomAndTheStoreStaysSmall(t *testing.T) {
	const mib, slice, hour = 1 << 20, defaultHistory / historySlices, 360
	for name, c := range map[string]struct{ live, perSlice, most, compactions int64 }{
		"quiet":      {live: 50 * mib, perSlice: 10 * mib, most: 230 * mib, compactions: 40},
		"large":      {live: 800 * mib, perSlice: 60 * mib, most: 1900 * mib, compactions: 45},
		"many calls": {live: 10 * mib, perSlice: 150 * mib, most: 1400 * mib, compactions: 180},
	} {
		var checkpoint, compacted, compactions int64
		least := c.live
		for now := int64(1); now <= hour; now++ {
			size := c.live + (now-compacted)*c.perSlice
			if size > c.most {
				t.Fatalf("%s: the store has %d MiB after %d slices", name, size/mib, now)
			}
			if least = min(least, size); compactionDue(defaultHistory, time.Duration(now-checkpoint)*slice, size, least) {
				compacted, checkpoint, least, compactions = checkpoint, now, size, compactions+1
			}
		}
		if compactions > c.compactions {
			t.Errorf("%s: %d compactions in an hour", name, compactions)
		}
	}
}
