package sink

import (
	"cmp"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// unacknowledged is how long a receiver's machine may leave a packet without an answer.
const unacknowledged = 3 * time.Second

// dialer tells a receiver that is out of reach from one that is slow, whose kernel still answers. The first soon fails,
// so that another member can try its own way there.
var dialer = net.Dialer{
	KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second},
	Control: func(network, _ string, conn syscall.RawConn) (err error) {
		if network == "unix" {
			return nil
		}
		failed := conn.Control(func(fd uintptr) {
			err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledged.Milliseconds()))
		})
		return cmp.Or(failed, err)
	},
}
