// Package localcluster lays out a whole cluster in one folder and runs it, a process for each node.
package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
)

// Options describe a cluster. The zero value is three servers that share the store, on 127.77.0.0/16.
type Options struct {
	Servers int
	Members int // 3 or 5; or 1, for a single server.
	// Separate gives the store nodes of its own, m1 and so on. Otherwise the first servers are its members.
	Separate bool
	Alone    int // How many members are no servers, without Separate.
	// Sites is how many the servers are dealt to. With two, one member is alone at a third place.
	Sites int
	Mode  config.AddressMode // Loopback, if empty.
	// Net is a /16 or wider. Server N has A.B.0.N for itself, and the service addresses A.B.N.1 and so on.
	Net                netip.Prefix
	AddressesPerServer int // 2, if 0.
	Lease              time.Duration
}

// DefaultNet is where a cluster lives unless told otherwise.
var DefaultNet = netip.MustParsePrefix("127.77.0.0/16")

const maxServers = 200 // The separate members follow.

// Plan returns the nodes, members first where they are separate. Create fills in their paths.
func Plan(o Options) ([]config.Node, error) {
	if o.Sites == 2 {
		o.Servers, o.Members, o.Alone = cmp.Or(o.Servers, 4), cmp.Or(o.Members, 5), max(o.Alone, 1)
	}
	o.Servers, o.Mode, o.Net = cmp.Or(o.Servers, 3), cmp.Or(o.Mode, config.ModeLoopback), cmp.Or(o.Net, DefaultNet)
	o.AddressesPerServer, o.Members = cmp.Or(o.AddressesPerServer, 2), cmp.Or(o.Members, 3)
	switch {
	case o.Servers < 1 || o.Servers > maxServers:
		return nil, fmt.Errorf("a local cluster has 1 to %d servers", maxServers)
	case o.Members != 1 && o.Members != 3 && o.Members != 5:
		return nil, errors.New("the store has 3 or 5 members, or 1 for trying things out")
	case o.Sites < 0 || o.Sites > min(len(siteNames), o.Servers, o.Members):
		return nil, fmt.Errorf("a local cluster has 1 to %d sites, each with a server and a member", len(siteNames))
	case !o.Net.Addr().Is4() || o.Net.Bits() > 16:
		return nil, fmt.Errorf("the network must be an IPv4 /16, such as %s", DefaultNet)
	}
	base := o.Net.Masked().Addr().As4()
	ip := func(c, d int) netip.Addr { return netip.AddrFrom4([4]byte{base[0], base[1], byte(c), byte(d)}) }
	node := func(name string, host int) config.Node {
		return config.Node{
			Name: ident.NodeName(name), Endpoint: ident.Endpoint{AddrPort: netip.AddrPortFrom(ip(0, host), config.DefaultPort)},
			Lease: o.Lease, KernelGate: config.GateOptional,
		}
	}
	// With too few servers to share, the rest of the members stand alone, so that one loss leaves a majority.
	shared := min(o.Members-o.Alone, o.Servers)
	if o.Separate {
		shared = 0
	}
	var nodes []config.Node
	for n := 1; n <= o.Members-shared; n++ {
		member := node(fmt.Sprint("m", n), maxServers+n)
		member.Member = true
		nodes = append(nodes, member)
	}
	for n := 1; n <= o.Servers; n++ {
		server := node(fmt.Sprint("s", n), n)
		server.Server, server.Member, server.Addresses.Mode = true, n <= shared, o.Mode
		for a := 1; a <= o.AddressesPerServer; a++ {
			server.Addresses.Own = append(server.Addresses.Own, ip(n, a))
		}
		nodes = append(nodes, server)
	}
	var members []config.Member
	for _, member := range nodes[:o.Members] {
		members = append(members, config.Member{Name: member.Name, Endpoint: member.Endpoint})
	}
	for i := range nodes {
		nodes[i].Members = members
	}
	if o.Sites > 1 {
		place(nodes, o.Sites)
	}
	return nodes, nil
}

var siteNames = []string{"east", "west", "north"}

// place deals the nodes to the sites in turn, and within each to two racks. The members come first, so they are spread evenly.
func place(nodes []config.Node, sites int) {
	if sites == 2 {
		nodes[0].Site, nodes = "tiebreaker", nodes[1:]
	}
	for i := range nodes {
		nodes[i].Site, nodes[i].Rack = siteNames[i%sites], fmt.Sprint("r", 1+i/sites%2)
	}
}

// Options returns the options from which Plan made the cluster.
func (c *Cluster) Options() Options {
	o := Options{Separate: true, Sites: 1}
	for _, node := range c.Nodes {
		o.Members, o.Lease, o.Net = len(node.Members), node.Lease, netip.PrefixFrom(node.Endpoint.Addr(), 16).Masked()
		if node.Server {
			o.Servers, o.Sites = o.Servers+1, max(o.Sites, 1+slices.Index(siteNames, node.Site))
			o.Mode, o.AddressesPerServer, o.Separate = node.Addresses.Mode, len(node.Addresses.Own), o.Separate && !node.Member
		}
	}
	return o
}
