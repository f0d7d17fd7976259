package config

import (
	"fmt"
	"math"
	"net/netip"
	"regexp"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/inet"
)

const (
	minLease = 10 * time.Millisecond
	maxLease = 3 * time.Second
)

var nodeName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// mistake is a wrong value at a path such as "addresses.own.1".
type mistake struct{ path, fix string }

func (m mistake) Error() string { return m.path + ": " + m.fix }

type checker struct{ mistakes []mistake }

func (c *checker) require(ok bool, path, fix string, args ...any) {
	if !ok {
		c.mistakes = append(c.mistakes, mistake{path, fmt.Sprintf(fix, args...)})
	}
}

func (n Node) mistakes() []mistake {
	var c checker
	c.identity("", Member{n.Name, n.Endpoint})
	c.require(n.DataDir != "", "data_dir", "name a folder, such as /var/lib/stayline")
	c.require(n.SecretFile != "", "secret_file", "name the file that `stayline init` or `stayline join` wrote")
	c.require(n.Server || n.Member, "server", "set `server: true`, `member: true` or both")
	c.require(n.Lease >= minLease && n.Lease <= maxLease, "lease", "%v is not between %v and %v", n.Lease, minLease, maxLease)
	c.require(n.KernelGate == GateRequired || n.KernelGate == GateOptional, "kernel_gate", "write required or optional")
	c.require(*n.DSCP < 64, "dscp", "write a number from 0 to 63")
	c.require(n.MaxCalls > 0, "max_calls", "write a number above 0")
	c.require(n.Site == "" || nodeName.MatchString(n.Site), "site", "give a name of letters, digits, dots and dashes, such as east")
	c.require(n.Rack == "" || nodeName.MatchString(n.Rack), "rack", "give a name of letters, digits, dots and dashes, such as r1")
	c.members(n)
	c.records(n)
	c.sounds(n)
	c.mail(n)
	if n.Server {
		c.addresses(n)
		c.ports(n)
		c.shaken(n.Shaken)
	}
	return c.mistakes
}

func usable(ip netip.Addr) bool {
	if ip.Is6() {
		return (ip.IsGlobalUnicast() || ip.IsLoopback()) && !ip.Is4In6() && ip.Zone() == ""
	}
	return ip.Is4() && !ip.IsUnspecified() && !ip.IsMulticast()
}

func (c *checker) identity(path string, m Member) {
	c.require(nodeName.MatchString(string(m.Name)), path+"name", "give a name of letters, digits, dots and dashes, such as s1")
	c.require(usable(m.Endpoint.Addr()) && m.Endpoint.Addr().Is4() && m.Endpoint.Port() > 0 && m.Endpoint.Port() <= math.MaxUint16-uint16(ident.PortCount),
		path+"endpoint", "give the node's own IPv4 address and the first of %d ports, such as 192.0.2.1:%d", ident.PortCount, DefaultPort)
}

func (c *checker) members(n Node) {
	c.require(len(n.Members) > 0, "members", "list the name and endpoint of each node of the store")
	for i, member := range n.Members {
		path := fmt.Sprintf("members.%d.", i)
		c.identity(path, member)
		repeated := slices.ContainsFunc(n.Members[:i], func(m Member) bool { return m.Name == member.Name || m.Endpoint == member.Endpoint })
		c.require(!repeated, path+"name", "an earlier member has the same name or endpoint; remove one")
		c.require((member.Name == n.Name) == (member.Endpoint == n.Endpoint), path+"endpoint",
			"%s at %s clashes with this node, %s at %s; make both name and endpoint agree", member.Name, member.Endpoint, n.Name, n.Endpoint)
	}
}

func (c *checker) addresses(n Node) {
	a := n.Addresses
	c.require(slices.Contains([]AddressMode{ModeFixed, ModeLoopback, ModeARP, ModeBGP, ModeHook}, a.Mode), "addresses.mode", "write arp, bgp, hook, fixed or loopback")
	c.bgp(a)
	c.require(len(a.Own) > 0, "addresses.own", "list at least one service address for this server")
	c.require(a.Mode != ModeARP || a.Interface != "", "addresses.interface", "name the interface on the shared network, such as eth0")
	c.require(a.Mode != ModeHook || len(a.Hook) > 0, "addresses.hook", "name the program that moves an address, such as [/usr/local/bin/move-ip]")
	c.require(a.MoveTime >= 0 && a.MoveTime <= longestMove, "addresses.move_time", "write a time of at most %v, such as 2s", longestMove)
	c.require(!a.WithinSubnet || a.Mode == ModeHook && a.Interface != "", "addresses.within_subnet", "it is for the mode hook, and needs addresses.interface")
	c.require(a.FlapWindow == 0 || a.FlapWindow > 0 && a.Mode == ModeARP, "addresses.flap_window", "write a time such as 3m, and only in the mode arp")
	c.require(a.MoveTime == 0 || a.Mode != ModeFixed && a.Mode != ModeLoopback, "addresses.move_time", "the network moves no address in the mode %s; remove it", a.Mode)
	for i, ip := range a.Own {
		path := fmt.Sprintf("addresses.own.%d", i)
		c.require(usable(ip), path, "%s is not an IPv4 or a routable IPv6 address of one machine", ip)
		c.require(!slices.Contains(a.Own[:i], ip), path, "%s is listed twice; remove one", ip)
		c.require(a.Mode != ModeLoopback || ip.IsLoopback(), path, "%s is outside 127.0.0.0/8; use the mode arp, hook or fixed", ip)
		c.require(a.Mode == ModeFixed || ip != n.Endpoint.Addr(), path, "%s is the node's own address, which must not move; use a spare one, or the mode fixed", ip)
		for _, member := range n.Members {
			c.require(a.Mode == ModeFixed || member.Name == n.Name || ip != member.Endpoint.Addr(), path,
				"%s is the own address of the member %s, and must not move; use a spare one", ip, member.Name)
		}
	}
	for ip, public := range a.Public {
		c.require(slices.Contains(a.Own, ip), "addresses.public", "%s is not listed under addresses.own", ip)
		c.require(usable(public) && inet.SameFamily(public, ip), "addresses.public", "%s is not an %s address of one machine", public, inet.FamilyName(ip))
	}
}

func (c *checker) ports(n Node) {
	c.require(slices.Contains([]string{"", EngineRing, EngineSockets}, n.Media.Engine), "media.engine", "write ring or sockets, or leave it out")
	c.require(n.SIP.Port != n.SIP.TLSPort, "sip.tls_port", "choose another port than sip.port")
	c.require(n.SIP.WSSPort != n.SIP.Port && n.SIP.WSSPort != n.SIP.TLSPort, "sip.wss_port", "choose another port than sip.port and sip.tls_port")
	c.require((n.SIP.TLSCert == "") == (n.SIP.TLSKey == ""), "sip.tls_cert", "give both tls_cert and tls_key, or neither")
	c.require(n.Media.FirstPort < n.Media.LastPort, "media.last_port", "choose a port above media.first_port, %d", n.Media.FirstPort)
	c.require(n.SIP.Port < n.Media.FirstPort || n.SIP.Port > n.Media.LastPort, "sip.port",
		"%d is among the audio ports, %d to %d; move one of them", n.SIP.Port, n.Media.FirstPort, n.Media.LastPort)
}
