package ring

import (
	"bytes"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"stayline/internal/base/nettest"
	"stayline/internal/media/engine"
	"stayline/internal/media/engine/sockets"
)

var anchor6, phone6 = netip.MustParseAddrPort("[2001:db8::11]:20000"), netip.MustParseAddrPort("[2001:db8::2]:4000")

// The phone is on this machine, so its packets are strays for the ring, and ours are routed.
func TestBothEnginesExchangeIPv6WithTheKernel(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	near, _ := nettest.Wire(t, "near", "far")
	for _, at := range []netip.AddrPort{anchor6, phone6} {
		nettest.Must(t, netlink.AddrAdd(near, &netlink.Addr{IPNet: netlink.NewIPNet(at.Addr().AsSlice()), Flags: unix.IFA_F_NODAD}))
	}
	phone, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(phone6))
	nettest.Must(t, err)
	plain, err := sockets.New(1, func(uintptr) error { return nil })
	nettest.Must(t, err)
	defer plain.Close()
	for name, e := range map[string]engine.Engine{"ring": start(t, "near", 1, anchor6), "sockets": plain} {
		nettest.Must(t, e.Open(anchor6))
		sender, heard := e.NewSender(func() bool { return true }), make([]byte, 64)
		for limit := time.Now().Add(30 * time.Second); !bytes.HasPrefix(heard, []byte("hello "+name)); {
			if time.Now().After(limit) {
				t.Fatal(name, "gave no echo")
			}
			_, _ = phone.WriteToUDPAddrPort([]byte("hello "), anchor6)
			for _, lane := range e.Lanes() {
				packets, _ := lane.Receive()
				for _, p := range packets {
					p.Data = append(p.Data, name...)
					sender.Send(p)
				}
			}
			sender.Flush()
			_ = phone.SetReadDeadline(time.Now().Add(20 * time.Millisecond))
			if _, from, err := phone.ReadFromUDPAddrPort(heard); err == nil && from != anchor6 {
				t.Fatal(name, "sent from", from)
			}
		}
	}
}

func FuzzDatagramOverIPv6(f *testing.F) {
	f.Add([]byte("odd"), uint16(3))
	f.Fuzz(func(t *testing.T, data []byte, flip uint16) {
		data = data[:min(len(data), engine.MaxPayload)]
		b := make([]byte, headers6Size+len(data))
		build(b, &engine.Packet{Local: phone6, Remote: anchor6, Data: data})
		finish(b)
		if got, ok := parse(b); !ok || !intact(b) || got.Local != anchor6 || got.Remote != phone6 || !bytes.Equal(got.Data, data) {
			t.Fatalf("%x was read as %v", b, got)
		}
		b[8+int(flip)%(len(b)-8)] ^= 0x10
		if _, ok := parse(b); ok && intact(b) {
			t.Errorf("accepted the damaged %x", b)
		}
	})
}
