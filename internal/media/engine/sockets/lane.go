package sockets

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"

	"stayline/internal/media/engine"
)

// lane is one epoll set. It is level-triggered and reads one packet from each ready socket, so no read
// is spent on learning that a socket is empty, and a flooded port cannot starve the others.
type lane struct {
	epoll   int
	sockets *engine.Table[socket]
	events  [engine.BatchSize]unix.EpollEvent
	packets [engine.BatchSize]engine.Packet
	buffers [engine.BatchSize][engine.MaxPayload]byte
}

func newLane(sockets *engine.Table[socket]) (*lane, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return &lane{epoll: epoll, sockets: sockets}, nil
}

// watch keeps the socket's address in the event's 64 bits of user data.
func (l *lane) watch(fd int, local netip.AddrPort) error {
	ip := local.Addr().As4()
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(binary.BigEndian.Uint32(ip[:])), Pad: int32(local.Port())}
	return unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, fd, &event)
}

func watched(event unix.EpollEvent) netip.AddrPort {
	var ip [4]byte
	binary.BigEndian.PutUint32(ip[:], uint32(event.Fd))
	return netip.AddrPortFrom(netip.AddrFrom4(ip), uint16(event.Pad))
}

func (l *lane) FD() int { return l.epoll }

func (l *lane) Receive() ([]engine.Packet, bool) {
	ready, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.epoll), uintptr(unsafe.Pointer(&l.events)), engine.BatchSize, 0, 0, 0)
	if errno != 0 {
		return nil, false
	}
	packets := l.packets[:0]
	for i, event := range l.events[:ready] {
		s := l.sockets.Get(watched(event))
		if s == nil {
			continue
		}
		s.mu.RLock()
		size, from, ok := engine.ReceiveFrom(s.fd, l.buffers[i][:])
		s.mu.RUnlock()
		switch {
		case !ok:
		case size > engine.MaxPayload:
			engine.Oversize.Inc()
		default:
			packets = append(packets, engine.Packet{Local: s.local, Remote: from, Data: l.buffers[i][:size]})
		}
	}
	return packets, ready == 0
}
