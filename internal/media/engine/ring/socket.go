package ring

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"stayline/internal/media/engine"
)

// blockSize is the most that the kernel allocates in one piece without effort.
const blockSize = 1 << 15

// shape is a ring's size. No slot crosses from one block to the next.
type shape struct{ slotSize, blocks int }

// socket is a packet socket with one ring. That is TPACKET_V2, whose slots change hands one by one. V3 hands over
// whole blocks, on a timer that is as coarse as the kernel's tick. A slot is named by its offset in the ring.
type socket struct {
	shape
	fd     int
	memory []byte
}

// openSocket returns a socket on the interface that receives one protocol, or nothing if that is 0.
func (e *Engine) openSocket(protocol uint16, ring shape, option engine.Option) (socket, error) {
	version := engine.Option{Level: unix.SOL_PACKET, Name: unix.PACKET_VERSION, Value: unix.TPACKET_V2}
	fd, err := engine.Socket(unix.AF_PACKET, unix.SOCK_RAW, 0, e.config.Mark, version, option)
	if err != nil {
		return socket{}, err
	}
	engine.Enlarge(fd)
	if err := unix.Bind(fd, &unix.SockaddrLinklayer{Protocol: engine.NetworkOrder(protocol), Ifindex: e.link.Index}); err != nil {
		unix.Close(fd)
		return socket{}, err
	}
	return socket{shape: ring, fd: fd}, nil
}

// attach makes and maps the ring, PACKET_RX_RING or PACKET_TX_RING. The kernel discards the frames that the socket got before.
func (s *socket) attach(kind int) (err error) {
	request := unix.TpacketReq{
		Block_size: blockSize, Block_nr: uint32(s.blocks), Frame_size: uint32(s.slotSize), Frame_nr: uint32(blockSize / s.slotSize * s.blocks),
	}
	if err = unix.SetsockoptTpacketReq(s.fd, unix.SOL_PACKET, kind, &request); err != nil {
		return err
	}
	s.memory, err = unix.Mmap(s.fd, 0, blockSize*s.blocks, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return err
}

func (s *socket) close() {
	if s.memory != nil {
		_ = unix.Munmap(s.memory) // It fails only for memory that is not mapped.
	}
	unix.Close(s.fd)
}

func (s *socket) slot(at int) []byte { return s.memory[at:][:s.slotSize] }

func (s *socket) header(at int) *unix.Tpacket2Hdr {
	return (*unix.Tpacket2Hdr)(unsafe.Pointer(&s.memory[at]))
}

// after returns the next slot.
func (s *socket) after(at int) int {
	if at&(blockSize-1)+2*s.slotSize <= blockSize {
		return at + s.slotSize
	}
	return (at/blockSize + 1) % s.blocks * blockSize
}
