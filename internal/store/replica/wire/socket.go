package wire

import (
	"net"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/rawconn"
)

func (c *Conn) control(use func(fd int) error) error {
	raw, err := c.secure.NetConn().(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	return rawconn.Control(raw, use)
}

// bearLoss chooses BBR, if the kernel has it. Linux's usual CUBIC takes each lost packet for a full link: with one in a
// thousand lost it carries about 1 MB a second between sites.
func (c *Conn) bearLoss() {
	_ = c.control(func(fd int) error { return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") })
}

// Widen lets so many bytes be under way, where Linux's usual limit is under 4 MiB. It needs CAP_NET_ADMIN.
func (c *Conn) Widen(bytes int) {
	_ = c.control(func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, bytes) })
}

// Trip returns the quickest round trip of the last five minutes, or 0 if the connection has ended.
func (c *Conn) Trip() (trip time.Duration) {
	_ = c.control(func(fd int) error {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			trip = time.Duration(info.Min_rtt) * time.Microsecond
		}
		return err
	})
	return trip
}

// GiveUpAfter ends the connection when sent data stays unacknowledged for that long. TCP would back off for as long
// as a partition lasts, and for as long again after it.
func (c *Conn) GiveUpAfter(patience time.Duration) error {
	return c.control(func(fd int) error {
		return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(patience.Milliseconds()))
	})
}
