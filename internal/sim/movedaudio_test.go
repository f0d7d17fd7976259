package sim

import "testing"

// Its old anchor sees the audio stop, and the owner does not have its 200.
func TestEndThatTakesANewAnchorAsAnOutageBeginsIsNotTakenToHaveLeftThen(t *testing.T) {
	replaySeeds(t, DrawHarsh, map[string][]uint64{"it was billed 17 s short with no doubt": {52001560}})
}

func TestAPulseThatIsBeingRepeatedVouchesForNothing(t *testing.T) {
	plan := DrawSilent(18046692)
	plan.Seed = 18046726
	if err := play(plan).Broken; err != nil {
		t.Error(err)
	}
}
