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

// ReachedByAny reports whether a server has found that the carrier of a trunk which is down or doubted answers it.
func (v *View) ReachedByAny(trunk string) bool {
	for _, server := range v.Servers {
		if !server.Fenced && slices.Contains(server.Reaches, trunk) {
			return true
		}
	}
	return false
}

// AnchorFor returns the address for a new anchor of a trunk's carrier. That is the usual one, unless the carrier is missed there.
func (v *View) AnchorFor(trunk string, usual netip.Addr) netip.Addr {
	if !v.MissedAt(usual, trunk) {
		return usual
	}
	return cmp.Or(v.AnchorAwayFrom(trunk, usual), usual)
}

// AnchorAwayFrom returns an address for a trunk's carrier on none of the given addresses' servers, if there is any: one of the trunk's server, else
// of a server that the carrier answers, else of any other that will last.
func (v *View) AnchorAwayFrom(trunk string, usual netip.Addr, avoided ...netip.Addr) netip.Addr {
	avoided = append(slices.Clip(avoided), usual)
	shuns := func(a Address) bool {
		return slices.ContainsFunc(avoided, func(ip netip.Addr) bool { return v.Addresses[ip].Holder == a.Holder })
	}
	pin := v.Trunks[trunk].IP
	var beside, proven, sound, other netip.Addr
	for _, a := range v.SortedAddresses() {
		switch holder := v.Servers[a.Holder]; {
		case a.IP.Is6() != usual.Is6(), shuns(a), !v.Live(a.Holder), !v.Reachable(a.IP), v.Leaving(a.IP), v.MissedAt(a.IP, trunk):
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
	return cmp.Or(beside, proven, sound, other)
}
