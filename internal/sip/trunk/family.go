package trunk

import (
	"cmp"
	"net/netip"
	"slices"

	"stayline/internal/base/inet"
	"stayline/internal/cluster"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
)

// A trunk has one address, and so uses one family of its carrier's hosts.

// familyOf returns an address of the family that a trunk's own must have. Without one, that is IPv4.
func familyOf(view *cluster.View, trunk *directory.Trunk) netip.Addr {
	var found netip.Addr
	if hosts := view.Trunks[trunk.Name].Hosts; len(hosts) > 0 {
		found = hosts[0].Remote.Addr()
	}
	return cmp.Or(sip.AddressOf(sip.WithoutPort(trunk.Host)), sip.AddressOf(trunk.Address), found)
}

// inOneFamily keeps the hosts in the family of the address that the operator chose. Without one it prefers IPv4, so that a
// carrier which knows us by our address sees no other when the cluster gains IPv6.
func (l *line) inOneFamily(remotes []netip.AddrPort) []netip.AddrPort {
	like := sip.AddressOf(l.spec.Address)
	switch view := l.m.view; {
	case like.IsValid() && view.HasFamily(like):
	case slices.ContainsFunc(remotes, func(r netip.AddrPort) bool { return r.Addr().Is4() && view.HasFamily(r.Addr()) }):
		like = netip.IPv4Unspecified()
	default:
		like = netip.IPv6Unspecified()
	}
	return slices.DeleteFunc(slices.Clone(remotes), func(r netip.AddrPort) bool { return !inet.SameFamily(r.Addr(), like) })
}

// lacksFamily reports whether a trunk's address cannot reach its hosts.
func lacksFamily(record *cluster.Trunk) bool {
	return len(record.Hosts) > 0 && !inet.SameFamily(record.IP, record.Hosts[0].Remote.Addr())
}
