package transport

import (
	"context"
	"net/netip"
	"sync"

	"golang.org/x/sys/unix"

	"stayline/internal/sip/tcprepair"
)

// maxOutgoing holds the re-INVITEs of a whole provider's calls. Past it, new datagrams are dropped.
const maxOutgoing = 1 << 16

// outbox sends datagrams in order, on a goroutine of its own. The kernel's work for each is done by the thread
// that sends it, and would otherwise take a fifth of the loop that runs all calls.
type outbox struct {
	wake    chan struct{}
	sending sync.Mutex // Held from taking a batch until it has left.

	mu      sync.Mutex
	waiting []datagram
}

type datagram struct {
	from *site
	to   netip.AddrPort
	data []byte
}

func newOutbox() *outbox { return &outbox{wake: make(chan struct{}, 1)} }

func (s *site) sendDatagram(to netip.AddrPort, data []byte) {
	switch {
	case !to.Addr().Is4():
		unsent.WithLabelValues("address").Inc()
	case !s.open():
		unsent.WithLabelValues("gate").Inc()
	case !s.t.outbox.add(datagram{s, to, data}):
		unsent.WithLabelValues("socket").Inc()
	}
}

func (o *outbox) add(d datagram) bool {
	o.mu.Lock()
	accepted := len(o.waiting) < maxOutgoing
	if accepted {
		o.waiting = append(o.waiting, d)
	}
	o.mu.Unlock()
	select {
	case o.wake <- struct{}{}:
	default:
	}
	return accepted
}

func (o *outbox) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-o.wake:
			o.flush()
		}
	}
}

// flush returns when everything that was added before it has left or been dropped.
func (o *outbox) flush() {
	o.sending.Lock()
	defer o.sending.Unlock()
	o.mu.Lock()
	batch := o.waiting
	o.waiting = nil
	o.mu.Unlock()
	for _, d := range batch {
		d.send()
	}
}

// send asks the gate again, since the lease may have ended while the datagram waited.
func (d datagram) send() {
	err := tcprepair.Control(d.from.raw, func(fd int) error {
		if !d.from.open() {
			unsent.WithLabelValues("gate").Inc()
			return nil
		}
		return unix.Sendto(fd, d.data, unix.MSG_DONTWAIT, &unix.SockaddrInet4{Addr: d.to.Addr().As4(), Port: int(d.to.Port())})
	})
	if err != nil {
		unsent.WithLabelValues("socket").Inc()
	}
}
