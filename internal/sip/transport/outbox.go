package transport

import (
	"context"
	"net/netip"
	"sync"

	"golang.org/x/sys/unix"

	"stayline/internal/base/queue"
	"stayline/internal/base/rawconn"
)

// maxOutgoing holds the re-INVITEs of a whole provider's calls. Past it, new datagrams are dropped.
const maxOutgoing = 1 << 16

// outbox sends datagrams in order, on a goroutine of its own. The kernel's work for each is done by the thread
// that sends it, and would otherwise take a fifth of the loop that runs all calls.
type outbox struct {
	waiting *queue.Queue[datagram]
	sending sync.Mutex // Held from taking a batch until it has left.
}

type datagram struct {
	from *site
	to   netip.AddrPort
	data []byte
}

func newOutbox() *outbox { return &outbox{waiting: queue.New[datagram]()} }

func (s *site) sendDatagram(to netip.AddrPort, data []byte) {
	switch {
	case !to.Addr().Is4():
		unsent.WithLabelValues("address").Inc()
	case !s.open():
		unsent.WithLabelValues("gate").Inc()
	case !s.t.outbox.waiting.Add(datagram{s, to, data}, maxOutgoing):
		unsent.WithLabelValues("socket").Inc()
	}
}

func (o *outbox) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-o.waiting.Ready():
			o.flush()
		}
	}
}

// flush returns when everything that was added before it has left or been dropped.
func (o *outbox) flush() {
	o.sending.Lock()
	defer o.sending.Unlock()
	for _, d := range o.waiting.Take(nil) {
		d.send()
	}
}

// send asks the gate again, since the lease may have ended while the datagram waited.
func (d datagram) send() {
	err := rawconn.Control(d.from.raw, func(fd int) error {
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
