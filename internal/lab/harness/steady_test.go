package harness

import (
	"fmt"
	"net/netip"
	"testing"

	"stayline/internal/base/config"
	"stayline/internal/operation/admin/api"
)

func TestARunWaitsForEachServer(t *testing.T) {
	own := []netip.Addr{netip.MustParseAddr("192.0.2.1")}
	planned := []config.Node{{Name: "m1", Member: true}, {Name: "s1", Server: true, Addresses: config.Addresses{Own: own}}}
	for want, change := range map[string]func(*api.Node){
		"<nil>":                           func(*api.Node) {},
		"s1 does not serve":               func(n *api.Node) { n.Self = nil },
		"s1 is on_probation":              func(n *api.Node) { n.Steady, n.Standing = false, "on_probation" },
		"s1 has not loaded the directory": func(n *api.Node) { n.Self.Provisioning = 0 },
		"s1 does not hold 192.0.2.1":      func(n *api.Node) { n.Addresses = nil },
	} {
		node := api.Node{Name: "s1", Steady: true, Addresses: own, Self: &api.Self{Serving: true, Provisioning: 1}}
		change(&node)
		if got := fmt.Sprint(unsteady(planned, []api.Node{node})); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
