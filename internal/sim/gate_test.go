package sim

import (
	"testing"
	"time"

	"stayline/internal/cluster/lease"
)

// A phone on TCP repeats nothing, so it never gets over an answer that was dropped at the gate.
func TestAGateThatShutsUnderAGoodLeaseLosesNoCall(t *testing.T) {
	for _, story := range []string{"hold", "attended-transfer"} {
		plan := Plan{Servers: 3, Lease: lease.Cautious, Connected: true, Calls: []string{story}}
		for step := range Run(plan, nil).Steps {
			plan.Faults = []Fault{{Kind: SlowGate, Step: step + 1, For: 100 * time.Millisecond}}
			if err := play(plan).Broken; err != nil {
				t.Errorf("%s, step %d: %v", story, step+1, err)
			}
		}
	}
}
