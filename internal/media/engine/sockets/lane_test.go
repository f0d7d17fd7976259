package sockets

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/nettest"
)

func TestABurstIsHandedOverWholeAndItsNewestAreNoSurplus(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	const burst = 6 * perSocket
	anchor := netip.MustParseAddrPort("127.0.0.1:20000")
	e, err := New(1, func(uintptr) error { return nil })
	nettest.Must(t, err)
	defer e.Close()
	nettest.Must(t, e.Open(anchor))
	phone, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(anchor))
	nettest.Must(t, err)
	defer phone.Close()
	for n := range byte(burst) {
		_, err := phone.Write([]byte{n})
		nettest.Must(t, err)
	}
	for next, began := byte(0), time.Now(); next < burst; time.Sleep(time.Millisecond) {
		packets, _ := e.Lanes()[0].Receive()
		for i, p := range packets {
			if p.Data[0] != next || p.Surplus && next >= burst-perSocket || !p.Surplus && len(packets)-i > perSocket {
				t.Fatalf("packet %d is %v", next, p)
			}
			next++
		}
		if time.Since(began) > 20*time.Second {
			t.Fatalf("only %d packets have come", next)
		}
	}
}
