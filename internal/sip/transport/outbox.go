package transport

import (
	"context"
	"encoding/binary"
	"hash/maphash"
	"net/netip"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"stayline/internal/base/inet"
	"stayline/internal/base/queue"
	"stayline/internal/base/rawconn"
	"stayline/internal/sip/recent"
)

// maxOutgoing holds the re-INVITEs of a whole provider's calls. Past it, new datagrams are dropped.
const maxOutgoing = 1 << 16

// outbox sends datagrams in order, on a goroutine of its own. The kernel's work for each is done by the thread
// that sends it, and would otherwise take a fifth of the loop that runs all calls.
type outbox struct {
	waiting *queue.Queue[datagram]
	sending sync.Mutex // Held from taking a batch until it has left.
	// whole says of each recent large message over IPv6 whether its last copy went unfragmented. It is under sending.
	whole *recent.Map[uint64, bool]
}

type datagram struct {
	from *site
	to   netip.AddrPort
	data []byte
}

func newOutbox() *outbox {
	return &outbox{waiting: queue.New[datagram](), whole: recent.New[uint64, bool](maxOutgoing)}
}

// sendDatagram drops the datagram if as many as room wait.
func (s *site) sendDatagram(to netip.AddrPort, data []byte, room int) {
	switch {
	case !to.IsValid() || !inet.SameFamily(to.Addr(), s.local.Addr()):
		unsent.WithLabelValues("address").Inc()
	case !s.open():
		unsent.WithLabelValues("gate").Inc()
	case !s.t.outbox.waiting.Add(datagram{s, to, data}, room):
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
		d.send(o.fragments(d))
	}
}

// fragments reports whether a datagram goes in pieces that fit every path. No router fragments IPv6, and some networks
// drop the ICMP that asks us to, while others drop fragments. So a large message's copies go both ways in turn.
func (o *outbox) fragments(d datagram) bool {
	const headers = 48
	if !d.to.Addr().Is6() || len(d.data) <= inet.LeastMTU-headers {
		return false
	}
	key := maphash.Bytes(backlogSeed, d.data)
	wentWhole, _ := o.whole.Get(key)
	o.whole.Put(key, !wentWhole)
	return wentWhole
}

// send asks the gate again, since the lease may have ended while the datagram waited.
func (d datagram) send(fragmented bool) {
	err := rawconn.Control(d.from.raw, func(fd int) error {
		if !d.from.open() {
			unsent.WithLabelValues("gate").Inc()
			return nil
		}
		if fragmented && d.sendFragments() {
			return nil
		}
		return unix.Sendto(fd, d.data, unix.MSG_DONTWAIT, inet.Sockaddr(d.to))
	})
	if err != nil {
		unsent.WithLabelValues("socket").Inc()
	}
}

// sendFragments reports whether it could. No option makes the kernel fragment what fits the interface.
func (d datagram) sendFragments() bool {
	local := d.from.local
	udp, _ := binary.Append(nil, binary.BigEndian, [4]uint16{local.Port(), d.to.Port(), uint16(8 + len(d.data))})
	packet := inet.Header{From: local.Addr(), To: d.to.Addr(), Protocol: unix.IPPROTO_UDP, HopLimit: hopLimit}.Packet(append(udp, d.data...))
	return !slices.ContainsFunc(inet.Fragments(packet), func(fragment []byte) bool { return !d.from.t.resets.send(d.to.Addr(), fragment) })
}
