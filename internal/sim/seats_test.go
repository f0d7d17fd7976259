package sim

import (
	"testing"
	"time"

	"stayline/internal/cluster/lease"
)

// Only sites of five servers or more deal their standbys among seats, and list a lost site's calls without plans.
func TestSeedsOfLargeSites(t *testing.T) {
	playSeeds(t, func(seed uint64) Plan {
		if seed%2 == 0 {
			plan := Draw(seed)
			plan.Servers = 7
			return plan
		}
		plan := DrawSites(seed)
		plan.Servers = 15
		return plan
	}, (*seedCount+99)/100)
}

// The first stall has been forgotten when the second comes.
func TestSeedsOfStallsThatAllShare(t *testing.T) {
	playSeeds(t, func(seed uint64) Plan {
		plan, stall := Draw(seed), time.Duration(40+seed%12*10)*time.Millisecond
		plan.Lease = lease.Default
		plan.Faults = append(plan.Faults, Fault{Kind: Blackout, At: time.Second, For: stall}, Fault{Kind: Blackout, At: 8 * time.Second, For: stall})
		return plan
	}, (*seedCount+49)/50)
}
