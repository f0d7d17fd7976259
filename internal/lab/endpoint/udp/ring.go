package udp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"stayline/internal/lab/trace"
)

const (
	// A cell holds the kernel's header and a payload of 276 bytes, or a large one of 916. A longer datagram is ignored.
	smallCell, largeCell = 384, 1024
	blockBytes           = 1 << 16

	destinationAt = 16 // In the IPv4 header, where the kernel's programs begin to count.
)

// Ring receives the datagrams for a range of ports of a network as they arrive on a link, without a system call.
// The kernel's own copy goes on its way, so something else must drop it. It needs CAP_NET_RAW.
type Ring struct {
	socket    *os.File
	memory    []byte
	cells     int
	cellBytes int
	// The cells from first to next are lent to the caller of Read.
	first, next int
	drops       atomic.Uint64
}

// RingConfig says what a ring receives.
type RingConfig struct {
	Interface           string
	Network             netip.Prefix
	FirstPort, LastPort uint16
	Packets             int // It holds at least so many. The rest are dropped, and counted.
	LargeCells          bool
}

func (c RingConfig) cellBytes() int {
	if c.LargeCells {
		return largeCell
	}
	return smallCell
}

func (c RingConfig) blocks() int { return c.Packets/(blockBytes/c.cellBytes()) + 1 }
func (c RingConfig) cells() int  { return c.blocks() * (blockBytes / c.cellBytes()) }

// RingSockets starts to receive for several rings on one link, which other processes may then map. The kernel shows
// each frame to only one of them, where sockets that were opened apart would all have to look at it. They must stay
// open together, since the kernel knows them by their order.
func RingSockets(configs ...RingConfig) (sockets []*os.File, err error) {
	for _, config := range configs {
		fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
		if err == nil {
			sockets = append(sockets, os.NewFile(uintptr(fd), "ring"))
			err = config.attach(fd)
		}
		if err == nil && len(configs) > 1 {
			err = join(fd, int(sockets[0].Fd()), configs)
		}
		if err != nil {
			for _, socket := range sockets {
				_ = socket.Close()
			}
			return nil, fmt.Errorf("receive frames on %s: %w", config.Interface, err)
		}
	}
	return sockets, nil
}

func (c RingConfig) attach(fd int) error {
	link, err := net.InterfaceByName(c.Interface)
	if err != nil {
		return err
	}
	return errors.Join(
		setProgram(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, c.filter()),
		unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1),
		unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_VERSION, unix.TPACKET_V2),
		unix.SetsockoptTpacketReq(fd, unix.SOL_PACKET, unix.PACKET_RX_RING, &unix.TpacketReq{
			Block_size: blockBytes, Block_nr: uint32(c.blocks()), Frame_size: uint32(c.cellBytes()), Frame_nr: uint32(c.cells()),
		}),
		// Only a socket for all protocols sees a frame before a firewall can drop it.
		unix.Bind(fd, &unix.SockaddrLinklayer{Protocol: ethernetType(unix.ETH_P_ALL), Ifindex: link.Index}),
	)
}

// join adds a socket to the first one's group, in which a frame goes to the member whose network it is for.
func join(fd, first int, configs []RingConfig) error {
	const mode = unix.PACKET_FANOUT_CBPF | unix.PACKET_FANOUT_FLAG_IGNORE_OUTGOING
	if fd != first {
		group, err := unix.GetsockoptInt(first, unix.SOL_PACKET, unix.PACKET_FANOUT)
		return errors.Join(err, unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_FANOUT, mode<<16|group&0xffff))
	}
	program := []bpf.Instruction{bpf.LoadAbsolute{Off: destinationAt, Size: 4}, bpf.TAX{}}
	for i, config := range configs {
		mask, network := config.network()
		program = append(program, bpf.TXA{}, bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: mask},
			bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: network, SkipTrue: 1}, bpf.RetConstant{Val: uint32(i)})
	}
	return errors.Join(
		unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_FANOUT, (mode|unix.PACKET_FANOUT_FLAG_UNIQUEID)<<16),
		setProgram(fd, unix.SOL_PACKET, unix.PACKET_FANOUT_DATA, append(program, bpf.RetConstant{})),
	)
}

// MapRing takes over the socket that RingSockets made for config.
func MapRing(socket *os.File, config RingConfig) (*Ring, error) {
	memory, err := unix.Mmap(int(socket.Fd()), 0, config.blocks()*blockBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("map the packet ring: %w", err)
	}
	return &Ring{socket: socket, memory: memory, cells: config.cells(), cellBytes: config.cellBytes()}, nil
}

func (c RingConfig) network() (mask, network uint32) {
	return math.MaxUint32 << (32 - c.Network.Bits()), binary.BigEndian.Uint32(c.Network.Masked().Addr().AsSlice())
}

func (c RingConfig) filter() []bpf.Instruction {
	const fragmentBits = 0x3fff
	mask, network := c.network()
	program := []bpf.Instruction{
		bpf.LoadAbsolute{Off: destinationAt, Size: 4},
		bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: mask},
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: network},
		bpf.LoadExtension{Num: bpf.ExtProto},
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: unix.ETH_P_IP},
		bpf.LoadExtension{Num: bpf.ExtType},
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: unix.PACKET_HOST},
		bpf.LoadAbsolute{Off: 9, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: unix.IPPROTO_UDP},
		bpf.LoadAbsolute{Off: 6, Size: 2},
		bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: fragmentBits},
		bpf.LoadMemShift{Off: 0},
		bpf.LoadIndirect{Off: 2, Size: 2},
		bpf.JumpIf{Cond: bpf.JumpLessThan, Val: uint32(c.FirstPort)},
		bpf.JumpIf{Cond: bpf.JumpGreaterThan, Val: uint32(c.LastPort)},
		bpf.RetConstant{Val: uint32(c.cellBytes())},
		bpf.RetConstant{},
	}
	for i, instruction := range program { // Every jump is to the refusal at the end.
		if jump, ok := instruction.(bpf.JumpIf); ok {
			jump.SkipTrue = uint8(len(program) - 2 - i)
			program[i] = jump
		}
	}
	return program
}

func (r *Ring) cell(i int) (*unix.Tpacket2Hdr, []byte) {
	perBlock := blockBytes / r.cellBytes
	memory := r.memory[i/perBlock*blockBytes+i%perBlock*r.cellBytes:][:r.cellBytes]
	return (*unix.Tpacket2Hdr)(unsafe.Pointer(&memory[0])), memory
}

// Read passes on up to limit waiting datagrams, whose data is valid until the next call, and reports whether more
// may wait. One goroutine calls it.
func (r *Ring) Read(limit int, arrived func(packet Packet, port uint16)) (more bool) {
	for ; r.first != r.next; r.first = (r.first + 1) % r.cells {
		header, _ := r.cell(r.first)
		atomic.StoreUint32(&header.Status, unix.TP_STATUS_KERNEL)
	}
	for range min(limit, r.cells-1) {
		header, memory := r.cell(r.next)
		status := atomic.LoadUint32(&header.Status)
		if status&unix.TP_STATUS_USER == 0 {
			return false
		}
		r.next = (r.next + 1) % r.cells
		checked := status&(unix.TP_STATUS_CSUMNOTREADY|unix.TP_STATUS_CSUM_VALID) != 0
		if packet, port, ok := parseDatagram(memory[header.Net:][:header.Snaplen], checked); ok {
			packet.At = trace.Time(int64(header.Sec)*int64(time.Second) + int64(header.Nsec))
			arrived(packet, port)
		}
	}
	return true
}

// Drops counts the datagrams lost because the ring was full. Any goroutine may call it.
func (r *Ring) Drops() uint64 {
	if stats, err := unix.GetsockoptTpacketStats(int(r.socket.Fd()), unix.SOL_PACKET, unix.PACKET_STATISTICS); err == nil {
		r.drops.Add(uint64(stats.Drops)) // Asking resets the kernel's count.
	}
	return r.drops.Load()
}

// Close must not run during any other use of the ring.
func (r *Ring) Close() {
	_ = unix.Munmap(r.memory) // It fails only for memory that is not mapped.
	_ = r.socket.Close()
}
