package nettest

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
)

// claimPort is held on a network's last host for as long as a test has that network.
const claimPort = 7399

// Loopback24 returns a /24 of loopback that no other test on the machine has, until this one ends.
func Loopback24(t testing.TB) netip.Prefix {
	t.Helper()
	return claim(t, 24, func() (byte, byte) { return byte(251 + rand.N(4)), byte(1 + rand.N(255)) })
}

// Loopback16 is Loopback24 for a test that needs a /16.
func Loopback16(t testing.TB) netip.Prefix {
	t.Helper()
	return claim(t, 16, func() (byte, byte) { return byte(100 + rand.N(150)), 0 })
}

func claim(t testing.TB, bits int, draw func() (second, third byte)) netip.Prefix {
	t.Helper()
	var err error
	for range 1000 {
		var held *net.UDPConn
		second, third := draw()
		if held, err = net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, second, third, 254), Port: claimPort}); err == nil {
			t.Cleanup(func() { _ = held.Close() })
			return netip.PrefixFrom(netip.AddrFrom4([4]byte{127, second, third, 0}), bits)
		}
	}
	t.Fatalf("no loopback network is free: %v", err)
	return netip.Prefix{}
}
