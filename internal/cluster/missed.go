package cluster

import (
	"cmp"
	"net/netip"
	"slices"
)

// MissedAt reports whether an address's holder has found that the trunk's carrier answers only other servers.
func (v *View) MissedAt(ip netip.Addr, trunk string) bool {
	return slices.Contains(v.Servers[v.Addresses[ip].Holder].Misses, trunk)
}

// AnchorFor returns the address for a new anchor of a trunk's carrier. That is the usual one, unless the carrier is missed
// there. It is then one of the trunk's server, else of a server that the carrier answers, else of any other that will last.
func (v *View) AnchorFor(trunk string, usual netip.Addr) netip.Addr {
	if !v.MissedAt(usual, trunk) {
		return usual
	}
	pin := v.Trunks[trunk].IP
	var beside, proven, sound, other netip.Addr
	for _, a := range v.SortedAddresses() {
		switch holder := v.Servers[a.Holder]; {
		case a.IP.Is6() != usual.Is6(), !v.Live(a.Holder), !v.Reachable(a.IP), v.Leaving(a.IP), v.MissedAt(a.IP, trunk):
		case a.IP == pin:
			return pin
		case a.Holder == v.Addresses[pin].Holder:
			beside = a.IP
		case slices.Contains(holder.Reaches, trunk):
			proven = a.IP
		case holder.Sound():
			sound = a.IP
		default:
			other = a.IP
		}
	}
	return cmp.Or(beside, proven, sound, other, usual)
}
