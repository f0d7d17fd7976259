package link

import (
	"cmp"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/media/engine"
)

// Peer is a server as the link addresses it.
type Peer struct {
	Incarnation ident.Incarnation
	Port        netip.AddrPort
}

// Link is one incarnation's sockets to the other servers. It has several each way, so that two busy servers
// are not held to one thread: the kernel shares arrivals among the lanes by their source port.
type Link struct {
	self    ident.Incarnation
	secret  keys.Secret
	cipher  cipher.AEAD
	in, out []int
	senders atomic.Uint32

	mu      sync.Mutex
	origins map[ident.Incarnation]*origin // Only those that have proved themselves.
}

// Open binds the link's port, and ties its sockets to the lease with mark.
func Open(self Peer, lanes int, secret keys.Secret, mark func(fd uintptr) error) (*Link, error) {
	if !self.Port.Addr().Is4() {
		return nil, fmt.Errorf("audio link on %s: the endpoint must be an IPv4 address", self.Port)
	}
	l := &Link{self: self.Incarnation, secret: secret, cipher: cipherOf(secret, self.Incarnation), origins: map[ident.Incarnation]*origin{}}
	open := func(sockets *[]int, at netip.AddrPort, options ...engine.Option) error {
		fd, err := engine.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0, mark, options...)
		if err != nil {
			return err
		}
		*sockets = append(*sockets, fd)
		engine.Enlarge(fd)
		return engine.Bind(fd, at)
	}
	shared := engine.Option{Level: unix.SOL_SOCKET, Name: unix.SO_REUSEPORT, Value: 1}
	// Where the path's MTU is smaller, as in a tunnel, fragments are better than silence.
	fragments := engine.Option{Level: unix.IPPROTO_IP, Name: unix.IP_MTU_DISCOVER, Value: unix.IP_PMTUDISC_DONT}
	for range lanes {
		if err := cmp.Or(open(&l.in, self.Port, shared), open(&l.out, netip.AddrPortFrom(self.Port.Addr(), 0), engine.Expedited, fragments)); err != nil {
			l.Close()
			return nil, fmt.Errorf("audio link on %s: %w", self.Port, err)
		}
	}
	return l, nil
}

// Close must follow the last use of every Sender and Receiver.
func (l *Link) Close() {
	for _, fd := range slices.Concat(l.in, l.out) {
		unix.Close(fd)
	}
}

// Sender bundles entries for one goroutine.
type Sender struct {
	link    *Link
	fd      int
	allowed func() bool
	// The nonce. It starts at random, because a cluster restored from a backup may repeat an incarnation's number.
	stream  uint32
	counter uint64
	open    map[ident.Incarnation]*bundle
	spare   []*bundle
}

type bundle struct {
	to     Peer
	size   int
	buffer [engine.MaxPayload]byte
}

// NewSender returns a sender that asks allowed just before each send, and drops what it may not send.
func (l *Link) NewSender(allowed func() bool) *Sender {
	number := l.senders.Add(1)
	return &Sender{
		link: l, fd: l.out[int(number)%len(l.out)], allowed: allowed,
		stream: rand.Uint32()<<8 | number, counter: rand.Uint64() >> 1, open: map[ident.Incarnation]*bundle{},
	}
}

// Send copies the entry into the peer's bundle, which leaves when it is full or at Flush.
func (s *Sender) Send(to Peer, e *Entry) {
	if len(e.Data) > MaxPacket {
		engine.Oversize.Inc()
		return
	}
	b := s.open[to.Incarnation]
	if b == nil {
		if last := len(s.spare) - 1; last >= 0 {
			b, s.spare = s.spare[last], s.spare[:last]
		} else {
			b = &bundle{size: headerSize}
		}
		b.to, s.open[to.Incarnation] = to, b
	}
	if b.size+entryHeaderSize+len(e.Data)+tagSize > len(b.buffer) {
		s.send(b)
	}
	b.size = len(e.appendTo(b.buffer[:b.size]))
}

// Flush sends every bundle.
func (s *Sender) Flush() {
	for _, b := range s.open {
		s.send(b)
		s.spare = append(s.spare, b)
	}
	clear(s.open)
}

func (s *Sender) send(b *bundle) {
	header := append(b.buffer[:0], version)
	header = binary.BigEndian.AppendUint64(header, uint64(s.link.self))
	header = binary.BigEndian.AppendUint64(header, uint64(b.to.Incarnation))
	header = binary.BigEndian.AppendUint32(header, s.stream)
	s.counter++
	header = binary.BigEndian.AppendUint64(header, s.counter)
	entries := b.buffer[headerSize:b.size]
	sealed := s.link.cipher.Seal(entries[:0], header[nonceAt:], entries, header[:nonceAt])
	b.size = headerSize
	if !s.allowed() {
		engine.Withheld.Inc()
		return
	}
	engine.SendTo(s.fd, b.buffer[:headerSize+len(sealed)], b.to.Port)
}
