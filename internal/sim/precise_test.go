package sim

import "testing"

func TestSeedsThatHadAWrongBillWithoutDoubt(t *testing.T) {
	replaySeeds(t, Draw, map[string][]uint64{"a server froze again before it had read what came in a blackout": {6613773359}})
	replaySeeds(t, DrawHarsh, map[string][]uint64{
		"an old copy of a callee's 200 passed for the answer to a repeated INVITE": {6613771671},
		"such a copy passed for a sign that the BYE behind it was fresh":           {8140003037},
		"the network doubled the last copy of a BYE, whose caller had given 481":   {8130005750},
	})
}

func TestSeedsThatHadImpreciseBills(t *testing.T) {
	replaySeeds(t, Draw, map[string][]uint64{"two drains lose two copies of a callee's 200": {70196093}})
	replaySeeds(t, DrawAnswered, map[string][]uint64{"small doubts at a call's start and end add up": {61010971}})
	replaySeeds(t, DrawDrains, map[string][]uint64{"the network loses a muted caller's ACK and the next 200": {91000942}})
	replaySeeds(t, DrawOffice, map[string][]uint64{"a call is answered while both servers drain": {95000331}})
	replaySeeds(t, DrawAnswered, map[string][]uint64{"an ACK is lost with its owner, and the heir stalls": {95000557}})
	replaySeeds(t, DrawHarsh, map[string][]uint64{
		"a callee's doubt reaches back to before its INVITE left":      {70012490},
		"a move takes a silent end's connection just before an outage": {70013530},
	})
}
