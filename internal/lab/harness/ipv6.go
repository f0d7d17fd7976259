package harness

import (
	"stayline/internal/base/config"
	"stayline/internal/lab/network"
)

// addIPv6 gives half of a server's addresses, and its routers, a twin.
func (h *harness) addIPv6(node *config.Node) {
	if h.Scenario.IPv6Share == 0 || h.network == nil {
		return
	}
	a := &node.Addresses
	for _, ip := range a.Own[:addressesPerServer/2] {
		a.Own = append(a.Own, network.IPv6(ip))
	}
	for _, ip := range a.BGP.Peers {
		a.BGP.Peers = append(a.BGP.Peers, network.IPv6(ip))
	}
}

func (h *harness) noteLimitsOfIPv6() {
	switch s := h.Scenario; {
	case s.IPv6Share == 0:
	case h.network == nil:
		h.notRun("ipv6_share: loopback has only one IPv6 address")
	case s.Network.AddressMove > 0 || s.Network.Routed:
		h.notRun("address_move_ms and routed: the gateway follows an IPv6 address at once, and anywhere")
	}
}
