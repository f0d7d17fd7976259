package cluster_test

import (
	"net/netip"
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

func TestACarriersAnchorAvoidsAServerThatMissesItWhereverItsTrunkIs(t *testing.T) {
	type servers = map[ident.Incarnation]cluster.Server
	ipOf := func(n ident.Incarnation) netip.Addr { return netip.AddrFrom4([4]byte{192, 0, 2, byte(n)}) }
	cut, answered := cluster.Server{Misses: []string{"main"}}, cluster.Server{Reaches: []string{"main"}}
	for name, c := range map[string]struct {
		servers servers
		want    ident.Incarnation
	}{
		"no cut":                    {servers{1: {}, 2: {}, 3: {}}, 1},
		"a cut":                     {servers{1: cut, 2: {}, 3: answered}, 2},
		"the trunk's server lost":   {servers{1: cut, 2: {Fenced: true}, 3: {}, 4: cut}, 3},
		"the trunk's server drains": {servers{1: cut, 2: {Draining: true}, 3: answered, 4: {}}, 3},
		"no other server":           {servers{1: cut, 2: {Fenced: true}}, 1},
	} {
		view := cluster.View{Servers: c.servers, Addresses: map[netip.Addr]cluster.Address{}, Trunks: map[string]cluster.Trunk{"main": {IP: ipOf(2)}}}
		for n := range c.servers {
			view.Addresses[ipOf(n)] = cluster.Address{IP: ipOf(n), Holder: n, Fixed: true}
		}
		if got := view.AnchorFor("main", ipOf(1)); got != ipOf(c.want) {
			t.Errorf("%s: the anchor is at %v, want %v", name, got, ipOf(c.want))
		}
	}
}
