package sockets

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"stayline/internal/base/nettest"
	"stayline/internal/media/engine/ring"
)

func TestAudioOfAnAddressThatTheMachineLacksIsOverheardUntilItIsHeld(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	const burst = 5 * perSocket
	anchor := netip.MustParseAddrPort("198.18.0.11:20000")
	near, far := nettest.Wire(t, "near", "far")
	nettest.Must(t, netlink.AddrAdd(far, &netlink.Addr{IPNet: &net.IPNet{IP: net.IPv4(198, 18, 0, 2), Mask: net.CIDRMask(24, 32)}}))
	nettest.Must(t, netlink.NeighSet(&netlink.Neigh{
		LinkIndex: far.Attrs().Index, State: netlink.NUD_PERMANENT, IP: anchor.Addr().AsSlice(), HardwareAddr: near.Attrs().HardwareAddr,
	}))
	e, err := New(1, func(uintptr) error { return nil })
	nettest.Must(t, err)
	defer e.Close()
	nettest.Must(t, e.Overhear(anchor.Addr(), ring.AudioIn(10000, 29999)))
	phone, err := net.ListenUDP("udp4", nil)
	nettest.Must(t, err)
	defer phone.Close()
	for n := range byte(burst) {
		for _, port := range []uint16{5060, anchor.Port()} {
			_, err := phone.WriteToUDPAddrPort([]byte{n}, netip.AddrPortFrom(anchor.Addr(), port))
			nettest.Must(t, err)
		}
	}
	for next, began := byte(0), time.Now(); next < burst; time.Sleep(time.Millisecond) {
		packets, _ := e.Lanes()[0].Receive()
		for _, p := range packets {
			if p.Local != anchor || p.Data[0] != next {
				t.Fatalf("packet %d is %v", next, p)
			}
			next++
		}
		if time.Since(began) > 20*time.Second {
			t.Fatalf("only %d packets have come", next)
		}
	}
	if nettest.Must(t, e.Hold(anchor.Addr())); e.count != 0 {
		t.Error("a held address is still overheard, so each packet would come twice")
	}
}
