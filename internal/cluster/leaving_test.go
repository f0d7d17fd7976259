package cluster

import (
	"net/netip"
	"testing"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
)

func TestAFloatingAddressIsLeavingIfNoHeirCanDrawIt(t *testing.T) {
	ip := netip.MustParseAddr("192.0.2.1")
	for name, c := range map[string]struct {
		others  []config.AddressMode
		leaving bool
	}{
		"beside fixed servers":     {[]config.AddressMode{config.ModeFixed, config.ModeFixed}, true},
		"beside one that moves it": {[]config.AddressMode{config.ModeFixed, config.ModeHook}, false},
		"alone":                    {nil, false},
	} {
		view := View{
			Servers:   map[ident.Incarnation]Server{1: {Incarnation: 1, Mode: config.ModeHook, Draining: true}},
			Addresses: map[netip.Addr]Address{ip: {IP: ip, Home: "s1", Holder: 1}},
		}
		for i, mode := range c.others {
			view.Servers[ident.Incarnation(i+2)] = Server{Mode: mode}
		}
		if view.Leaving(ip) != c.leaving {
			t.Errorf("%s, it is leaving: %t", name, !c.leaving)
		}
	}
}
