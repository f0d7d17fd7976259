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

// restartEvery is well within the 10 s after which BBR would measure the round trip again.
const restartEvery = 4 * time.Second

// bearLoss chooses BBR, if the kernel has it. Linux's usual CUBIC takes each lost packet for a full link: with one in a
// thousand lost it carries about 1 MB a second between sites.
func (c *Conn) bearLoss() {
	if c.chooseCongestion("bbr") == nil {
		c.bbrSince = time.Now()
	}
}

// skipProbe keeps BBR from sending only four segments a round trip for 200 ms, as it does every 10 s, and so whenever an
// idle connection is suddenly needed. Choosing it anew restarts that clock, and keeps the congestion window.
// journal/ledger-window.md has the gain.
func (c *Conn) skipProbe() {
	if !c.bbrSince.IsZero() && time.Since(c.bbrSince) > restartEvery && c.chooseCongestion("reno") == nil {
		c.bearLoss()
	}
}

func (c *Conn) chooseCongestion(name string) error {
	return c.control(func(fd int) error { return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) })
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
