package rawconn_test

import (
	"net"
	"net/netip"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"stayline/internal/base/nettest"
	"stayline/internal/base/rawconn"
)

// The end that dials has no Control, as with etcd.
func TestBothEndsSendSegmentsThatPassATunnelUnlessTheLinkHasJumboFrames(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	lo, err := netlink.LinkByName("lo")
	nettest.Must(t, err)
	for mtu, short := range map[int]bool{1400: true, 1500: true, 9000: false} {
		nettest.Must(t, netlink.LinkSetMTU(lo, mtu))
		nettest.Must(t, rawconn.SetOwnAddress(netip.MustParseAddr("127.0.0.1")))
		listener, err := (&net.ListenConfig{Control: rawconn.BetweenNodes}).Listen(t.Context(), "tcp4", "127.0.0.1:0")
		nettest.Must(t, err)
		dialled, err := net.Dial("tcp4", listener.Addr().String())
		nettest.Must(t, err)
		accepted, err := listener.Accept()
		nettest.Must(t, err)
		for _, end := range []net.Conn{dialled, accepted} {
			raw, err := end.(*net.TCPConn).SyscallConn()
			nettest.Must(t, err)
			nettest.Must(t, rawconn.Control(raw, func(fd int) error {
				size, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_MAXSEG)
				if size <= 1240 != short {
					t.Errorf("with an MTU of %d, %s sends segments of %d bytes", mtu, end.LocalAddr(), size)
				}
				return err
			}))
			nettest.Must(t, end.Close())
		}
		nettest.Must(t, listener.Close())
	}
}

func TestAListenerIsPlainTCPAndSoTakesTheOptions(t *testing.T) {
	if new(net.ListenConfig).MultipathTCP() {
		t.Error("listeners use multipath TCP; go.mod must turn that off")
	}
}
