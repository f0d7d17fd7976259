package plan_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/server/plan"
)

// twoSites has servers 1 to 4 in the east and 5 to 8 in the west, with the odd and the even ones in racks of their own.
func twoSites() *cluster.View {
	view := steadyCluster(8)
	for inc := range view.Servers {
		change(view, inc, func(s *cluster.Server) {
			s.Place = cluster.Place{Site: []string{"east", "west"}[(inc-1)/4], Rack: fmt.Sprint("r", uint64(inc%2))}
		})
	}
	return view
}

func heirsOfFirst(p *plan.Plan) (heirs []ident.Incarnation) {
	for n := 1; n <= perServer; n++ {
		heirs = append(heirs, p.Holder(ip(1, n)))
	}
	slices.Sort(heirs)
	return slices.Compact(heirs)
}

func TestHeirsAreInTheSiteAndInAnotherRack(t *testing.T) {
	for name, c := range map[string]struct{ lost, heirs []ident.Incarnation }{
		"a server":                    {[]ident.Incarnation{1}, []ident.Incarnation{2, 4}},
		"a rack":                      {[]ident.Incarnation{1, 3}, []ident.Incarnation{2, 4}},
		"too many for the last there": {[]ident.Incarnation{1, 2, 3}, []ident.Incarnation{4, 5, 6, 7}},
		"the site":                    {[]ident.Incarnation{1, 2, 3, 4}, []ident.Incarnation{5, 6, 7, 8}},
	} {
		if got := heirsOfFirst(plan.New(twoSites()).Without(c.lost...)); !slices.Equal(got, c.heirs) {
			t.Errorf("%s: the heirs are %v, want %v", name, got, c.heirs)
		}
	}
}

// Each site has a range of addresses, as real ones do.
func TestCallsWithoutALocalEndSpreadEvenlyOverTheirOwnersHeirs(t *testing.T) {
	const calls, addresses = 8000, 2 * perServer // Those of the other rack.
	p, filed := plan.New(twoSites()), map[netip.Addr]int{}
	for n := range calls {
		filed[p.Via(cluster.Owned{ID: ident.CallID(fmt.Sprint(n)), Owner: 1})]++
	}
	for ip, n := range filed {
		if n > calls/addresses*5/4 || len(filed) != addresses {
			t.Errorf("%v, one of %d, would take %d of %d calls", ip, len(filed), n, calls)
		}
	}
}

func TestAnAddressThatIsNotServedGoesToAnotherSite(t *testing.T) {
	view := twoSites()
	if heir := plan.New(view).Relief(view.Addresses[ip(1, 1)]); heir < 5 {
		t.Errorf("it goes to %d, which has the same uplink", heir)
	}
}

func TestNewCallsStayInTheirSite(t *testing.T) {
	p := plan.New(twoSites())
	for n := range 100 {
		if id := ident.CallID(fmt.Sprint(n)); p.Near(id, 1) > 4 || p.Near(id, 5) < 5 {
			t.Fatalf("call %s goes from 1 to %d, and from 5 to %d", id, p.Near(id, 1), p.Near(id, 5))
		}
	}
}

func TestAddressStaysOnItsSegment(t *testing.T) {
	view := steadyCluster(7)
	for inc := range view.Servers { // 1 to 3 share one subnet, and 4 to 7 another.
		change(view, inc, func(s *cluster.Server) { s.Segments = []netip.Prefix{netip.PrefixFrom(ip(int(inc), 0), 22).Masked()} })
	}
	change(view, 3, func(s *cluster.Server) { s.Standing = cluster.OnProbation })
	if got := heirsOfFirst(plan.New(view).Without(1, 2)); !slices.Equal(got, []ident.Incarnation{3}) {
		t.Errorf("the heirs are %v, though 3 is on the segment", got)
	}
	for inc := range ident.Incarnation(3) {
		if view.Leaving(ip(1, 1)) {
			t.Errorf("the ends are moved with %d servers of the segment draining", inc)
		}
		change(view, inc+1, func(s *cluster.Server) { s.Draining = true })
	}
	if !view.Leaving(ip(1, 1)) {
		t.Error("the ends stay on an address whose whole segment drains")
	}
	if inherit(view, ip(1, 1), 4); view.Reachable(ip(1, 1)) {
		t.Error("the address counts as working on another segment")
	}
	change(view, 3, func(s *cluster.Server) { s.Draining = false })
	if got := plan.New(view).Relief(view.Addresses[ip(1, 1)]); got != 3 {
		t.Errorf("the address returns to %d, want 3", got)
	}
}
