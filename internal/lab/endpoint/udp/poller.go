package udp

import (
	"fmt"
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

// Ready returns the indexes of the sockets that have input, after waiting for one for at most timeout.
// The result is valid until the next call.
func (p *Poller) Ready(timeout time.Duration) []int {
	n, _ := unix.EpollWait(p.fd, p.events, int(timeout.Milliseconds())) // Only a signal can interrupt it.
	p.ready = p.ready[:0]
	for _, event := range p.events[:max(n, 0)] {
		p.ready = append(p.ready, int(event.Fd))
	}
	return p.ready
}

// Close leaves the sockets open.
func (p *Poller) Close() { _ = unix.Close(p.fd) }
