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
	"stayline/internal/base/loop"
	"stayline/internal/base/queue"
	"stayline/internal/sip/recent"
)

// maxOutgoing holds the re-INVITEs of a whole provider's calls. Past it, new datagrams are dropped.
const maxOutgoing = 1 << 16

// maxSpare is the most datagrams for which room is kept between flushes.
const maxSpare = 1 << 10

// outbox sends datagrams in order, on a goroutine of its own. The kernel's work for each is done by the thread
// that sends it, and would otherwise take a fifth of the loop that runs all calls.
type outbox struct {
	waiting *queue.Queue[datagram]
	wake    func()

	sending sync.Mutex // Held from taking a batch until it has left.
	taken   []datagram
	batch   batch
	// whole says of each recent large message over IPv6 whether its last copy went unfragmented.
	whole *recent.Map[uint64, bool]
}

type datagram struct {
	from *site
	to   netip.AddrPort
	data []byte
}

func newOutbox(turns *loop.Turns) *outbox {
	o := &outbox{waiting: queue.New[datagram](), whole: recent.New[uint64, bool](maxOutgoing)}
	o.wake = turns.Output(o.waiting.Wake)
	return o
}

// sendDatagram drops the datagram if as many as room wait.
func (s *site) sendDatagram(to netip.AddrPort, data []byte, room int) {
	switch {
	case !to.IsValid() || !inet.SameFamily(to.Addr(), s.local.Addr()):
		unsent.WithLabelValues("address").Inc()
	case !s.open():
		unsent.WithLabelValues("gate").Inc()
	case !s.t.outbox.waiting.Put(datagram{s, to, data}, room):
		unsent.WithLabelValues("socket").Inc()
	default:
		s.t.outbox.wake()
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
	o.taken = o.waiting.Take(o.taken)
	for rest := o.taken; len(rest) > 0; {
		rest = rest[o.send(rest):]
	}
	if clear(o.taken); cap(o.taken) > maxSpare {
		o.taken = nil
	}
}

// send deals with the first datagrams, and returns how many. It asks the gate again, since the lease may have ended
// while they waited.
func (o *outbox) send(waiting []datagram) (done int) {
	first, count := waiting[0], 0
	for _, d := range waiting[:min(len(waiting), batchSize)] {
		if d.from != first.from || count > 0 && d.large() {
			break
		}
		o.batch.set(count, d.data, nil)
		o.batch.peers[count].set(d.to)
		count++
	}
	fragmented := first.large() && o.fragments(first)
	err := first.from.udp.use(func(fd int) (err error) {
		switch {
		case !first.from.open():
			done = count
			unsent.WithLabelValues("gate").Add(float64(count))
		case fragmented && first.sendFragments():
			done = 1
		default:
			done, err = o.batch.transfer(unix.SYS_SENDMMSG, fd, count)
		}
		return err
	})
	if err != nil { // An error is always the first one's.
		unsent.WithLabelValues("socket").Inc()
		return 1
	}
	return done
}

// large reports whether some path may need the datagram in fragments that only we can make.
func (d datagram) large() bool {
	const headers = 48
	return d.to.Addr().Is6() && len(d.data) > inet.LeastMTU-headers
}

// fragments reports whether a large datagram goes in pieces that fit every path. No router fragments IPv6, and some networks
// drop the ICMP that asks us to, while others drop fragments. So a large message's copies go both ways in turn.
func (o *outbox) fragments(d datagram) bool {
	key := maphash.Bytes(backlogSeed, d.data)
	wentWhole, _ := o.whole.Get(key)
	o.whole.Put(key, !wentWhole)
	return wentWhole
}

// sendFragments reports whether it could. No option makes the kernel fragment what fits the interface.
func (d datagram) sendFragments() bool {
	local := d.from.local
	udp, _ := binary.Append(nil, binary.BigEndian, [4]uint16{local.Port(), d.to.Port(), uint16(8 + len(d.data))})
	packet := inet.Header{From: local.Addr(), To: d.to.Addr(), Protocol: unix.IPPROTO_UDP, HopLimit: hopLimit}.Packet(append(udp, d.data...))
	return !slices.ContainsFunc(inet.Fragments(packet), func(fragment []byte) bool { return !d.from.t.resets.send(d.to.Addr(), fragment) })
}
