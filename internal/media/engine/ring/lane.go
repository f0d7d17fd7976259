package ring

import (
	"math"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"stayline/internal/media/engine"
)

// A slot holds the ring's header and 400 bytes of RTP, which is 40 ms of G.711 under SRTP. Small slots share
// pages, and so the kernel finds the next one sooner. Of a longer frame, the socket's queue gets a whole copy.
var laneShape = shape{slotSize: 512, blocks: 40}

// lane is a packet socket with a receive ring.
type lane struct {
	socket
	engine *Engine
	// The slots from first to next are lent to the caller of Receive.
	first, next int
	packets     [engine.BatchSize]engine.Packet
	long        [engine.BatchSize][ethernetSize + headers6Size + engine.MaxPayload]byte
}

// arrival is the start of a slot.
type arrival struct {
	unix.Tpacket2Hdr
	from unix.RawSockaddrLinklayer
}

func newLane(e *Engine) (*lane, error) {
	// Only a socket for all protocols sees a frame before the shield drops it.
	s, err := e.openSocket(unix.ETH_P_ALL, laneShape, engine.Option{Level: unix.SOL_PACKET, Name: unix.PACKET_COPY_THRESH, Value: 1})
	if err != nil {
		return nil, err
	}
	if err := passOnlyAudio(s.fd, e.config); err != nil {
		s.close()
		return nil, err
	}
	return &lane{socket: s, engine: e}, nil
}

// passOnlyAudio keeps what is not UDP for an audio port from filling the ring, and from waking its thread.
// That includes the frames which leave: Linux 6.1 accepts shareArrivals's flag against those, and ignores it.
func passOnlyAudio(fd int, c Config) error {
	const network = 1<<32 - 0x100000 // SKF_NET_OFF
	return setFilter(fd,
		bpf.LoadExtension{Num: bpf.ExtType},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.PACKET_OUTGOING, SkipTrue: 13},
		bpf.LoadExtension{Num: bpf.ExtProto},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.ETH_P_IP, SkipFalse: 3},
		bpf.LoadConstant{Dst: bpf.RegX, Val: ipSize},
		bpf.LoadAbsolute{Off: network + 9, Size: 1},
		bpf.Jump{Skip: 3},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.ETH_P_IPV6, SkipFalse: 7},
		bpf.LoadConstant{Dst: bpf.RegX, Val: ip6Size},
		bpf.LoadAbsolute{Off: network + 6, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.IPPROTO_UDP, SkipFalse: 4},
		bpf.LoadIndirect{Off: network + 2, Size: 2},
		bpf.JumpIf{Cond: bpf.JumpLessThan, Val: uint32(c.FirstPort), SkipTrue: 2},
		bpf.JumpIf{Cond: bpf.JumpGreaterThan, Val: uint32(c.LastPort), SkipTrue: 1},
		bpf.RetConstant{Val: math.MaxUint32},
		bpf.RetConstant{},
	)
}

// shareArrivals has the kernel give each flow to one of the lanes.
func shareArrivals(lanes []*lane) error {
	const mode = unix.PACKET_FANOUT_HASH | unix.PACKET_FANOUT_FLAG_IGNORE_OUTGOING
	if err := unix.SetsockoptInt(lanes[0].fd, unix.SOL_PACKET, unix.PACKET_FANOUT, (mode|unix.PACKET_FANOUT_FLAG_UNIQUEID)<<16); err != nil {
		return err
	}
	group, err := unix.GetsockoptInt(lanes[0].fd, unix.SOL_PACKET, unix.PACKET_FANOUT)
	for _, l := range lanes[1:] {
		if err == nil {
			err = unix.SetsockoptInt(l.fd, unix.SOL_PACKET, unix.PACKET_FANOUT, mode<<16|group&0xffff)
		}
	}
	return err
}

func (l *lane) FD() int { return l.fd }

func (l *lane) Receive() ([]engine.Packet, bool) {
	for ; l.first != l.next; l.first = l.after(l.first) {
		atomic.StoreUint32(&l.header(l.first).Status, unix.TP_STATUS_KERNEL)
	}
	packets, counted := l.packets[:0], false
	for range engine.BatchSize {
		s, memory := (*arrival)(unsafe.Pointer(l.header(l.next))), l.slot(l.next)
		status := atomic.LoadUint32(&s.Status)
		if status&unix.TP_STATUS_USER == 0 {
			break
		}
		l.next = l.after(l.next)
		if status&unix.TP_STATUS_LOSING != 0 && !counted { // Every slot says so until the count is read, which may be a whole ring later.
			counted = true
			l.countOverflow()
		}
		frame := memory[s.Mac:][:s.Snaplen]
		if status&unix.TP_STATUS_COPY != 0 {
			frame = l.readCopy(l.long[len(packets)][:])
		}
		otherVLAN := status&unix.TP_STATUS_VLAN_VALID != 0 && s.Vlan_tci&0xfff != 0
		if protocol := engine.NetworkOrder(s.from.Protocol); s.from.Pkttype != unix.PACKET_HOST || protocol != unix.ETH_P_IP && protocol != unix.ETH_P_IPV6 || otherVLAN {
			continue
		}
		datagram := frame[min(int(s.Net-s.Mac), len(frame)):]
		p, ok := parse(datagram)
		if !ok || !l.engine.serves(p.Local) {
			continue
		}
		// A frame from this machine has no checksum yet, and a network card may have checked it.
		if status&(unix.TP_STATUS_CSUMNOTREADY|unix.TP_STATUS_CSUM_VALID) == 0 && !intact(datagram) {
			corrupt.Inc()
			continue
		}
		p.Arrived = int64(s.Sec)*int64(time.Second) + int64(s.Nsec)
		packets = append(packets, p)
	}
	return packets, l.first == l.next
}

// readCopy takes the oldest long frame from the socket's queue. Each must be taken, whether it is audio or not.
func (l *lane) readCopy(buffer []byte) []byte {
	n, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(l.fd), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	if errno == unix.ENETDOWN { // The socket reports once that its interface went down, in place of a frame.
		return l.readCopy(buffer)
	}
	if errno != 0 {
		return nil
	}
	return buffer[:n]
}

var (
	corrupt  = engine.Dropped.WithLabelValues("checksum")
	overflow = engine.Dropped.WithLabelValues("ring_full")
)

// countOverflow reads the kernel's count of drops, which also resets it.
func (l *lane) countOverflow() {
	if stats, err := unix.GetsockoptTpacketStats(l.fd, unix.SOL_PACKET, unix.PACKET_STATISTICS); err == nil {
		overflow.Add(float64(stats.Drops))
	}
}
