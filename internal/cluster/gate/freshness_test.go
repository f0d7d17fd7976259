package gate

import (
	"bytes"
	"net"
	"testing"
	"time"

	"github.com/mdlayher/packet"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/nettest"
)

func TestSIPThatWaitedForARPIsDropped(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	near, far := nettest.Wire(t, "near", "far")
	nettest.Must(t, netlink.AddrAdd(near, &netlink.Addr{IPNet: &net.IPNet{IP: net.IPv4(198, 18, 0, 1), Mask: net.CIDRMask(24, 32)}}))
	wire, err := packet.Listen(&net.Interface{Index: far.Attrs().Index}, packet.Datagram, unix.ETH_P_IP, nil)
	nettest.Must(t, err)
	k := newKeeper(t)
	openFor(k, long)
	go func() {
		for clock.Pause(t.Context(), quietFor) {
			openFor(k, long)
		}
	}()
	send := func(dialer net.Dialer, text string) {
		conn, err := dialer.Dial("udp4", "198.18.0.2:5060")
		nettest.Must(t, err)
		_, err = conn.Write([]byte(text))
		nettest.Must(t, err)
	}
	send(net.Dialer{Control: control(k)}, "old")
	_, _ = (&net.Dialer{Control: control(k), Timeout: quietFor}).Dial("tcp4", "198.18.0.2:5060") // Its SYN waits too.
	time.Sleep(short)
	send(net.Dialer{}, "another program's")
	nettest.Must(t, netlink.NeighSet(&netlink.Neigh{
		LinkIndex: near.Attrs().Index, IP: net.IPv4(198, 18, 0, 2), HardwareAddr: far.Attrs().HardwareAddr, State: netlink.NUD_REACHABLE,
	}))
	send(net.Dialer{Control: control(k)}, "fresh")
	for _, want := range []string{"another program's", "fresh"} {
		got := make([]byte, 100)
		nettest.Must(t, wire.SetReadDeadline(time.Now().Add(long)))
		if n, _, err := wire.ReadFrom(got); err != nil || !bytes.HasSuffix(got[:n], []byte(want)) {
			t.Fatalf("the next packet is %q (%v), want %q", got[:n], err, want)
		}
	}
}
