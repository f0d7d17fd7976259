package relay

import (
	"cmp"
	"iter"
	"maps"
	"net/netip"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/media/engine"
)

// ownPorts is where the cluster itself listens. Audio sent to such a port could loop, or pose as a message from a server.
type ownPorts struct{ spans engine.ByIP[[]span] }

// span is the ports from first to last.
type span struct{ first, last int }

func ownPortsOf(c *Config, view *cluster.View, serviceAddresses iter.Seq[netip.Addr]) ownPorts {
	spans := map[netip.Addr]*[]span{}
	add := func(ip netip.Addr, more ...span) {
		spans[ip] = cmp.Or(spans[ip], new([]span))
		*spans[ip] = append(*spans[ip], more...)
	}
	service := []span{{int(c.Media.FirstPort), int(c.Media.LastPort)}, {int(c.SIP.Port), int(c.SIP.Port)}, {int(c.SIP.TLSPort), int(c.SIP.TLSPort)}}
	for ip := range serviceAddresses {
		add(ip, service...)
		add(view.Addresses[ip].Public, service...)
	}
	addNode := func(at ident.Endpoint) {
		add(at.Addr(), span{int(at.Port()), int(at.Port()) + int(ident.PortCount) - 1})
	}
	addNode(c.Endpoint)
	for _, server := range view.Servers {
		addNode(server.Endpoint)
	}
	for _, member := range view.Members.List {
		addNode(member.Endpoint)
	}
	return ownPorts{engine.NewByIP(spans)}
}

func (o ownPorts) has(at netip.AddrPort) bool {
	if spans := o.spans.Get(at.Addr()); spans != nil {
		for _, s := range *spans {
			if port := int(at.Port()); s.first <= port && port <= s.last {
				return true
			}
		}
	}
	return false
}

// listensAsIn reports whether the routes' own ports are still right. Few views and no loans change them.
func (r *routes) listensAsIn(view *cluster.View, places map[netip.Addr]*place) bool {
	count := 0
	for ip := range r.places.All() {
		if count++; places[ip] == nil {
			return false
		}
	}
	if r.view == nil || count != len(places) {
		return false
	}
	return r.view == view ||
		maps.EqualFunc(r.view.Addresses, view.Addresses, func(a, b cluster.Address) bool { return a.Public == b.Public }) &&
			maps.EqualFunc(r.view.Servers, view.Servers, func(a, b cluster.Server) bool { return a.Endpoint == b.Endpoint }) &&
			slices.EqualFunc(r.view.Members.List, view.Members.List, func(a, b cluster.Member) bool { return a.Endpoint == b.Endpoint })
}
