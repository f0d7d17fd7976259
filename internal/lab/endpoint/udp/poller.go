package udp

import (
	"context"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Poller finds the sockets that have input.
type Poller struct {
	fd     int
	events []unix.EpollEvent
	ready  []int
}

// NewPoller watches the sockets.
func NewPoller(sockets []*Socket) (*Poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create an epoll instance: %w", err)
	}
	p := &Poller{fd: fd, events: make([]unix.EpollEvent, len(sockets))}
	for i, socket := range sockets {
		if err := unix.EpollCtl(fd, unix.EPOLL_CTL_ADD, socket.fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(i)}); err != nil {
			p.Close()
			return nil, fmt.Errorf("watch a socket: %w", err)
		}
	}
	return p, nil
}

// Ready returns the indexes of the sockets that have input. The result is valid until the next call.
func (p *Poller) Ready() []int {
	n, _ := unix.EpollWait(p.fd, p.events, 0) // Only a signal can interrupt it.
	p.ready = p.ready[:0]
	for _, event := range p.events[:max(n, 0)] {
		p.ready = append(p.ready, int(event.Fd))
	}
	return p.ready
}

// Serve calls read for each socket that has input until ctx ends, and then closes the poller. It waits in Go's own
// poller, since a thread that blocks in a system call keeps the runtime's monitor awake.
func (p *Poller) Serve(ctx context.Context, read func(index int)) {
	_ = unix.SetNonblock(p.fd, true) // Neither this nor SyscallConn fails for an open descriptor.
	file := os.NewFile(uintptr(p.fd), "epoll")
	conn, _ := file.SyscallConn()
	defer file.Close()
	defer context.AfterFunc(ctx, func() { _ = file.SetReadDeadline(time.Now()) })()
	for ctx.Err() == nil {
		_ = conn.Read(func(uintptr) bool { return len(p.Ready()) > 0 }) // It fails at the deadline.
		for _, i := range p.ready {
			read(i)
		}
	}
}

// Close leaves the sockets open.
func (p *Poller) Close() { _ = unix.Close(p.fd) }
