package cluster

import (
	"fmt"
	"net/netip"
	"slices"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/store"
)

// One name and one address belong to one machine.

const gonePrefix = Prefix + "gone/"

// MarkGone returns the write which says that a server that is down is not expected back. Its next Join undoes that.
func MarkGone(name ident.NodeName) store.Txn {
	return store.Txn{Then: []store.Op{{Key: gonePrefix + string(name)}}}
}

// Gone reports whether a server is down, and not expected back.
func (v *View) Gone(name ident.NodeName) bool {
	latest, found := v.Latest(name)
	return slices.Contains(v.gone, name) && (!found || latest.Fenced)
}

// AllGone lists the names for which Gone holds.
func (v *View) AllGone() []ident.NodeName {
	return slices.DeleteFunc(slices.Sorted(slices.Values(v.gone)), func(name ident.NodeName) bool { return !v.Gone(name) })
}

// Namesake returns the live server that has a node's name at another endpoint.
func (v *View) Namesake(node Member) (Server, bool) {
	latest, found := v.Latest(node.Name)
	return latest, found && !latest.Fenced && latest.Endpoint != node.Endpoint
}

// Elsewhere returns the endpoint at which a node's name is listed, if that is another.
func (m Members) Elsewhere(node Member) (ident.Endpoint, bool) {
	at := slices.IndexFunc(m.List, func(other Member) bool { return other.Name == node.Name && other.Endpoint != node.Endpoint })
	if at < 0 {
		return ident.Endpoint{}, false
	}
	return m.List[at].Endpoint, true
}

// AddressClash says why a node's addresses cannot be served: one that moves is some node's own.
func (v *View) AddressClash(node config.Node) error {
	owners := map[netip.Addr]ident.NodeName{}
	for _, member := range v.Members.List {
		owners[member.Endpoint.Addr()] = member.Name
	}
	for _, server := range v.Servers {
		if !server.Fenced && server.Name != node.Name {
			owners[server.Endpoint.Addr()] = server.Name
		}
	}
	for _, ip := range node.Addresses.Own {
		if owner, taken := owners[ip]; taken && node.Addresses.Mode != config.ModeFixed {
			return fmt.Errorf("addresses.own: %s is the own address of the node %s, and must not move; use a spare one", ip, owner)
		}
	}
	if address, known := v.Addresses[node.Endpoint.Addr()]; known && !address.Fixed && address.Home != node.Name {
		return fmt.Errorf("endpoint: %s is a service address of %s, which moves between servers; give this machine another", address.IP, address.Home)
	}
	return nil
}
