package udp

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"

	"stayline/internal/lab/trace"
)

// header is the kernel's struct mmsghdr.
type header struct {
	unix.Msghdr
	length uint32
}

// slot is the memory that one header points to.
type slot struct {
	peer    unix.RawSockaddrInet6 // Or the shorter one of IPv4.
	vector  unix.Iovec
	control [9]uint64 // Aligned room for a timestamp and a packet info.
	data    []byte
}

func (s *slot) portBytes() []byte { return (*[2]byte)(unsafe.Pointer(&s.peer.Port))[:] }

// Packet is a received datagram. Data is valid until the batch is used again.
type Packet struct {
	Data []byte
	From netip.AddrPort
	To   netip.Addr
	At   trace.Time // The kernel's stamp, so a late reader adds no silence.
}

// Batch is room for several packets, used either to read or to write.
//
// Its system calls never block, and are made raw: otherwise the Go runtime hands the processor to another thread
// during each long one, which costs more than the call.
type Batch struct {
	headers []header
	slots   []slot
	packets []Packet
	queued  int
}

// NewBatch makes room for count packets of up to size bytes.
func NewBatch(count, size int) *Batch {
	b := &Batch{headers: make([]header, count), slots: make([]slot, count), packets: make([]Packet, count)}
	memory := make([]byte, count*size)
	for i := range count {
		s, h := &b.slots[i], &b.headers[i]
		s.data = memory[i*size:][:size:size]
		s.vector.Base = &s.data[0]
		h.Name = (*byte)(unsafe.Pointer(&s.peer))
		h.Iov, h.Iovlen = &s.vector, 1
		h.Control = (*byte)(unsafe.Pointer(&s.control))
		b.rearm(i)
	}
	return b
}

func (b *Batch) rearm(i int) {
	b.headers[i].Namelen = unix.SizeofSockaddrInet6
	b.slots[i].vector.SetLen(len(b.slots[i].data))
	b.headers[i].SetControllen(int(unsafe.Sizeof(b.slots[i].control)))
}

// Size is the most packets that the batch holds.
func (b *Batch) Size() int { return len(b.slots) }

// Read returns the packets that wait at the socket, without blocking.
func (b *Batch) Read(socket *Socket) []Packet {
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(socket.fd),
		uintptr(unsafe.Pointer(&b.headers[0])), uintptr(len(b.headers)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	for i := range int(n) {
		s, h := &b.slots[i], &b.headers[i]
		packet := &b.packets[i]
		packet.Data = s.data[:h.length]
		packet.From = netip.AddrPortFrom(s.source(), binary.BigEndian.Uint16(s.portBytes()))
		for offset := 0; offset < int(h.Controllen); {
			message := (*unix.Cmsghdr)(unsafe.Add(unsafe.Pointer(&s.control), offset))
			body := unsafe.Add(unsafe.Pointer(message), unix.CmsgLen(0))
			switch message.Level {
			case unix.IPPROTO_IP:
				packet.To = netip.AddrFrom4((*unix.Inet4Pktinfo)(body).Addr)
			case unix.IPPROTO_IPV6:
				packet.To = netip.AddrFrom16((*unix.Inet6Pktinfo)(body).Addr).Unmap()
			default:
				packet.At = trace.Time((*unix.Timespec)(body).Nano())
			}
			offset += unix.CmsgSpace(int(message.Len) - unix.CmsgLen(0))
		}
		b.rearm(i)
	}
	return b.packets[:n]
}

// Add queues a copy of a packet, and flushes a full batch.
func (b *Batch) Add(socket *Socket, data []byte, from netip.Addr, to netip.AddrPort) {
	s := &b.slots[b.queued]
	s.vector.SetLen(copy(s.data, data))
	b.headers[b.queued].SetControllen(s.aim(from, to.Addr()))
	binary.BigEndian.PutUint16(s.portBytes(), to.Port())
	b.queue(socket)
}

func (b *Batch) queue(socket *Socket) {
	if b.queued++; b.queued == len(b.slots) {
		b.Flush(socket)
	}
}

// Flush sends the queued packets. One that the network refuses is lost, as it would be further along its way.
func (b *Batch) Flush(socket *Socket) {
	for sent := 0; sent < b.queued; {
		n, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(socket.fd),
			uintptr(unsafe.Pointer(&b.headers[sent])), uintptr(b.queued-sent), 0, 0, 0)
		switch errno {
		case 0:
			sent += int(n)
		case unix.EAGAIN:
			socket.unsent.Add(1)
			sent++
		default:
			sent++
		}
	}
	b.queued = 0
}
