package node

import (
	"context"
	"net/netip"
	"slices"
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

func TestOnlyAPortThatStaysSilentBesideOthersIsBlocked(t *testing.T) {
	at := func(ip string) ident.Endpoint { return ident.Endpoint{AddrPort: netip.MustParseAddrPort(ip + ":7400")} }
	m1, s2 := at("192.0.2.1"), at("192.0.2.3")
	view := &cluster.View{
		Members: cluster.Members{List: []cluster.Member{{Name: "s1", Endpoint: at("192.0.2.2")}, {Name: "m1", Endpoint: m1}}},
		Servers: map[ident.Incarnation]cluster.Server{1: {Name: "s1", Endpoint: at("192.0.2.2")}, 2: {Name: "s2", Endpoint: s2}},
	}
	silent := func(port netip.AddrPort) bool { return port == m1.For(ident.StorePeer) || port.Addr() == s2.Addr() }
	w := portWatch{self: "s1", answers: func(_ context.Context, port netip.AddrPort) bool { return !silent(port) }}
	for range blockedAfter - 1 {
		if blocked := w.knock(t.Context(), view); len(blocked) > 0 {
			t.Fatalf("%v were blocked too soon", blocked)
		}
	}
	if blocked := w.knock(t.Context(), view); !slices.Equal(blocked, []netip.AddrPort{m1.For(ident.StorePeer)}) {
		t.Errorf("blocked: %v; a machine that is down has no blocked port", blocked)
	}
	silent = func(netip.AddrPort) bool { return false }
	if blocked := w.knock(t.Context(), view); len(blocked) > 0 {
		t.Errorf("%v stayed blocked", blocked)
	}
}
