package sip

import (
	"net/netip"
	"strings"
)

// HostOf returns an address as a URI's host, which for IPv6 is in brackets.
func HostOf(ip netip.Addr) string {
	if ip.Is6() {
		return "[" + ip.String() + "]"
	}
	return ip.String()
}

// AddressOf reads a host that is an IP address, with or without brackets. For a name it returns the zero value.
func AddressOf(host string) netip.Addr {
	ip, _ := netip.ParseAddr(strings.TrimSuffix(strings.TrimPrefix(host, "["), "]"))
	return ip.Unmap().WithZone("")
}
