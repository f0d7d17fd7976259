package inet

import "net/netip"

var (
	carrierNAT = netip.MustParsePrefix("100.64.0.0/10") // RFC 6598
	transition = netip.MustParsePrefix("192.0.0.0/29")  // RFC 7335: a mobile's IPv4 address on a network with only IPv6.
)

// BehindNAT reports whether the address is a private one, which the internet sees only translated.
func BehindNAT(ip netip.Addr) bool {
	return ip.IsPrivate() || carrierNAT.Contains(ip) || transition.Contains(ip)
}
