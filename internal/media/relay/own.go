package relay

import (
	"cmp"
	"iter"
	"net/netip"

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
