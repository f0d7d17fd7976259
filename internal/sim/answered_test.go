package sim

import (
	"fmt"
	"testing"
	"time"

	"stayline/internal/cluster/lease"
)

func TestAnsweredSeeds(t *testing.T) { playSeeds(t, DrawAnswered, (*seedCount+4)/5) }

// TestEveryStepOfAScript strikes whichever server is about to act, before each step of each verb.
func TestEveryStepOfAScript(t *testing.T) {
	for _, story := range AnsweredStories() {
		for _, fault := range []Fault{{Kind: Crash}, {Kind: Freeze, For: 2 * time.Second}, {Kind: LateWords, For: time.Second}, {Kind: Drain, For: time.Second}} {
			t.Run(story+"/"+string(fault.Kind), func(t *testing.T) {
				t.Parallel()
				plan := Plan{Servers: 3, Lease: lease.Cautious, Office: true, Calls: []string{story}}
				calm := Run(plan, nil)
				if calm.Broken != nil || calm.Told != 1 {
					t.Fatalf("without a fault, in %d steps: %v", calm.Steps, play(plan).Broken)
				}
				for fault.Step = 1; fault.Step <= calm.Steps; fault.Step++ {
					t.Run(fmt.Sprint(fault.Step), func(t *testing.T) {
						plan.Faults = []Fault{fault}
						if err := play(plan).Broken; err != nil {
							t.Error(err)
						}
					})
				}
			})
		}
	}
}
