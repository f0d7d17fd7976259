package sockets

import (
	"cmp"
	"net/netip"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"stayline/internal/media/engine"
)

// perSocket is the most that one port may have waiting: a third of a second of audio. More is a flood.
const perSocket = 16

var flooded = engine.Dropped.WithLabelValues("flood")

// lane is one edge-triggered epoll set.
type lane struct {
	epoll   int
	sockets *engine.Table[socket]
	// addresses has each that a socket has had. It only grows.
	addresses atomic.Pointer[[]netip.Addr]
	events    [engine.BatchSize]unix.EpollEvent
	ready     []*socket // Those of the last events that are still to be read.
	surpluses int       // How often in a row the first of them has had a surplus.
	found     [engine.BatchSize]*socket
	inbox     engine.Inbox
	packets   [engine.BatchSize]engine.Packet
}

func newLane(sockets *engine.Table[socket]) (*lane, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return &lane{epoll: epoll, sockets: sockets}, nil
}

// watch keeps the number of the socket's address, and its port, in the event's 64 bits of user data. It needs the engine's lock.
func (l *lane) watch(fd int, local netip.AddrPort, events uint32) error {
	known := *cmp.Or(l.addresses.Load(), new([]netip.Addr))
	number := slices.Index(known, local.Addr())
	if number < 0 {
		number = len(known)
		l.addresses.Store(new(append(known, local.Addr())))
	}
	event := unix.EpollEvent{Events: events, Fd: int32(number), Pad: int32(local.Port())}
	return unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, fd, &event)
}

func (l *lane) watched(event unix.EpollEvent) netip.AddrPort {
	return netip.AddrPortFrom((*l.addresses.Load())[event.Fd], uint16(event.Pad))
}

func (l *lane) FD() int { return l.epoll }

func (l *lane) Receive() (packets []engine.Packet, drained bool) {
	if len(l.ready) == 0 {
		drained = l.poll()
	}
	packets = l.packets[:0]
	used := 0
	for len(l.ready) > 0 && used+perSocket <= engine.BatchSize {
		s := l.ready[0]
		count, surplus := l.read(s, used)
		if surplus {
			l.surpluses++
			flooded.Add(perSocket)
		} else {
			l.ready, l.surpluses = l.ready[1:], 0
		}
		drained = drained && (s.overhearing == nil || count < perSocket)
		for ; count > 0; count, used = count-1, used+1 {
			if p, ok := s.packet(l.inbox.Datagram(used)); ok {
				p.Surplus = surplus
				packets = append(packets, p)
			}
		}
	}
	return packets, drained && len(l.ready) == 0
}

func (s *socket) packet(data []byte, from netip.AddrPort) (engine.Packet, bool) {
	if s.overhearing != nil {
		return s.overhearing.unwrap(data)
	}
	return engine.Packet{Local: s.local, Remote: from, Data: data}, data != nil
}

// poll finds sockets to read, and reports whether those are all.
func (l *lane) poll() bool {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.epoll), uintptr(unsafe.Pointer(&l.events)), engine.BatchSize, 0, 0, 0)
	if errno != 0 {
		return false
	}
	l.ready = l.found[:0]
	for _, event := range l.events[:count] {
		if s := l.sockets.Get(l.watched(event)); s != nil {
			l.ready = append(l.ready, s)
		}
	}
	return count < engine.BatchSize
}

// read puts a socket's next datagrams in the inbox from a slot on. They are a surplus if newer ones still wait.
// A flood costs its own port's audio, and a bounded share of the lane's time.
func (l *lane) read(s *socket, slot int) (count int, surplus bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if count = l.inbox.Read(s.fd, slot, perSocket); count < perSocket || s.overhearing != nil || l.surpluses == perSocket {
		return count, false
	}
	_, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(s.fd), 0, 0, unix.MSG_PEEK|unix.MSG_DONTWAIT, 0, 0)
	return count, errno == 0
}
