package transport

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"stayline/internal/base/nettest"
	"stayline/internal/base/rawconn"
)

func TestARouterMayFragmentADatagram(t *testing.T) {
	conn, err := (&net.ListenConfig{Control: idleRig(t, Config{}).control}).ListenPacket(t.Context(), "udp4", "127.0.0.1:0")
	nettest.Must(t, err)
	defer conn.Close()
	raw, err := conn.(*net.UDPConn).SyscallConn()
	nettest.Must(t, err)
	nettest.Must(t, rawconn.Control(raw, func(fd int) error {
		discovery, err := unix.GetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER)
		if discovery != unix.IP_PMTUDISC_DONT {
			t.Error("a message that fits the interface leaves with Don't Fragment")
		}
		return err
	}))
}
