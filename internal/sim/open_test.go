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
	replaySeeds(t, Draw, map[string][]uint64{"a callee without audio answers too late, and two packets of its BYE are lost": {6665593}})
	replaySeeds(t, DrawDrains, map[string][]uint64{"a silent end's BYE from us is lost, and its copy comes late": {6660139}})
	replaySeeds(t, DrawSilent, map[string][]uint64{
		"a probe's copy waits through an outage":                   {70700842},
		"a slow 200 to a re-INVITE proves only when that was sent": {6660220},
	})
}
