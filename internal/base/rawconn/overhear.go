package rawconn

import (
	"encoding/binary"
	"net"
	"net/netip"
	"slices"

	"github.com/mdlayher/packet"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// Overhear returns a socket that gets the first size bytes of each IP packet which the network delivers to this machine
// for an address, whether or not the machine has it. It needs CAP_NET_RAW.
func Overhear(ip netip.Addr, size uint32) (*packet.Conn, error) {
	filter, err := bpf.Assemble(addressedTo(ip, size))
	if err != nil {
		return nil, err
	}
	// Index 0 is every interface. Only a socket for all protocols sees audio before the relay takes it.
	return packet.Listen(&net.Interface{}, packet.Datagram, unix.ETH_P_ALL, &packet.Config{Filter: filter})
}

// addressedTo returns a filter for the packets that other machines send to an address.
func addressedTo(ip netip.Addr, size uint32) (filter []bpf.Instruction) {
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
	return append(filter, bpf.RetConstant{Val: size})
}
