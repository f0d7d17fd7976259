//go:build open

package sim

import "testing"

// See journal/bugs/wrong-bills-in-rare-seeds.md.
func TestSeedsWithANeedlessDoubt(t *testing.T) {
	replaySeeds(t, Draw, map[string][]uint64{"the judge sees no fault": {31034736, 31041749}})
	replaySeeds(t, DrawQueues, map[string][]uint64{"a server briefly doubted that it reached the ends": {272}})
}

func TestSeedsWithAShortBill(t *testing.T) {
	replaySeeds(t, DrawQueueRaces, map[string][]uint64{"a site was lost before a caller's ACK was saved": {744}})
}
