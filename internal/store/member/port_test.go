package member

import (
	"errors"
	"net"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"stayline/internal/base/nettest"
	"stayline/internal/base/rawconn"
)

func TestAPortIsFreeThoughAChildSharesItsSocket(t *testing.T) {
	address := netip.AddrPortFrom(nettest.Loopback24(t).Addr().Next(), 7400)
	for range 2 {
		listener, err := listen(address)
		nettest.Must(t, err)
		shared, err := listener.File()
		nettest.Must(t, err)
		t.Cleanup(func() { _ = shared.Close() })
		nettest.Must(t, listener.Close())
	}
}

func TestBothEndsOfAConnectionAreMarkedAndRepeatALostSegmentSoon(t *testing.T) {
	const dscp = 40
	rawconn.SetSignallingDSCP(dscp)
	address := netip.AddrPortFrom(nettest.Loopback24(t).Addr().Next(), 7400)
	listener, err := listen(address)
	nettest.Must(t, err)
	defer listener.Close()
	dialled, err := (&net.Dialer{Control: rawconn.BetweenNodes}).Dial("tcp", address.String())
	nettest.Must(t, err)
	defer dialled.Close()
	accepted, err := listener.Accept()
	nettest.Must(t, err)
	defer accepted.Close()
	for _, end := range []net.Conn{dialled, accepted} {
		raw, err := end.(*net.TCPConn).SyscallConn()
		nettest.Must(t, err)
		nettest.Must(t, rawconn.Control(raw, func(fd int) error {
			if class, _ := unix.GetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TOS); class>>2 != dscp {
				t.Errorf("%s has the class %d", end.LocalAddr(), class)
			}
			least, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US)
			if errors.Is(err, unix.ENOPROTOOPT) {
				t.Skip("this kernel is older than 6.15")
			}
			if least > 30_000 {
				t.Errorf("%s waits %d µs", end.LocalAddr(), least)
			}
			return err
		}))
	}
}
