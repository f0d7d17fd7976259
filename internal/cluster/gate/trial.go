package gate

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"stayline/internal/base/rawconn"
)

// ErrMisreadsTCP is the fault of kernels without commit 0ae8e4cca787, which is in 6.1.72 and 6.7.
var ErrMisreadsTCP = errors.New("the kernel's egress hook reads TCP's flags at the wrong place")

// TryTCP puts the gate's rule for resets before two connections on the loopback interface, and aborts both.
// It uses a table of its own, and leaves every gate alone.
func TryTCP(ctx context.Context) error { return tryRule(ctx, dropResets()) }

func tryRule(ctx context.Context, rule []expr.Any) (err error) {
	restricted, err := rawconn.NewPair(ctx)
	if err != nil {
		return err
	}
	defer restricted.Close()
	free, err := rawconn.NewPair(ctx)
	if err != nil {
		return err
	}
	defer free.Close()
	conn, table := &nftables.Conn{}, &nftables.Table{Name: fmt.Sprintf("stayline_trial_%08x", rand.Uint32()), Family: nftables.TableFamilyNetdev}
	fill(conn, &nftables.Chain{
		Table: conn.AddTable(table), Name: "trial", Device: loopback, Type: nftables.ChainTypeFilter,
		Hooknum: nftables.ChainHookEgress, Priority: nftables.ChainPriorityRaw,
	}, rule)
	if err := conn.Flush(); err != nil {
		return err
	}
	defer func() { conn.DelTable(table); err = errors.Join(err, conn.Flush()) }()
	if err := errors.Join(abort(restricted.Near, AcknowledgeOnly(0)), abort(free.Near, Unrestricted)); err != nil {
		return err
	}
	// Once the later reset has come, the earlier one has too, unless it was dropped.
	if _, err := free.Far.Read(make([]byte, 1)); !errors.Is(err, unix.ECONNRESET) {
		return fmt.Errorf("no reset crossed the loopback interface: %w", err)
	}
	_ = restricted.Far.SetReadDeadline(time.Now().Add(10 * time.Millisecond)) // The read fails too.
	switch _, err := restricted.Far.Read(make([]byte, 1)); {
	case errors.Is(err, unix.ECONNRESET):
		return ErrMisreadsTCP
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil
	default:
		return err
	}
}

func abort(conn *net.TCPConn, priority Priority) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	err = rawconn.Control(raw, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PRIORITY, int(priority)) })
	return errors.Join(err, conn.SetLinger(0), conn.Close())
}
