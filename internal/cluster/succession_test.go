package cluster

import (
	"net/netip"
	"testing"

	"stayline/internal/base/ident"
)

func TestAnAddressPassesToItsHeirOnceItsHolderIsQuiet(t *testing.T) {
	const lost, heir, other ident.Incarnation = 1, 2, 3
	ip := netip.MustParseAddr("192.0.2.1")
	stored := func(holder ident.Incarnation, epoch ident.Epoch, servers ...ident.Incarnation) *View {
		view := &View{Addresses: map[netip.Addr]Address{ip: {IP: ip, Holder: holder, Epoch: epoch}}, Servers: map[ident.Incarnation]Server{
			lost: {Incarnation: lost, Fenced: true, Heirs: []Heir{{IP: ip, Epoch: 5, To: heir}}},
		}}
		for _, inc := range servers {
			view.Servers[inc] = Server{Incarnation: inc}
		}
		return view
	}
	expect := func(when string, view *View, want Address) {
		t.Helper()
		if want.IP = ip; view.Addresses[ip] != want {
			t.Errorf("%s: %+v, want %+v", when, view.Addresses[ip], want)
		}
	}
	var s Succession
	fenced := stored(lost, 5, heir)
	expect("fenced", s.SetView(fenced), Address{Holder: lost, Epoch: 5})
	expect("quiet", s.Quiet(lost), Address{Holder: heir, Epoch: 6, From: lost})
	expect("in the stored view", fenced, Address{Holder: lost, Epoch: 5})
	expect("written", s.SetView(stored(heir, 6, heir)), Address{Holder: heir, Epoch: 6})
	expect("the heir is removed", s.SetView(stored(lost, 5)), Address{Holder: lost, Epoch: 6, From: lost})
	expect("given away before the fence", s.SetView(stored(other, 6, heir, other)), Address{Holder: other, Epoch: 6})
	expect("and back again", s.SetView(stored(lost, 7, heir)), Address{Holder: lost, Epoch: 7})
}
