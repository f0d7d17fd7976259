package ring

import (
	"encoding/binary"
	"net/netip"
	"sync/atomic"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"stayline/internal/media/engine"
)

// strays6 is strays for IPv6, whose raw sockets give no IP header. It takes and reads nothing until an IPv6 address is held.
type strays6 struct {
	fd      int // -1 on a machine without IPv6.
	engine  *Engine
	started atomic.Bool
	control [64]byte
	buffers [16][udpSize + engine.MaxPayload]byte
	packets []engine.Packet
}

func newStrays6(e *Engine) (*strays6, error) {
	const checksumAt = 6
	fd, err := engine.Socket(unix.AF_INET6, unix.SOCK_RAW, unix.IPPROTO_UDP, func(fd uintptr) error { return setFilter(int(fd), bpf.RetConstant{}) },
		engine.Option{Level: unix.IPPROTO_IPV6, Name: unix.IPV6_RECVPKTINFO, Value: 1},
		engine.Option{Level: unix.IPPROTO_IPV6, Name: unix.IPV6_CHECKSUM, Value: checksumAt})
	s := &strays6{fd: fd, engine: e}
	for drained := err != nil; !drained; { // What came before the filter.
		_, drained = s.read()
	}
	return s, err
}

func (s *strays6) start() error {
	if s.started.Swap(true) {
		return nil
	}
	return s.engine.takeStrays(s.fd, 0)
}

func (s *strays6) FD() int { return s.fd }

func (s *strays6) Receive() ([]engine.Packet, bool) {
	if !s.started.Load() {
		return nil, true
	}
	return s.read()
}

func (s *strays6) read() ([]engine.Packet, bool) {
	s.packets = s.packets[:0]
	for i := range s.buffers {
		udp := s.buffers[i][:]
		n, controlSize, flags, source, err := unix.Recvmsg(s.fd, udp, s.control[:], 0)
		from, _ := source.(*unix.SockaddrInet6)
		if err != nil || from == nil {
			return s.packets, true
		}
		local := netip.AddrPortFrom(netip.AddrFrom16([16]byte(s.control[unix.CmsgLen(0):])), binary.BigEndian.Uint16(udp[2:]))
		if n >= udpSize && controlSize > 0 && flags&unix.MSG_TRUNC == 0 && s.engine.serves(local) {
			remote := netip.AddrPortFrom(netip.AddrFrom16(from.Addr), binary.BigEndian.Uint16(udp))
			s.packets = append(s.packets, engine.Packet{Local: local, Remote: remote, Data: udp[udpSize:n:n]})
		}
	}
	return s.packets, false
}
