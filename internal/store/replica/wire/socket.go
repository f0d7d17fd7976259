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

// MarkBulk keeps what this end sends out of a network's queue for audio.
func (c *Conn) MarkBulk() {
	_ = c.control(func(fd int) error {
		rawconn.MarkBulk(fd)
		return nil
	})
}

// Widen lets so many bytes be under way, where Linux's usual limit is under 4 MiB. It needs CAP_NET_ADMIN.
func (c *Conn) Widen(bytes int) {
	_ = c.control(func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, bytes) })
}

// Flow is what TCP knows of the way to the other end.
type Flow struct {
	Trip      time.Duration // The quickest of the last five minutes.
	Queueing  time.Duration // What the last few took beyond that.
	PerSecond uint64        // The rate at which it sends bytes now.
	Unsent    int           // Bytes.
	Unacked   int           // Segments.
}

// Flow is zero once the connection has ended. Any goroutine may ask.
func (c *Conn) Flow() (flow Flow) {
	_ = c.control(func(fd int) error {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			least, lately := time.Duration(info.Min_rtt)*time.Microsecond, time.Duration(info.Rtt)*time.Microsecond
			flow = Flow{least, lately - least, info.Pacing_rate, int(info.Notsent_bytes), int(info.Unacked)}
		}
		return err
	})
	return flow
}

// GiveUpAfter ends the connection when sent data stays unacknowledged for that long. TCP would back off for as long
// as a partition lasts, and for as long again after it.
func (c *Conn) GiveUpAfter(patience time.Duration) error {
	return c.control(func(fd int) error {
		return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(patience.Milliseconds()))
	})
}
