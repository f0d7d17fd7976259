package transport

import (
	"testing"

	"golang.org/x/sys/unix"

	"stayline/internal/base/nettest"
)

func TestARouterMayFragmentADatagram(t *testing.T) {
	r := newRig(t, someIP(), Config{})
	nettest.Must(t, r.site(r.ip).udp.use(func(fd int) error {
		discovery, err := unix.GetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER)
		if discovery != unix.IP_PMTUDISC_DONT {
			t.Error("a message that fits the interface leaves with Don't Fragment")
		}
		return err
	}))
}
