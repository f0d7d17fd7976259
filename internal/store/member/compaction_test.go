package member

import (
	"testing"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/store"
)

func TestHistoryIsDroppedSeldomAndTheStoreStaysSmall(t *testing.T) {
	const mib, slice, hour = 1 << 20, defaultHistory / historySlices, 360
	for name, c := range map[string]struct{ live, perSlice, most, compactions, kept int64 }{
		"quiet":      {live: 50 * mib, perSlice: 10 * mib, most: 230 * mib, compactions: 40, kept: historySlices},
		"large":      {live: 800 * mib, perSlice: 60 * mib, most: 1300 * mib, compactions: 60, kept: 2},
		"many calls": {live: 10 * mib, perSlice: 150 * mib, most: 800 * mib, compactions: 180, kept: 2},
	} {
		var compacted, compactions int64
		stored := codec.Encode(past{})
		for now := int64(1); now <= hour; now++ {
			size := c.live + (now-compacted)*c.perSlice
			if size > c.most {
				t.Fatalf("%s: the store has %d MiB after %d slices", name, size/mib, now)
			}
			p, err := codec.Decode[past](stored) // Each slice may have another leader.
			if err != nil {
				t.Fatal(err)
			}
			if rev := int64(p.note(checkpoint{time.Unix(0, 0).Add(time.Duration(now) * slice), store.Revision(now)}, size, slice)); rev != 0 {
				if compacted, compactions = rev, compactions+1; now-rev < c.kept {
					t.Fatalf("%s: only %d slices are kept", name, now-rev)
				}
			}
			stored = codec.Encode(p)
		}
		if compactions > c.compactions {
			t.Errorf("%s: %d compactions in an hour", name, compactions)
		}
	}
}

func TestAClockThatStepsBackDoesNotStopCompaction(t *testing.T) {
	stepped := time.Unix(1e9, 0)
	p := past{Checkpoints: []checkpoint{{stepped.Add(time.Hour), 1}}, Compacted: stepped.Add(time.Hour)}
	p.note(checkpoint{stepped, 2}, 0, time.Second)
	if rev := p.note(checkpoint{stepped.Add(historySlices * time.Second), 3}, 0, time.Second); rev != 2 {
		t.Errorf("compacted to %d", rev)
	}
}
