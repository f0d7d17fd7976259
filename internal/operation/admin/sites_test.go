package admin

import (
	"net/netip"
	"strings"
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/operation/admin/api"
)

func TestStatusSaysWhyASitesLossWouldNotBeSurvived(t *testing.T) {
	ip := netip.MustParseAddr("192.0.2.1")
	for want, spoil := range map[string]func(nodes []api.Node, west *cluster.Server){
		"":                func([]api.Node, *cluster.Server) {},
		"only 1 of the 3": func(nodes []api.Node, _ *cluster.Server) { nodes[2] = api.Node{Member: true} },
		"no server":       func(_ []api.Node, west *cluster.Server) { west.Draining = true },
		"admit 100 calls": func(nodes []api.Node, _ *cluster.Server) { nodes[0].Calls = 101 },
		"to another site": func(_ []api.Node, west *cluster.Server) { west.Unrouted = "IPv4" },
		"cannot move": func(_ []api.Node, west *cluster.Server) {
			west.Segments = []netip.Prefix{netip.MustParsePrefix("198.51.100.0/24")}
		},
	} {
		var nodes []api.Node
		for i, site := range []string{"east", "west", "witness"} {
			nodes = append(nodes, api.Node{Site: site, Alive: true, Member: true, Incarnation: ident.Incarnation(i+1) % 3, Self: &api.Self{MaxCalls: 100}})
		}
		west := cluster.Server{Place: cluster.Place{Site: "west"}}
		spoil(nodes, &west)
		view := &cluster.View{
			Level: level.One, Members: cluster.Members{List: make([]cluster.Member, 3)},
			Servers:   map[ident.Incarnation]cluster.Server{1: {Name: "s1", Place: cluster.Place{Site: "east"}}, 2: west},
			Addresses: map[netip.Addr]cluster.Address{ip: {IP: ip, Home: "s1", Holder: 1}},
		}
		if east := sitesOf(view, nodes)[0]; east.Expendable != (want == "") || !strings.Contains(east.Problem, want) {
			t.Errorf("got %+v, want %q", east, want)
		}
	}
}

func TestALostSiteStaysListed(t *testing.T) {
	west := api.Node{Name: "s2", Site: "west", Alive: true}
	var known places
	known.fill([]api.Node{{Name: "s1", Site: "east", Rack: "r1", Alive: true}, west})
	for range 2 {
		nodes := []api.Node{{Name: "s1"}, west}
		known.fill(nodes)
		if sites := sitesOf(new(cluster.View), nodes); len(sites) != 2 || !sites[0].Down || sites[1].Down || nodes[0].Rack != "r1" {
			t.Fatalf("the sites are %+v, of the nodes %+v", sites, nodes)
		}
	}

	known.fill([]api.Node{west})
	namesake := []api.Node{{Name: "s1"}}
	if known.fill(namesake); namesake[0].Site != "" {
		t.Errorf("a node that was removed is still in %s", namesake[0].Site)
	}
}
