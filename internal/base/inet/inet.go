// Package inet has the little that differs between IPv4 and IPv6.
package inet

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

// SameFamily reports whether one address can send to the other. An unset address counts as IPv4.
func SameFamily(a, b netip.Addr) bool { return a.Is6() == b.Is6() }

// Family returns the kernel's number for an address's family.
func Family(ip netip.Addr) int {
	if ip.Is6() {
		return unix.AF_INET6
	}
	return unix.AF_INET
}

// FamilyName returns IPv4 or IPv6.
func FamilyName(ip netip.Addr) string {
	if ip.Is6() {
		return "IPv6"
	}
	return "IPv4"
}

// Sockaddr returns an address in the form of system calls.
func Sockaddr(at netip.AddrPort) unix.Sockaddr {
	if at.Addr().Is4() {
		return &unix.SockaddrInet4{Addr: at.Addr().As4(), Port: int(at.Port())}
	}
	return &unix.SockaddrInet6{Addr: at.Addr().As16(), Port: int(at.Port())}
}

// Source returns what a limit for each source counts by. Whoever has one IPv6 address has its whole /64, as an office has its NAT.
func Source(ip netip.Addr) netip.Addr {
	if ip.Is6() {
		return netip.PrefixFrom(ip, 64).Masked().Addr()
	}
	return ip
}
