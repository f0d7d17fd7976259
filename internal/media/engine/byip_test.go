package engine

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"testing"
)

func TestByIPAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	draw := func() netip.Addr { return netip.AddrFrom4([4]byte{0, 0, byte(random.IntN(3)), byte(random.IntN(256))}) }
	want, got := map[netip.Addr]*int{}, ByIP[int]{}
	for n := range 600 {
		for _, ip := range []netip.Addr{draw(), draw(), netip.IPv4Unspecified(), netip.IPv6Unspecified(), {}} {
			if got.Get(ip) != want[ip] {
				t.Fatalf("with %d addresses, %s has the wrong value", len(want), ip)
			}
		}
		if !maps.Equal(maps.Collect(got.All()), want) {
			t.Fatalf("with %d addresses, All differs", len(want))
		}
		want[draw()] = &n
		got = NewByIP(want)
	}
}
