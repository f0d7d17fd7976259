package relay

import (
	"net/netip"
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

func TestTheClustersOwnPortsFollowEachChangeOfTheView(t *testing.T) {
	s := newSite(t)
	x := s.server()
	at := func(host int) netip.AddrPort { return netip.AddrPortFrom(s.ip(host), usualSIP.Port) }
	for i, edit := range []func(*cluster.View){
		func(v *cluster.View) { v.Addresses[s.ip(200)] = cluster.Address{IP: s.ip(200)} },
		func(v *cluster.View) { v.Addresses[s.ip(200)] = cluster.Address{IP: s.ip(200), Public: s.ip(201)} },
		func(v *cluster.View) {
			v.Servers[9] = cluster.Server{Incarnation: 9, Endpoint: ident.Endpoint{AddrPort: at(202)}}
		},
		func(v *cluster.View) {
			v.Members.List = []cluster.Member{{Endpoint: ident.Endpoint{AddrPort: at(203)}}}
		},
	} {
		before := x.routes.Load().own.has(at(200 + i))
		if s.change(edit); before || !x.routes.Load().own.has(at(200+i)) {
			t.Errorf("change %d is not followed", i)
		}
	}
}
