// Package setup makes the files with which a machine founds a cluster or joins one.
package setup

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
)

// Options describe the machines of one `init` or `invite`.
type Options struct {
	// Machines are written as [NAME=]IP[:PORT].
	Machines []string
	// Addresses are spare IP addresses or ranges such as 192.0.2.10-192.0.2.15, which are dealt out evenly.
	Addresses []string
	Hook      string
	// BGP, if it has peers, moves the addresses by routes. Its peers are those of all the machines.
	BGP config.BGP
	// Fixed makes each machine serve on its own address, which does not move.
	Fixed bool
	// MembersOnly makes nodes that carry no calls.
	MembersOnly bool
}

// Found plans a new cluster, whose members are all the machines.
func Found(o Options) ([]config.Node, error) {
	if count := len(o.Machines); count != 1 && count != 3 && count != 5 {
		return nil, fmt.Errorf("a cluster starts with 3 or 5 machines (or 1, which survives nothing), not %d; `stayline invite` adds more", count)
	}
	nodes, err := plan(o, config.Node{Member: true}, nil)
	var members []config.Member
	for _, node := range nodes {
		members = append(members, config.Member{Name: node.Name, Endpoint: node.Endpoint})
	}
	for i := range nodes {
		nodes[i].Members = members
	}
	return nodes, err
}

// Roster is what a running cluster already uses.
type Roster struct {
	Names   []ident.NodeName
	IPs     []netip.Addr
	Members []config.Member
}

// Extend plans further nodes, with an existing node's settings.
func Extend(o Options, like config.Node, member bool, roster Roster) ([]config.Node, error) {
	template := like.WithoutDefaults() // Every setting is copied, but for those that are each machine's own.
	template.Member, template.Members = member || o.MembersOnly, roster.Members
	template.DataDir, template.SecretFile, template.Addresses = "", "", config.Addresses{}
	template.Site, template.Rack = "", ""
	switch {
	case !template.Member:
		template.Records, template.Sounds, template.Mail = config.Records{}, config.Sounds{}, config.Mail{}
	case !like.Member:
		return nil, errors.New("invite a member from a member, whose settings for records it needs")
	}
	if like.Addresses.Mode == config.ModeBGP && o.Hook == "" && !o.Fixed && !o.MembersOnly {
		old := like.Addresses.BGP
		o.BGP = config.BGP{
			AS: cmp.Or(o.BGP.AS, old.AS), PeerAS: cmp.Or(o.BGP.PeerAS, old.PeerAS), PasswordFile: cmp.Or(o.BGP.PasswordFile, old.PasswordFile),
			Peers: slices.Concat(o.BGP.Peers, slices.DeleteFunc(slices.Clone(old.Peers), func(ip netip.Addr) bool { return slices.Contains(o.BGP.Peers, ip) })),
		}
	}
	if !o.Fixed && !o.MembersOnly {
		shared := &template.Addresses
		*shared = like.Addresses
		shared.Mode, shared.Own, shared.Interface, shared.Public, shared.BGP = "", nil, "", nil, config.BGP{}
		o.Fixed = o.Hook == "" && like.Addresses.Mode == config.ModeFixed && len(o.Addresses) == 0
	}
	taken := map[string]bool{}
	for _, name := range roster.Names {
		taken[string(name)] = true
	}
	for _, ip := range roster.IPs {
		taken[ip.String()] = true
	}
	return plan(o, template, taken)
}

func plan(o Options, template config.Node, taken map[string]bool) ([]config.Node, error) {
	spare, err := expand(o.Addresses)
	spare4, spare6 := slices.DeleteFunc(slices.Clone(spare), netip.Addr.Is6), slices.DeleteFunc(slices.Clone(spare), netip.Addr.Is4)
	routed := len(o.BGP.Peers) > 0 || o.BGP.AS != 0 || o.BGP.PeerAS != 0 || o.BGP.PasswordFile != ""
	switch {
	case err != nil:
		return nil, err
	case routed && (len(o.BGP.Peers) == 0 || o.BGP.AS == 0 || o.BGP.PeerAS == 0):
		return nil, errors.New("BGP needs all of --bgp-as, --bgp-peer-as and --bgp-peers")
	case routed && (o.Fixed || o.MembersOnly || o.Hook != ""):
		return nil, errors.New("BGP goes with none of --fixed, --members-only and --hook")
	case (o.Fixed || o.MembersOnly) && (len(spare) > 0 || o.Hook != ""):
		return nil, errors.New("--fixed and --members-only take neither --addresses nor --hook")
	case !o.Fixed && !o.MembersOnly && len(spare) < len(o.Machines):
		return nil, fmt.Errorf("give at least %d spare IP addresses with --addresses, for phones to use and survivors to take over; "+
			"or --fixed, which does not protect phones behind NAT", len(o.Machines))
	case len(spare4) > 0 && len(spare6) > 0 && min(len(spare4), len(spare6)) < len(o.Machines):
		return nil, fmt.Errorf("give at least %d addresses each of IPv4 and IPv6, so that every machine has both", len(o.Machines))
	}
	if taken == nil {
		taken = map[string]bool{}
	}
	if o.Hook != "" {
		template.Addresses.Hook = []string{o.Hook}
	}
	var nodes []config.Node
	for i, machine := range o.Machines {
		node := template
		if node.Name, node.Endpoint, err = parseMachine(machine); err != nil {
			return nil, err
		}
		if node.Name == "" {
			node.Name = freeName(o.MembersOnly, taken)
		}
		own := slices.Concat(share(spare4, i, len(o.Machines)), share(spare6, i, len(o.Machines)))
		claims := []string{string(node.Name), node.Endpoint.Addr().String()}
		for _, ip := range own {
			claims = append(claims, ip.String())
		}
		for _, claim := range claims {
			if taken[claim] {
				return nil, fmt.Errorf("%s is used twice; each node needs a name and addresses of its own", claim)
			}
			taken[claim] = true
		}
		switch node.Server = !o.MembersOnly; {
		case o.MembersOnly:
		case o.Fixed:
			node.Addresses.Mode, node.Addresses.Own = config.ModeFixed, []netip.Addr{node.Endpoint.Addr()}
		case routed:
			node.Addresses = config.Addresses{Mode: config.ModeBGP, Own: own, BGP: o.BGP, MoveTime: template.Addresses.MoveTime}
		case len(node.Addresses.Hook) > 0:
			node.Addresses.Mode, node.Addresses.Own, node.Addresses.FlapWindow = config.ModeHook, own, 0
		default:
			node.Addresses.Mode, node.Addresses.Own = config.ModeARP, own
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}

func share(ips []netip.Addr, i, of int) []netip.Addr { return ips[i*len(ips)/of : (i+1)*len(ips)/of] }

func freeName(memberOnly bool, taken map[string]bool) ident.NodeName {
	letter := "s"
	if memberOnly {
		letter = "m"
	}
	for n := 1; ; n++ {
		if name := letter + strconv.Itoa(n); !taken[name] {
			return ident.NodeName(name)
		}
	}
}

func parseMachine(machine string) (ident.NodeName, ident.Endpoint, error) {
	name, address, named := strings.Cut(machine, "=")
	if !named {
		name, address = "", machine
	}
	if !strings.Contains(address, ":") {
		address += ":" + strconv.Itoa(config.DefaultPort)
	}
	endpoint, err := netip.ParseAddrPort(address)
	if err != nil || !endpoint.Addr().Is4() {
		return "", ident.Endpoint{}, fmt.Errorf("write the machine %q as its IPv4 address, or as NAME=IP[:PORT]", machine)
	}
	return ident.NodeName(name), ident.Endpoint{AddrPort: endpoint}, nil
}

const maxRange = 1024

func expand(ranges []string) (ips []netip.Addr, err error) {
	for _, text := range ranges {
		from, to, isRange := strings.Cut(text, "-")
		if !isRange {
			to = from
		}
		first, _ := netip.ParseAddr(from)
		last, _ := netip.ParseAddr(to)
		if !first.IsValid() || first.BitLen() != last.BitLen() || last.Less(first) {
			return nil, fmt.Errorf("write %q as an IP address, or as a range such as 192.0.2.10-192.0.2.15", text)
		}
		for ip := first; ip.IsValid() && !last.Less(ip); ip = ip.Next() {
			if ips = append(ips, ip); len(ips) > maxRange {
				return nil, fmt.Errorf("%s makes more than %d addresses", text, maxRange)
			}
		}
	}
	return ips, nil
}
