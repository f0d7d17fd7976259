package network

import (
	"errors"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// IPv6 returns the twin of an address of the hosts' link or of RoutedNet. Each /16 becomes a /64.
func IPv6(ip netip.Addr) netip.Addr {
	b := ip.As4()
	return netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, b[0], b[1], 13: b[2], 15: b[3]})
}

// Subnet6 returns the twin of a /16.
func Subnet6(subnet netip.Prefix) netip.Prefix {
	return netip.PrefixFrom(IPv6(subnet.Addr()), 64).Masked()
}

// endpoints6 has a /64 for each address of endpoints, whose bytes follow 2001:db8.
var endpoints6 = netip.MustParsePrefix("2001:db8:6440::/42")

func addIPv6(link netlink.Link, own netip.Addr) error {
	settings := "ipv6/conf/" + link.Attrs().Name
	return errors.Join(sysctl(settings+"/accept_dad", "0"), sysctl(settings+"/disable_ipv6", "0"),
		netlink.AddrAdd(link, &netlink.Addr{IPNet: ipNet(netip.PrefixFrom(IPv6(own), 64)), Flags: unix.IFA_F_NODAD}))
}

func (n *Network) addGatewayIPv6(loopback netlink.Link) error {
	return errors.Join(addIPv6(n.bridge, gateway.Addr()), sysctl("ipv6/ip_nonlocal_bind", "1"), sysctl("bridge/bridge-nf-call-ip6tables", "0"),
		netlink.RouteAdd(&netlink.Route{LinkIndex: loopback.Attrs().Index, Dst: ipNet(endpoints6), Table: unix.RT_TABLE_LOCAL, Type: unix.RTN_LOCAL}))
}

func addHostIPv6(link netlink.Link, host Host) error {
	router := IPv6(gateway.Addr())
	return errors.Join(sysctl("ipv6/conf/"+Interface+"/keep_addr_on_down", "1"), addIPv6(link, host.IP()), pin(link, router, gatewayMAC()),
		netlink.RouteAdd(&netlink.Route{LinkIndex: link.Attrs().Index, Gw: router.AsSlice()}))
}
