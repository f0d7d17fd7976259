package sim

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/cluster"
	"stayline/internal/cluster/lease"
)

// DrawSites returns a seed's plan for three sites that are far apart, of which one is lost as a whole.
func DrawSites(seed uint64) Plan {
	plan, r := Draw(seed), rand.New(rand.NewPCG(seed, 180))
	plan.Servers, plan.Sites, plan.Lease, plan.Connected = 6, founders, lease.Default, !plan.Fixed && r.IntN(2) == 0
	plan.SiteRTT = pick[time.Duration](r, 10, 70, 70, 120) * time.Millisecond
	plan.Faults = append(plan.Faults[:r.IntN(2)], Fault{Kind: SiteLoss, Step: 1 + r.IntN(40*len(plan.Calls)), For: pick[time.Duration](r, 2, 20) * time.Second})
	return plan
}

// placeOf deals the nodes out to the sites.
func (p Plan) placeOf(node int) cluster.Place {
	if p.Sites == 0 {
		return cluster.Place{}
	}
	return cluster.Place{Site: fmt.Sprint("site", node%p.Sites)}
}

// way returns what the distance adds to a packet's way to another node.
func (n *node) way(to *node) time.Duration {
	if to == nil || n.place.Site == to.place.Site {
		return 0
	}
	return n.world.plan.SiteRTT / 2
}

// farSave is the longest that the distance makes a save take: a round trip to the leader and one to a follower, for the
// batch under way and then for its own.
func (p Plan) farSave() time.Duration { return 4 * p.SiteRTT }

// site returns the node and the others in its site.
func (n *node) site() []*node {
	return slices.DeleteFunc(slices.Clone(n.world.nodes), func(other *node) bool { return other.place.Site != n.place.Site })
}

func (n *node) segments() (segments []netip.Prefix) {
	if !n.world.plan.Routed {
		return nil
	}
	for _, neighbour := range n.site() {
		for _, own := range neighbour.own {
			segments = append(segments, netip.PrefixFrom(own.IP, own.IP.BitLen()))
		}
	}
	return segments
}
