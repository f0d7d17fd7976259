package link

import (
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"stayline/internal/ident"
	"stayline/internal/keys"
	"stayline/internal/media/engine"
)

// Peer is a server as the link addresses it.
type Peer struct {
	Incarnation ident.Incarnation
	Port        netip.AddrPort
}

// Link is one incarnation's socket to the other servers.
type Link struct {
	fd     int
	self   ident.Incarnation
	secret keys.Secret
	cipher cipher.AEAD
	// The nonces start at random, because a cluster restored from a backup may repeat an incarnation's number.
	random  uint32
	counter atomic.Uint64
}

// Open binds the link's port, and ties its socket to the lease with mark.
func Open(self Peer, secret keys.Secret, mark func(fd uintptr) error) (*Link, error) {
	if !self.Port.Addr().Is4() {
		return nil, fmt.Errorf("audio link on %s: the endpoint must be an IPv4 address", self.Port)
	}
	aead, err := cipherOf(secret, self.Incarnation)
	if err != nil {
		return nil, err
	}
	fd, err := engine.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0, mark, engine.Expedited,
		// Where the path's MTU is smaller, as in a tunnel, fragments are better than silence.
		engine.Option{Level: unix.IPPROTO_IP, Name: unix.IP_MTU_DISCOVER, Value: unix.IP_PMTUDISC_DONT})
	if err != nil {
		return nil, fmt.Errorf("audio link: %w", err)
	}
	engine.Enlarge(fd)
	if err := engine.Bind(fd, self.Port); err != nil {
		unix.Close(fd)
		return nil, fmt.Errorf("audio link on %s: %w", self.Port, err)
	}
	l := &Link{fd: fd, self: self.Incarnation, secret: secret, cipher: aead, random: rand.Uint32()}
	l.counter.Store(rand.Uint64() >> 1)
	return l, nil
}

// Close must follow the last use of every Sender and Receiver.
func (l *Link) Close() { unix.Close(l.fd) }

// Sender bundles entries for one goroutine.
type Sender struct {
	link    *Link
	allowed func() bool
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
	return &Sender{link: l, allowed: allowed, open: map[ident.Incarnation]*bundle{}}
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
	header = binary.BigEndian.AppendUint32(header, s.link.random)
	header = binary.BigEndian.AppendUint64(header, s.link.counter.Add(1))
	entries := b.buffer[headerSize:b.size]
	sealed := s.link.cipher.Seal(entries[:0], header[nonceAt:], entries, header[:nonceAt])
	b.size = headerSize
	if !s.allowed() {
		engine.Withheld.Inc()
		return
	}
	engine.SendTo(s.link.fd, b.buffer[:headerSize+len(sealed)], b.to.Port)
}
