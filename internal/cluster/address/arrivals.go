package address

import (
	"context"
	"net/netip"

	"github.com/mdlayher/packet"
	"golang.org/x/sys/unix"

	"stayline/internal/base/rawconn"
)

// watchArrivals calls seen for packets that the network delivers to this machine for an address, whether or not the
// machine has it, until seen returns false or ctx ends. It skips most of those that come while seen runs.
func watchArrivals(ctx context.Context, ip netip.Addr, seen func() (more bool)) error {
	conn, err := rawconn.Overhear(ip, 1)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if err := shrinkQueue(conn); err != nil {
		return err
	}
	for {
		if _, _, err := conn.ReadFrom(make([]byte, 1)); err != nil || !seen() {
			return err
		}
	}
}

func shrinkQueue(conn *packet.Conn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	return rawconn.Control(raw, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 0) })
}
