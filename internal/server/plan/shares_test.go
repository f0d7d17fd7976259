package plan_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/server/plan"
)

// Half of the calls are filed under one address, as a busy trunk's are.
func TestALostSitesCallsAreDealtEvenlyWhoeverGetsItsFixedAddresses(t *testing.T) {
	const calls = 4000
	view := twoSites()
	view.Level = level.Highest
	for at, address := range view.Addresses {
		address.Fixed = true
		view.Addresses[at] = address
	}
	for inc := range ident.Incarnation(4) {
		change(view, inc+1, fence)
	}
	before := plan.New(view)
	for n := 1; n <= perServer; n++ {
		inherit(view, ip(2, n), 8)
	}
	after, taken := plan.New(view), map[ident.Incarnation]int{}
	for n := range calls {
		call := cluster.Owned{ID: ident.CallID(fmt.Sprint(n)), Owner: 1, Via: []netip.Addr{ip(2, 1), ip(2+n%3, 1+n/2%perServer)}[n%2]}
		adopter := before.Adopter(call)
		share := after.Share(adopter, 1)
		if taken[adopter]++; after.Adopter(call) != adopter || !slices.Contains(share.Dealt, call.Via) || share.Among.To(call.ID) != adopter {
			t.Fatalf("call %s went to %d, and then to %d, which lists %v", call.ID, adopter, after.Adopter(call), share)
		}
	}
	for inc := ident.Incarnation(5); inc <= 8; inc++ {
		if taken[inc] < calls/4*9/10 || !before.Share(inc, 1).Covers(after.Share(inc, 1)) {
			t.Errorf("server %d takes %d, by %v and then by %v", inc, taken[inc], before.Share(inc, 1), after.Share(inc, 1))
		}
	}
	if later := after.Without(5).Share(6, 1); after.Share(6, 1).Covers(later) || !later.Covers(after.Share(6, 1)) {
		t.Errorf("one more loss leaves the share %v", later)
	}
}
