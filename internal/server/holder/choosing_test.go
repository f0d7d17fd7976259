package holder

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/cluster"
	"stayline/internal/server/part/parttest"
)

type noLoss struct{ Takeover }

func (noLoss) IsQuiet(ident.Incarnation) bool { return false }

func TestAnIPv6AddressIsClaimedAndServesOnlyItsFamily(t *testing.T) {
	const self ident.Incarnation = 1
	v4, v6 := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")
	m := &mover{loop: looptest.New(), ip: v6}
	view := &cluster.View{
		Servers:   map[ident.Incarnation]cluster.Server{self: {Incarnation: self}},
		Addresses: map[netip.Addr]cluster.Address{v4: {IP: v4, Holder: self, Epoch: 1}},
	}
	a := NewAddresses(AddressesConfig{Env: parttest.Env(m.loop, view, self, m), Service: m, Takeover: noLoss{}, Own: []cluster.Address{{IP: v6}, {IP: v4}}})
	m.Mover, a.held[v4], a.Name = NewMover(a, m, new(Flaps)), heldAddress{epoch: 1}, ""
	claims := func() bool {
		a.Claim()
		m.loop.Advance(time.Millisecond)
		return a.Root.Writes(cluster.Address{IP: v6}.Key())
	}
	if !claims() || a.Served() {
		t.Error("the address must be claimed")
	}
	view.Addresses[v6], a.held[v6], a.homeView = cluster.Address{IP: v6, Holder: self, Epoch: 1}, heldAddress{epoch: 1}, nil
	for _, ip := range []netip.Addr{v4, v6} {
		if a.Home(ip.Is6()) != ip || !slices.Equal(a.Usable(ip), []netip.Addr{ip}) {
			t.Errorf("for %v: home %v, usable %v", ip, a.Home(ip.Is6()), a.Usable(ip))
		}
	}
}
