package cluster

import (
	"net/netip"

	"stayline/internal/base/inet"
	"stayline/internal/base/level"
)

// HasFamily reports whether any service address is of the same family as the given one.
func (v *View) HasFamily(like netip.Addr) bool {
	for ip := range v.Addresses {
		if inet.SameFamily(ip, like) {
			return true
		}
	}
	return false
}

// Admits says why the cluster cannot have the service address yet, or is nil.
func (v *View) Admits(ip netip.Addr) error {
	if ip.Is6() {
		return v.Level.Require(level.Two, "an IPv6 service address")
	}
	return nil
}
