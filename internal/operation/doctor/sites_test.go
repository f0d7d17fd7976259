package doctor

import (
	"net/netip"
	"testing"

	"stayline/internal/base/config"
	"stayline/internal/operation/admin/api"
)

func TestServersOnAnotherSubnetAreNamed(t *testing.T) {
	const here, there = "192.0.2.0/24", "198.51.100.0/24"
	for want, subnets := range map[Level][]string{"": {here, here}, Warning: {here, there}, Failure: {there, there}} {
		e := &exam{node: config.Node{Name: "s1", Addresses: config.Addresses{Mode: config.ModeARP, Own: []netip.Addr{netip.MustParseAddr("192.0.2.101")}}}}
		for _, subnet := range subnets {
			e.status.Nodes = append(e.status.Nodes, api.Node{Incarnation: 1, Segments: []netip.Prefix{netip.MustParsePrefix(subnet)}})
		}
		if e.segment(); append(e.findings, Finding{})[0].Level != want {
			t.Errorf("beside %v: %v", subnets, e.findings)
		}
	}
}
