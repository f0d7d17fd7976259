package udp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"stayline/internal/lab/trace"
)

const (
	// cellBytes holds the kernel's header and a payload of 276 bytes. A longer datagram is ignored.
	cellBytes     = 384
	blockBytes    = 1 << 16
	cellsPerBlock = blockBytes / cellBytes
)

// Ring receives the datagrams for a range of ports of a network as they arrive on a link, without a system call.
// The kernel's own copy goes on its way, so something else must drop it. It needs CAP_NET_RAW.
type Ring struct {
	fd     int
	memory []byte
	cells  int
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
}

// OpenRing starts to receive.
func OpenRing(config RingConfig) (*Ring, error) {
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err == nil {
		r := &Ring{fd: fd}
		if err = r.attach(config); err == nil {
			return r, nil
		}
		r.Close()
	}
	return nil, fmt.Errorf("receive frames on %s: %w", config.Interface, err)
}

func (r *Ring) attach(config RingConfig) error {
	link, err := net.InterfaceByName(config.Interface)
	if err != nil {
		return err
	}
	blocks := config.Packets/cellsPerBlock + 1
	r.cells = blocks * cellsPerBlock
	err = errors.Join(
		setFilter(r.fd, config.filter()),
		unix.SetsockoptInt(r.fd, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1),
		unix.SetsockoptInt(r.fd, unix.SOL_PACKET, unix.PACKET_VERSION, unix.TPACKET_V2),
		unix.SetsockoptTpacketReq(r.fd, unix.SOL_PACKET, unix.PACKET_RX_RING,
			&unix.TpacketReq{Block_size: blockBytes, Block_nr: uint32(blocks), Frame_size: cellBytes, Frame_nr: uint32(r.cells)}),
	)
	if err != nil {
		return err
	}
	if r.memory, err = unix.Mmap(r.fd, 0, blocks*blockBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
		return err
	}
	// Only a socket for all protocols sees a frame before a firewall can drop it.
	return unix.Bind(r.fd, &unix.SockaddrLinklayer{Protocol: ethernetType(unix.ETH_P_ALL), Ifindex: link.Index})
}

// filter begins with the address, since most frames on a link that several rings share are for another.
func (c RingConfig) filter() []bpf.Instruction {
	const fragmentBits = 0x3fff
	network := c.Network.Masked().Addr().As4()
	program := []bpf.Instruction{
		bpf.LoadAbsolute{Off: 16, Size: 4},
		bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: math.MaxUint32 << (32 - c.Network.Bits())},
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: binary.BigEndian.Uint32(network[:])},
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
		bpf.RetConstant{Val: cellBytes},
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
	memory := r.memory[i/cellsPerBlock*blockBytes+i%cellsPerBlock*cellBytes:][:cellBytes]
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
	if stats, err := unix.GetsockoptTpacketStats(r.fd, unix.SOL_PACKET, unix.PACKET_STATISTICS); err == nil {
		r.drops.Add(uint64(stats.Drops)) // Asking resets the kernel's count.
	}
	return r.drops.Load()
}

// Close must not run during any other use of the ring.
func (r *Ring) Close() {
	_ = unix.Munmap(r.memory) // It fails only if nothing was mapped.
	_ = unix.Close(r.fd)
}
