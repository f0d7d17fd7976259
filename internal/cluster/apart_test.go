package cluster

import (
	"net/netip"
	"testing"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
)

func TestAThirdSitesServerCarriesSignallingBetweenSitesWithFixedAddresses(t *testing.T) {
	view := &View{Servers: map[ident.Incarnation]Server{}}
	for inc, site := range map[ident.Incarnation]string{1: "a", 2: "a", 3: "b", 4: "c"} {
		view.Servers[inc] = Server{Incarnation: inc, Mode: config.ModeFixed, Place: Place{Site: site}}
	}
	if !view.Servers[1].Apart(view.Servers[3]) || view.Servers[1].Apart(view.Servers[2]) {
		t.Error("servers with fixed addresses are not apart by their sites")
	}
	if across, within := view.SignallingTransits(1, 3), view.SignallingTransits(1, 2); len(across) != 1 || len(within) != 0 {
		t.Errorf("there are %d ways round between sites, and %d within one", len(across), len(within))
	}
}

func TestATieBreakerJoinsSubnetsWhoseSitesHaveNoNames(t *testing.T) {
	view := &View{Servers: map[ident.Incarnation]Server{}, Members: Members{List: []Member{{Name: "tie-breaker"}}}}
	for inc, subnet := range map[ident.Incarnation]string{1: "192.0.2.0/24", 2: "192.0.2.0/24", 3: "198.51.100.0/24"} {
		view.Servers[inc] = Server{Incarnation: inc, Segments: []netip.Prefix{netip.MustParsePrefix(subnet)}}
	}
	if across, within := view.Transits(1, 3), view.Transits(1, 2); len(across) != 1 || len(within) != 0 {
		t.Errorf("there are %d ways round between subnets, and %d within one", len(across), len(within))
	}
}
