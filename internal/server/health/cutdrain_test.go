package health

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/server/plan"
)

func TestASiteDrainsToAPartedOneByWayOfTheTieBreaker(t *testing.T) {
	kept, given := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	view := &cluster.View{
		Members:   cluster.Members{List: []cluster.Member{{Name: "tie-breaker"}}},
		Servers:   map[ident.Incarnation]cluster.Server{1: {Incarnation: 1, Name: "s1", Standing: cluster.Steady, Draining: true, Place: cluster.Place{Site: "east"}}},
		Addresses: map[netip.Addr]cluster.Address{kept: {IP: kept, Home: "s1", Holder: 1}, given: {IP: given, Home: "s2", Holder: 2}},
	}
	part := func(links ...cluster.BadLink) {
		view.Servers[2] = cluster.Server{Incarnation: 2, Name: "s2", Standing: cluster.Parted, Place: cluster.Place{Site: "west"}, Health: cluster.LinkHealth{Links: links}}
	}
	silent := cluster.BadLink{Peer: 1, Fault: cluster.NoAudio}
	if part(silent, cluster.BadLink{Peer: 1, Fault: cluster.NoSignalling}); plan.New(view).Holder(kept) != 1 || len(view.Transits(2, 1)) != 1 {
		t.Errorf("before they are connected, its heir is %d, and the ways round are %v", plan.New(view).Holder(kept), view.Transits(2, 1))
	}
	if part(silent); plan.New(view).Holder(kept) != 2 {
		t.Error("nothing is handed over once they are")
	}
	if standing := decide(view, view.Servers[2], Findings{}, time.Now(), 0, time.Second); standing != cluster.Parted {
		t.Errorf("halfway the heir is %v, so the cut would replace one of them", standing)
	}
	view.Addresses[kept] = cluster.Address{IP: kept, Home: "s1", Holder: 2}
	if _, counts := working(view)[1]; counts {
		t.Error("the links to the empty site still count")
	}
}
