package network

import (
	"errors"
	"net/netip"

	"github.com/mdlayher/arp"
	"github.com/vishvananda/netlink"
)

const (
	// Each host's own and service addresses are in one subnet of this length.
	hostBits = 24
	// firstGuest is the first address there that the other hosts of its site take.
	firstGuest = 40
)

// addSubnets puts a host on the whole network or, with routed sites, only on the subnets of its site's hosts.
// The bridge then stands in for the routers between the sites.
func (n *Network) addSubnets(link netlink.Link, host Host) error {
	add := func(ip netip.Addr, bits int) error {
		return netlink.AddrAdd(link, &netlink.Addr{IPNet: ipNet(netip.PrefixFrom(ip, bits))})
	}
	if !n.config.Routed {
		return add(host.IP(), gateway.Bits())
	}
	err := add(host.IP(), hostBits)
	for other, site := range n.config.Sites {
		if ip := Host(other).IP().As4(); Host(other) != host && site == n.config.Sites[host] {
			ip[3] = byte(firstGuest + host)
			err = errors.Join(err, add(netip.AddrFrom4(ip), hostBits))
		}
	}
	return errors.Join(err, netlink.RouteAdd(&netlink.Route{LinkIndex: link.Attrs().Index, Dst: ipNet(gateway.Masked()), Src: host.IP().AsSlice(), Scope: netlink.SCOPE_LINK}))
}

// beyondRouter reports whether a host announces an address of another routed site.
func (c Config) beyondRouter(packet *arp.Packet) bool {
	home, sender := int(packet.SenderIP.As4()[2])-1, int(packet.SenderHardwareAddr[5])-1
	return c.Routed && min(home, sender) >= 0 && max(home, sender) < len(c.Sites) && c.Sites[home] != c.Sites[sender]
}
