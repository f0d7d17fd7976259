package ring

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"stayline/internal/media/engine"
)

// strays is the lane for audio that comes by another interface than the rings', as when a router has two ways to the
// machine. It is a raw socket, which sees each packet once where a ring on every interface would see it at each layer of a bond or VLAN.
type strays struct {
	fd      int
	engine  *Engine
	inbox   engine.Inbox
	packets [engine.BatchSize]engine.Packet
}

func newStrays(e *Engine) (*strays, error) {
	fd, err := engine.Socket(unix.AF_INET, unix.SOCK_RAW, unix.IPPROTO_UDP, func(fd uintptr) error { return e.takeStrays(int(fd), ipSize) })
	if err != nil {
		return nil, err
	}
	return &strays{fd: fd, engine: e}, nil
}

// takeStrays has a raw socket take only what comes for audio ports by other interfaces.
func (e *Engine) takeStrays(fd int, udpAt uint32) error {
	engine.Enlarge(fd)
	return setFilter(fd,
		bpf.LoadExtension{Num: bpf.ExtInterfaceIndex},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: uint32(e.link.Index), SkipTrue: 4},
		bpf.LoadAbsolute{Off: udpAt + 2, Size: 2},
		bpf.JumpIf{Cond: bpf.JumpLessThan, Val: uint32(e.config.FirstPort), SkipTrue: 2},
		bpf.JumpIf{Cond: bpf.JumpGreaterThan, Val: uint32(e.config.LastPort), SkipTrue: 1},
		bpf.RetConstant{Val: 1 << 16},
		bpf.RetConstant{},
	)
}

func setFilter(fd int, instructions ...bpf.Instruction) error {
	program, err := bpf.Assemble(instructions)
	if err != nil {
		return err
	}
	filter := unix.SockFprog{Len: uint16(len(program)), Filter: (*unix.SockFilter)(unsafe.Pointer(&program[0]))}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter)
}

func (s *strays) FD() int { return s.fd }

func (s *strays) Receive() ([]engine.Packet, bool) {
	packets, count := s.packets[:0], s.inbox.Read(s.fd, 0, engine.BatchSize)
	for slot := range count {
		datagram, _ := s.inbox.Datagram(slot)
		switch p, ok := parse(datagram); {
		case !ok || !s.engine.serves(p.Local):
		case intact(datagram) || unfinished(datagram):
			packets = append(packets, p)
		default:
			corrupt.Inc()
		}
	}
	return packets, count < engine.BatchSize
}

// unfinished reports whether UDP's checksum is as build leaves it. A packet that has crossed no wire still has such a one.
func unfinished(b []byte) bool {
	return binary.BigEndian.Uint16(b[26:]) == ^checksum(unix.IPPROTO_UDP+uint64(binary.BigEndian.Uint16(b[24:])), b[12:ipSize])
}
