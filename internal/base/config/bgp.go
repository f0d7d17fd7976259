package config

import (
	"fmt"
	"net/netip"
	"slices"

	"stayline/internal/base/inet"
)

// BGP describes a server's sessions with the routers of its rack.
type BGP struct {
	// AS is the same on every server, since routers compare the ranks of routes only within one.
	AS           uint32       `yaml:"as"`
	PeerAS       uint32       `yaml:"peer_as"`
	Peers        []netip.Addr `yaml:"peers"`
	PasswordFile string       `yaml:"password_file,omitempty"` // For TCP MD5 (RFC 2385).
}

func (c *checker) bgp(a Addresses) {
	b := a.BGP
	if a.Mode != ModeBGP {
		c.require(b.AS == 0 && len(b.Peers) == 0, "addresses.bgp", "this section needs the mode bgp")
		return
	}
	c.require(a.Interface != "", "addresses.interface", "name the interface that leads to the routers, such as eth0")
	c.require(b.AS > 0, "addresses.bgp.as", "give the AS number of the cluster, such as 65001")
	c.require(b.PeerAS > 0, "addresses.bgp.peer_as", "give the AS number of the routers, such as 65000")
	c.require(len(b.Peers) > 0, "addresses.bgp.peers", "list the addresses of this server's routers")
	for i, ip := range b.Peers {
		c.require(usable(ip) && !slices.Contains(b.Peers[:i], ip), fmt.Sprint("addresses.bgp.peers.", i), "list each router's address once")
	}
	for _, ip := range a.Own {
		c.require(len(b.Peers) == 0 || slices.ContainsFunc(b.Peers, func(peer netip.Addr) bool { return inet.SameFamily(peer, ip) }), "addresses.bgp.peers",
			"add a router's %s address, since only such a session carries the route to %s", inet.FamilyName(ip), ip)
	}
}
