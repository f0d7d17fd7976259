package address

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"

	"github.com/mdlayher/packet"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"stayline/internal/base/rawconn"
)

// watchArrivals calls seen for packets that the network delivers to this machine for an address, whether or not the
// machine has it, until seen returns false or ctx ends. It skips most of those that come while seen runs.
func watchArrivals(ctx context.Context, ip netip.Addr, seen func() (more bool)) error {
	filter, err := bpf.Assemble([]bpf.Instruction{
		bpf.LoadAbsolute{Off: 16, Size: 4},
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: binary.BigEndian.Uint32(ip.AsSlice()), SkipTrue: 7},
		bpf.LoadExtension{Num: bpf.ExtProto},
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: unix.ETH_P_IP, SkipTrue: 5},
		bpf.LoadExtension{Num: bpf.ExtType},
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: unix.PACKET_HOST, SkipTrue: 3},
		bpf.LoadExtension{Num: bpf.ExtLinkLayerType},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.ARPHRD_LOOPBACK, SkipTrue: 1},
		bpf.RetConstant{Val: 1},
		bpf.RetConstant{},
	})
	if err != nil {
		return err
	}
	// Index 0 is every interface. Only a socket for all protocols sees audio before the relay takes it.
	conn, err := packet.Listen(&net.Interface{}, packet.Datagram, unix.ETH_P_ALL, &packet.Config{Filter: filter})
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
