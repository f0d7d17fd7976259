package rawconn

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// restartEvery is well within the 10 s after which BBR would measure the round trip again.
const restartEvery = 4 * time.Second

// BBR is a connection's congestion control, for its one writer. Linux's usual CUBIC takes each lost packet for a full link:
// with one in a thousand lost it carries about 1 MB a second between sites.
type BBR struct {
	socket *net.TCPConn
	since  time.Time // Zero if the kernel lacks it.
}

// ChooseBBR leaves the socket as it is if the kernel refuses.
func ChooseBBR(socket *net.TCPConn) *BBR {
	b := &BBR{socket: socket}
	if b.choose("bbr") == nil {
		b.since = time.Now()
	}
	return b
}

// SkipProbe comes before each write. It keeps BBR from sending only four segments a round trip for 200 ms, as it does every
// 10 s, and so whenever an idle connection is suddenly needed. Choosing it anew restarts that clock, and keeps the congestion
// window. journal/ledger-window.md has the gain.
func (b *BBR) SkipProbe() {
	if !b.since.IsZero() && time.Since(b.since) > restartEvery && b.choose("reno") == nil && b.choose("bbr") == nil {
		b.since = time.Now()
	}
}

func (b *BBR) choose(name string) error {
	raw, err := b.socket.SyscallConn()
	if err != nil {
		return err
	}
	return Control(raw, func(fd int) error { return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) })
}
