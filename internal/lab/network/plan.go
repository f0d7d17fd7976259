package network

import (
	"fmt"
	"net"
	"net/netip"
)

// The lab's namespace has no link to the outside, so these addresses reach nobody else.
var (
	gateway   = netip.MustParsePrefix("198.18.0.1/16")
	endpoints = netip.MustParsePrefix("100.64.0.0/10")
)

const (
	// Interface is the name of each host's only link.
	Interface = "eth0"
	// MaxShares is the number of ranges that EndpointNet has.
	MaxShares = 64
	// Bridge is the link on which the lab's namespace reaches every host.
	Bridge    = "lab"
	tapPrefix = "far"
	// farByte is the byte of a MAC address that sends a frame through its host's delay line.
	farByte = 4
)

// Host numbers the machines from 0.
type Host int

// IP returns the host's own address.
func (h Host) IP() netip.Addr { return netip.AddrFrom4([4]byte{198, 18, byte(h + 1), 1}) }

// ServiceAddress returns the nth service address that the host brings.
func (h Host) ServiceAddress(n int) netip.Addr {
	return netip.AddrFrom4([4]byte{198, 18, byte(h + 1), byte(11 + n)})
}

// Gateway returns the gateway's address on the hosts' link.
func Gateway() netip.Prefix { return gateway }

// RoutedNet holds the service addresses that are not on the link, for a gateway that learns their routes.
func RoutedNet() netip.Prefix { return netip.MustParsePrefix("198.19.0.0/16") }

// RoutedAddress is ServiceAddress in RoutedNet.
func (h Host) RoutedAddress(n int) netip.Addr {
	return netip.AddrFrom4([4]byte{198, 19, byte(h + 1), byte(11 + n)})
}

// EndpointNet returns the addresses of one share of the endpoints. The lab's namespace may bind any of them.
func EndpointNet(share int) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{100, byte(64 + share), 0, 0}), 16)
}

func (h Host) port() string          { return fmt.Sprintf("host%d", h) }
func (h Host) tap() string           { return fmt.Sprintf("%s%d", tapPrefix, h) }
func (h Host) mac() net.HardwareAddr { return net.HardwareAddr{2, 0, 0, 0, 0, byte(h + 1)} }

func (h Host) farMAC() net.HardwareAddr {
	mac := h.mac()
	mac[farByte] = 1
	return mac
}

// gatewayHost gives the bridge its MAC address.
const gatewayHost Host = -1

func gatewayMAC() net.HardwareAddr { return gatewayHost.mac() }

func ipNet(prefix netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: prefix.Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), prefix.Addr().BitLen())}
}
