package ring

import (
	"encoding/binary"
	"net"

	"golang.org/x/sys/unix"

	"stayline/internal/base/inet"
	"stayline/internal/media/engine"
)

// sender gathers frames for one system call.
type sender struct {
	engine  *Engine
	outlet  *outlet
	allowed func() bool

	source  *net.HardwareAddr // The one that the buffers have.
	count   int
	flows   [engine.BatchSize]flow
	next    [engine.BatchSize]*hop
	frames  [engine.BatchSize][]byte
	buffers [engine.BatchSize][ethernetSize + headers6Size + engine.MaxPayload]byte
}

func newSender(e *Engine, o *outlet, allowed func() bool) *sender {
	s := &sender{engine: e, outlet: o, allowed: allowed}
	for i := range s.buffers {
		s.frames[i] = s.buffers[i][:]
	}
	return s
}

func (s *sender) Send(p engine.Packet) {
	if len(p.Data) > engine.MaxPayload {
		engine.Oversize.Inc()
		return
	}
	from, to, etherType := p.Local.Addr(), p.Remote.Addr(), uint16(unix.ETH_P_IP)
	if !inet.SameFamily(from, to) {
		engine.Unsent.Inc()
		return
	}
	if from.Is6() {
		etherType = unix.ETH_P_IPV6
	}
	binary.BigEndian.PutUint16(s.buffers[s.count][12:], etherType)
	s.flows[s.count] = flow{from.As16(), to.As16()}
	s.frames[s.count] = s.frames[s.count][:ethernetSize+build(s.buffers[s.count][ethernetSize:], &p)]
	if s.count++; s.count == engine.BatchSize {
		s.Flush()
	}
}

func (s *sender) Flush() {
	if s.count == 0 {
		return
	}
	if own := s.engine.own.Load(); own != s.source {
		s.source = own
		for i := range s.buffers {
			copy(s.buffers[i][6:12], *own)
		}
	}
	s.engine.hops.find(s.flows[:s.count], s.next[:])
	first := 0
	for i, frame := range s.frames[:s.count] {
		if len(frame) > ethernetSize+maxFramed || !s.next[i].address(frame) {
			s.sendFrames(s.frames[first:i]) // So that it overtakes none of them.
			s.sendRouted(frame)
			first = i + 1
		}
	}
	s.sendFrames(s.frames[first:s.count])
	s.count = 0
}

// sendFrames tries the other way for a frame that the outlet does not take, and so learns why.
func (s *sender) sendFrames(frames [][]byte) {
	for len(frames) > 0 {
		sent := s.outlet.send(frames, s.allowed)
		if sent == 0 {
			s.sendRouted(frames[0])
		}
		frames = frames[max(1, sent):]
	}
}

// sendRouted leaves a frame's datagram to the kernel, which asks for the next hop's address if it must.
func (s *sender) sendRouted(frame []byte) {
	datagram := frame[ethernetSize:]
	finish(datagram)
	fd, source, to := s.engine.route(datagram)
	if !s.allowed() {
		engine.Withheld.Inc()
	} else if unix.Sendmsg(fd, datagram, source, to, unix.MSG_DONTWAIT) != nil {
		engine.Unsent.Inc()
	}
}

// route returns the raw socket for a datagram, and what the kernel routes it by.
func (e *Engine) route(datagram []byte) (fd int, source []byte, to unix.Sockaddr) {
	if isIPv6(datagram) {
		return e.raw6, unix.PktInfo6(&unix.Inet6Pktinfo{Addr: [16]byte(datagram[8:])}), &unix.SockaddrInet6{Addr: [16]byte(datagram[24:])}
	}
	return e.raw, unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: [4]byte(datagram[12:])}), &unix.SockaddrInet4{Addr: [4]byte(datagram[16:])}
}
