//go:build open

package sim

import "testing"

// Each of these fails: see journal/bugs/rare-seeds-of-level-4.md.
func TestRareSeedsThatStillFail(t *testing.T) {
	replaySeeds(t, Draw, map[string][]uint64{"a re-INVITE follows the stray BYE of its dialog": {9290011825}})
	replaySeeds(t, DrawHarsh, map[string][]uint64{"an heir rings a callee anew after an outage, and is lost": {9280005229}})
}

// Each of these fails: see journal/bugs/rare-seeds-of-bills.md.
func TestRareSeedsOfBillsThatStillFail(t *testing.T) {
	replaySeeds(t, DrawHarsh, map[string][]uint64{"a BYE that waited in its connection leaves a doubt": {70700604}})
	replaySeeds(t, DrawSilent, map[string][]uint64{"a probe's copy waits through an outage": {70700842}})
}
