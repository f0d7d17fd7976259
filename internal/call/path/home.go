package path

import "net/netip"

// Home has a reachable service address of this server in each family, with the SIP port.
type Home struct{ IPv4, IPv6 netip.AddrPort }

// For returns the one from which to reach an address. It is of the other family if the cluster has no better.
func (h Home) For(remote netip.Addr) netip.AddrPort {
	if remote.Is6() && h.IPv6.IsValid() {
		return h.IPv6
	}
	return h.IPv4
}
