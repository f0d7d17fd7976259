package sink

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"stayline/internal/base/rawconn"

	"golang.org/x/sys/unix"
)

// unacknowledged is how long a receiver's machine may leave a packet without an answer.
const unacknowledged = 3 * time.Second

// dialer tells a receiver that is out of reach from one that is slow, whose kernel still answers. The first soon fails,
// so that another member can try its own way there.
var dialer = net.Dialer{
	KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second},
	Control: func(network, _ string, conn syscall.RawConn) error {
		if network == "unix" {
			return nil
		}
		return rawconn.GiveUpAfter(conn, unacknowledged)
	},
}

// dialWebhook resets a new connection that has none of its bytes acknowledged in time, as when the receiver's listen queue
// is full. The kernel would give it up without a word, and the receiver might then accept it and wait for its request for good.
func dialWebhook(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := dialer.DialContext(ctx, network, address)
	tcp, is := conn.(*net.TCPConn)
	if !is {
		return conn, err
	}
	// What follows fails only once the connection is closed.
	raw, _ := tcp.SyscallConn()
	_ = rawconn.GiveUpAfter(raw, 0)
	c := &watched{Conn: conn}
	time.AfterFunc(unacknowledged, func() {
		_ = raw.Control(func(fd uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			c.reset.Store(err == nil && info.Unacked > 0 && info.Bytes_acked <= 1) // The SYN counts as one.
		})
		if c.reset.Load() {
			_, _ = tcp.SetLinger(0), tcp.Close()
		}
		_ = rawconn.GiveUpAfter(raw, unacknowledged)
	})
	return c, nil
}

// watched reports a reset as the time-out that it stands for.
type watched struct {
	net.Conn
	reset atomic.Bool
}

func (c *watched) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if err != nil && c.reset.Load() {
		err = &net.OpError{Op: "read", Net: "tcp", Addr: c.RemoteAddr(), Err: syscall.ETIMEDOUT}
	}
	return n, err
}
