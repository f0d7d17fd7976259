// Package sockets is the engine that needs no privilege: a UDP socket for each port, read through epoll.
package sockets

import (
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/inet"
	"stayline/internal/media"
	"stayline/internal/media/engine"
)

// Engine implements engine.Engine.
type Engine struct {
	mark     func(fd uintptr) error
	lanes    []*lane
	budget   int                 // The most sockets; the rest of the process needs descriptors too.
	pending  chan netip.AddrPort // Anchors that wait for an RTCP socket. When it is full, one goes without.
	opener   sync.WaitGroup
	lastOpen atomic.Pointer[time.Time]

	mu      sync.Mutex
	sockets engine.Table[socket]
	count   int
	control map[*socket]struct{} // The RTCP sockets, which give way when RTP needs their descriptors.
}

// socket is locked around each system call, so that no call uses a descriptor that was closed and reused.
type socket struct {
	local       netip.AddrPort
	overhearing *overhearing // Nil for that of a port.

	mu sync.RWMutex
	fd int // -1 once closed.
}

const (
	// maxDescriptors bounds the growth of the descriptor table where the limit is in the millions.
	maxDescriptors = 1 << 16
	// lull is the time without an Open after which RTCP ports are opened.
	lull = 2 * time.Millisecond
)

// New returns an engine with that many lanes. Every socket is passed to mark before its first use.
func New(lanes int, mark func(fd uintptr) error) (*Engine, error) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return nil, err
	}
	descriptors := int(min(limit.Cur, 1<<30))
	e := &Engine{
		mark:    mark,
		budget:  descriptors - descriptors/8,
		pending: make(chan netip.AddrPort, 1<<15),
		control: map[*socket]struct{}{},
	}
	for range lanes {
		l, err := newLane(&e.sockets)
		if err != nil {
			e.Close()
			return nil, err
		}
		e.lanes = append(e.lanes, l)
	}
	// Each doubling of the descriptor table waits for an RCU grace period, which a takeover cannot afford.
	if high, err := unix.FcntlInt(uintptr(e.lanes[0].epoll), unix.F_DUPFD_CLOEXEC, min(descriptors, maxDescriptors)-1); err == nil {
		unix.Close(high)
	}
	e.opener.Go(e.openControlPorts)
	return e, nil
}

// Hold implements engine.Engine. There is nothing to prepare, since sockets bind freely.
func (e *Engine) Hold(ip netip.Addr) error {
	e.stopOverhearing(ip)
	return nil
}

// Forget implements engine.Engine.
func (e *Engine) Forget(ip netip.Addr) { e.stopOverhearing(ip) }

// Open implements engine.Engine. The RTCP port follows in the background, which halves the wait for audio.
func (e *Engine) Open(anchor netip.AddrPort) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.sockets.Get(anchor) != nil {
		return nil
	}
	err := e.open(anchor)
	if errors.Is(err, media.ErrFull) {
		for victim := range e.control {
			e.shut(victim)
			err = e.open(anchor)
			break
		}
	}
	if err != nil {
		return fmt.Errorf("open %s: %w", anchor, err)
	}
	e.lastOpen.Store(new(time.Now()))
	select {
	case e.pending <- anchor:
	default:
	}
	return nil
}

// FreePercent returns how much of the limit on open files is left for anchors.
func (e *Engine) FreePercent() int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return 100 * (e.budget - e.count + len(e.control)) / e.budget
}

func (e *Engine) openControlPorts() {
	for anchor := range e.pending {
		e.awaitLull()
		e.mu.Lock()
		// The last quarter of the budget is left to RTP, so that Open seldom has to make room.
		if port := controlPort(anchor); e.count < e.budget*3/4 && e.sockets.Get(anchor) != nil && e.sockets.Get(port) == nil {
			if e.open(port) == nil {
				e.control[e.sockets.Get(port)] = struct{}{}
			}
		}
		e.mu.Unlock()
	}
}

// awaitLull lets a takeover's burst of RTP ports go first.
func (e *Engine) awaitLull() {
	for len(e.pending) < cap(e.pending)/2 && time.Since(*e.lastOpen.Load()) < lull {
		time.Sleep(lull)
	}
}

func controlPort(anchor netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(anchor.Addr(), anchor.Port()+1)
}

func (e *Engine) open(local netip.AddrPort) error {
	if e.count >= e.budget {
		return fmt.Errorf("%w: the limit on open files allows %d audio sockets", media.ErrFull, e.budget)
	}
	expedited := engine.Expedited
	if local.Addr().Is6() {
		expedited.Level, expedited.Name = unix.IPPROTO_IPV6, unix.IPV6_TCLASS
	}
	fd, err := engine.Socket(inet.Family(local.Addr()), unix.SOCK_DGRAM, 0, e.mark, expedited,
		// Unfragmented packets need no id, which is costly to choose, and ICMP then cannot shrink the path.
		engine.Option{Level: unix.IPPROTO_IP, Name: unix.IP_MTU_DISCOVER, Value: unix.IP_PMTUDISC_PROBE},
		// The address may reach the interface later.
		engine.Option{Level: unix.IPPROTO_IP, Name: unix.IP_FREEBIND, Value: 1},
		// On loopback a frozen predecessor still has the port. The newest socket gets the packets.
		engine.Option{Level: unix.SOL_SOCKET, Name: unix.SO_REUSEADDR, Value: 1})
	if errors.Is(err, unix.EMFILE) {
		return fmt.Errorf("%w: %w", media.ErrFull, err)
	}
	if err != nil {
		return err
	}
	s := &socket{local: local, fd: fd}
	e.sockets.Set(local, s) // Before its first event, which comes only once.
	e.count++
	if err = engine.Bind(fd, local); err == nil {
		err = e.lanes[int(local.Port()/2)%len(e.lanes)].watch(fd, local, unix.EPOLLIN|unix.EPOLLET)
	}
	if err != nil {
		e.shut(s)
	}
	return err
}

// Shut implements engine.Engine.
func (e *Engine) Shut(anchor netip.AddrPort) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, port := range [...]netip.AddrPort{anchor, controlPort(anchor)} {
		if s := e.sockets.Get(port); s != nil {
			e.shut(s)
		}
	}
}

func (e *Engine) shut(s *socket) {
	e.sockets.Set(s.local, nil)
	delete(e.control, s)
	e.count--
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.overhearing != nil {
		go unix.Close(s.fd) // That of a packet socket waits for an RCU grace period.
	} else {
		unix.Close(s.fd)
	}
	s.fd = -1
}

// Lanes implements engine.Engine.
func (e *Engine) Lanes() []engine.Lane { return engine.AsLanes(e.lanes) }

// NewSender implements engine.Engine.
func (e *Engine) NewSender(allowed func() bool) engine.Sender { return sender{&e.sockets, allowed} }

// Close implements engine.Engine.
func (e *Engine) Close() {
	close(e.pending)
	e.opener.Wait()
	for s := range e.sockets.All() {
		e.shut(s)
	}
	for _, l := range e.lanes {
		unix.Close(l.epoll)
	}
}

type sender struct {
	sockets *engine.Table[socket]
	allowed func() bool
}

func (s sender) Send(p engine.Packet) {
	from := s.sockets.Get(p.Local)
	if from == nil {
		engine.Unsent.Inc()
		return
	}
	from.mu.RLock()
	defer from.mu.RUnlock()
	if !s.allowed() {
		engine.Withheld.Inc()
		return
	}
	engine.SendTo(from.fd, p.Data, p.Remote)
}

func (sender) Flush() {}
