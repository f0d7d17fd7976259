package cluster

import (
	"net/netip"

	"stayline/internal/base/inet"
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
