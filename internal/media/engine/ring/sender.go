package ring

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"

	"stayline/internal/media/engine"
)

const (
	ethernetSize = 14
	// Each frame follows a virtio_net_hdr, which says where the checksum is to be finished.
	offloadSize = 10
	datagramAt  = offloadSize + ethernetSize
)

// sender gathers frames for one sendmmsg. They pass the interface's egress hook and queueing
// discipline like any others, so the kernel's gate and an operator's shaping apply.
type sender struct {
	engine  *Engine
	fd      int
	allowed func() bool

	count    int
	flows    [engine.BatchSize]flow
	next     [engine.BatchSize]*hop
	vectors  [engine.BatchSize]unix.Iovec
	messages [engine.BatchSize]engine.Message
	frames   [engine.BatchSize][datagramAt + headersSize + engine.MaxPayload]byte
}

func newSender(e *Engine, fd int, allowed func() bool) *sender {
	s := &sender{engine: e, fd: fd, allowed: allowed}
	for i := range s.frames {
		offload, ethernet := s.frames[i][:offloadSize], s.frames[i][offloadSize:]
		offload[0] = unix.VIRTIO_NET_HDR_F_NEEDS_CSUM
		binary.NativeEndian.PutUint16(offload[6:], ethernetSize+ipSize) // Where the sum starts,
		binary.NativeEndian.PutUint16(offload[8:], 6)                   // and where it goes from there.
		copy(ethernet[6:], e.link.HardwareAddr)
		binary.BigEndian.PutUint16(ethernet[12:], unix.ETH_P_IP)
		s.vectors[i].Base = &s.frames[i][0]
		s.messages[i].Header.SetIovlen(1)
	}
	return s
}

func (s *sender) Send(p engine.Packet) {
	if len(p.Data) > engine.MaxPayload {
		engine.Oversize.Inc()
		return
	}
	s.flows[s.count] = flow{p.Local.Addr().As4(), p.Remote.Addr().As4()}
	s.vectors[s.count].SetLen(datagramAt + build(s.frames[s.count][datagramAt:], &p))
	if s.count++; s.count == engine.BatchSize {
		s.Flush()
	}
}

func (s *sender) Flush() {
	if s.count == 0 {
		return
	}
	s.engine.hops.find(s.flows[:s.count], s.next[:])
	queued := 0
	for i := range s.count {
		if s.next[i].address(s.frames[i][offloadSize:]) {
			s.messages[queued].Header.Iov = &s.vectors[i]
			queued++
			continue
		}
		s.sendFrames(s.messages[:queued]) // So that it overtakes none of them.
		queued = 0
		s.sendRouted(s.flows[i], s.frames[i][datagramAt:s.vectors[i].Len])
	}
	s.sendFrames(s.messages[:queued])
	s.count = 0
}

func (s *sender) sendFrames(messages []engine.Message) {
	for len(messages) > 0 {
		if !s.allowed() {
			engine.Withheld.Add(float64(len(messages)))
			return
		}
		sent, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(s.fd), uintptr(unsafe.Pointer(&messages[0])), uintptr(len(messages)), unix.MSG_DONTWAIT, 0, 0)
		if errno != 0 {
			engine.Unsent.Inc()
			sent = 1
		}
		messages = messages[sent:]
	}
}

// sendRouted leaves a datagram to the kernel, which asks for the next hop's address if it must.
func (s *sender) sendRouted(f flow, datagram []byte) {
	finish(datagram)
	source := unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: f.from})
	if !s.allowed() {
		engine.Withheld.Inc()
	} else if unix.Sendmsg(s.engine.raw, datagram, source, &unix.SockaddrInet4{Addr: f.to}, unix.MSG_DONTWAIT) != nil {
		engine.Unsent.Inc()
	}
}
