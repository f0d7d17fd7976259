package sim

import (
	"testing"

	"stayline/internal/cluster/lease"
)

// Where addresses move, an heir finishes a call that was still ringing, which would hide a 200 that went before its save.
func TestACrashAtEachStepLosesNoAnsweredCallOnFixedAddresses(t *testing.T) {
	plan := Plan{Servers: 3, Lease: lease.Cautious, Fixed: true, Calls: []string{"internal"}}
	calm := Run(plan, nil)
	if calm.Broken != nil || calm.Steps == 0 {
		t.Fatalf("without a fault, in %d steps: %v", calm.Steps, calm.Broken)
	}
	for step := 1; step <= calm.Steps; step++ {
		plan.Faults = []Fault{{Kind: Crash, Step: step}}
		if err := play(plan).Broken; err != nil {
			t.Errorf("at step %d: %v", step, err)
		}
	}
}
