package sim

import "testing"

func TestRecordedSeeds(t *testing.T) { playSeeds(t, DrawRecorded, (*seedCount+4)/5) }

func TestEveryStepOfARecordedCall(t *testing.T) {
	strikeEveryStep(t, Plan{Recorded: true}, []string{"outbound", "hold", "blind-transfer", "attended-transfer"})
}

func TestRecordedSeedsThatOnceFailed(t *testing.T) {
	replaySeeds(t, DrawRecorded, map[string][]uint64{"an anchor that the heir did not know of recorded in a pause": {61010796}})
}
