package address

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"

	"github.com/mdlayher/packet"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"stayline/internal/base/rawconn"
)

// watchArrivals calls seen for packets that the network delivers to this machine for an address, whether or not the
// machine has it, until seen returns false or ctx ends. It skips most of those that come while seen runs.
func watchArrivals(ctx context.Context, ip netip.Addr, seen func() (more bool)) error {
	filter, err := bpf.Assemble(addressedTo(ip))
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

// addressedTo returns a filter for the packets that other machines send to an address.
func addressedTo(ip netip.Addr) (filter []bpf.Instruction) {
	require := func(load bpf.Instruction, test bpf.JumpTest, value uint32) {
		filter = append(filter, load, bpf.JumpIf{Cond: test, Val: value, SkipTrue: 1}, bpf.RetConstant{})
	}
	protocol, offset := uint32(unix.ETH_P_IP), uint32(16)
	if ip.Is6() {
		protocol, offset = unix.ETH_P_IPV6, 24
	}
	for word := range slices.Chunk(ip.AsSlice(), 4) {
		require(bpf.LoadAbsolute{Off: offset, Size: 4}, bpf.JumpEqual, binary.BigEndian.Uint32(word))
		offset += 4
	}
	require(bpf.LoadExtension{Num: bpf.ExtProto}, bpf.JumpEqual, protocol)
	require(bpf.LoadExtension{Num: bpf.ExtType}, bpf.JumpEqual, unix.PACKET_HOST)
	require(bpf.LoadExtension{Num: bpf.ExtLinkLayerType}, bpf.JumpNotEqual, unix.ARPHRD_LOOPBACK)
	return append(filter, bpf.RetConstant{Val: 1})
}
