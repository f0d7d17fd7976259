package setup

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"stayline/internal/base/config"
	"stayline/internal/base/keys"
)

func TestEachMachineGetsBothFamilies(t *testing.T) {
	both := []string{"10.0.0.11-10.0.0.13", "2001:db8::11-2001:db8::13"}
	networks := []Network{{"eth0", netip.MustParsePrefix("10.0.0.2/24")}, {"eth0", netip.MustParsePrefix("2001:db8::2/64")}, {"eth0", netip.MustParsePrefix("fe80::2/64")}}
	install := func(o Options, networks []Network) string {
		o.Machines = three
		nodes, err := Found(o)
		if err != nil {
			return err.Error()
		}
		node, err := Invitation{keys.NewSecret(), nodes}.Install(filepath.Join(t.TempDir(), "node.yaml"), networks)
		return fmt.Sprint(node.Addresses.Own, node.Addresses.BGP.Peers, Segments(node.Addresses, networks), err)
	}
	routers := func(peers ...string) Options {
		o := Options{Addresses: both, BGP: config.BGP{AS: 1, PeerAS: 2}}
		for _, peer := range peers {
			o.BGP.Peers = append(o.BGP.Peers, netip.MustParseAddr(peer))
		}
		return o
	}
	for want, got := range map[string]string{
		"[10.0.0.12 2001:db8::12] [] [10.0.0.0/24 2001:db8::/64] <nil>": install(Options{Addresses: both}, networks),
		"[10.0.0.9 2001:db8::9] [] <nil>":                               install(routers("10.0.0.9", "2001:db8::9", "2001:db8:1::9"), networks),
		"add a router's IPv6 address":                                   install(routers("10.0.0.9"), networks),
		"cannot move them":                                              install(Options{Addresses: both}, networks[:1]),
		"every machine has both":                                        install(Options{Addresses: []string{both[0], "2001:db8::11"}}, networks),
	} {
		if !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
