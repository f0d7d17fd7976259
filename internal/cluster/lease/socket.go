package lease

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"hash"
	"math/rand/v2"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"stayline/internal/base/codec"
	"stayline/internal/base/keys"
)

const (
	macSize = 16
	// readBurst bounds the packets read between two looks at the timers, so that a flood cannot stop renewals.
	readBurst = 256
	// NetworkControl is DSCP CS6 (RFC 4594 §3.2), which queues put ahead of audio.
	NetworkControl = 48 << 2
	// Packets for a machine that answers no ARP wait in the kernel, up to 208 KB for each, and count against the socket.
	// With sendBuffer, those for 300 dead machines still leave room for the living.
	sendBuffer = 64 << 20
)

// Dropped counts packets.
type Dropped struct{ Forged, Malformed, Unsent int }

// socket carries messages as CBOR followed by a truncated HMAC, with a key for each direction.
// It is for one goroutine.
type socket[In, Out Renewal | Status] struct {
	fd      int
	dropped *Dropped
	in      []hash.Hash // One for each accepted secret.
	out     hash.Hash
	buffer  []byte
}

func listen[In, Out Renewal | Status](local netip.AddrPort, secret keys.Secret, dropped *Dropped) (*socket[In, Out], error) {
	if !local.Addr().Is4() {
		return nil, fmt.Errorf("lease socket: %s is not an IPv4 address", local.Addr())
	}
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("lease socket: %w", err)
	}
	// These only help under load or faults, and the socket works without them.
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TOS, NetworkControl)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PRIORITY, 6)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 1<<20)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, sendBuffer)      // Up to net.core.wmem_max.
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, sendBuffer) // With CAP_NET_ADMIN.
	if err := unix.Bind(fd, sockaddr(local)); err != nil {
		_ = unix.Close(fd)
		return nil, fmt.Errorf("lease socket on %s: %w", local, err)
	}
	s := &socket[In, Out]{fd: fd, dropped: dropped, out: macFor[Out](secret), buffer: make([]byte, 1<<16)}
	for _, accepted := range secret.Accepted() {
		s.in = append(s.in, macFor[In](accepted))
	}
	return s, nil
}

func macFor[M Renewal | Status](secret keys.Secret) hash.Hash {
	purpose := "lease status"
	if _, renewal := any(*new(M)).(Renewal); renewal {
		purpose = "lease renewal"
	}
	return hmac.New(sha256.New, secret.Derive(purpose))
}

func sum(mac hash.Hash, body []byte) []byte {
	mac.Reset()
	mac.Write(body)
	return mac.Sum(nil)[:macSize]
}

func sockaddr(a netip.AddrPort) *unix.SockaddrInet4 {
	return &unix.SockaddrInet4{Addr: a.Addr().As4(), Port: int(a.Port())}
}

func newRun() Run { return Run(rand.Uint64() | 1) }

func (s *socket[In, Out]) seal(message Out) []byte {
	body := codec.Encode(message)
	return append(body, sum(s.out, body)...)
}

// send treats a failure as a lost packet.
func (s *socket[In, Out]) send(messages []Addressed[Out]) {
	for _, m := range messages {
		if !m.To.Addr().Is4() || unix.Sendto(s.fd, s.seal(m.Message), 0, sockaddr(m.To)) != nil {
			s.dropped.Unsent++
		}
	}
}

// receive passes on the authentic messages that wait.
func (s *socket[In, Out]) receive(handle func(from netip.AddrPort, message In)) {
	for range readBurst {
		n, source, err := unix.Recvfrom(s.fd, s.buffer, 0)
		from, ok := source.(*unix.SockaddrInet4)
		if err != nil || !ok {
			return
		}
		if n < macSize || !slices.ContainsFunc(s.in, func(mac hash.Hash) bool { return hmac.Equal(s.buffer[n-macSize:n], sum(mac, s.buffer[:n-macSize])) }) {
			s.dropped.Forged++
			continue
		}
		message, err := codec.Decode[In](s.buffer[:n-macSize])
		if err != nil {
			s.dropped.Malformed++
			continue
		}
		handle(netip.AddrPortFrom(netip.AddrFrom4(from.Addr), uint16(from.Port)), message)
	}
}

func (s *socket[In, Out]) close() { _ = unix.Close(s.fd) }
