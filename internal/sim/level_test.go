package sim

import "testing"

// Below their level, new fields are dropped at each save, and every promise must hold without them.
func TestSeedsBeforeAnUpgradeIsFinished(t *testing.T) {
	playSeeds(t, func(seed uint64) Plan {
		plan := Draw(seed)
		plan.Unfinished = true
		return plan
	}, (*seedCount+3)/4)
}
