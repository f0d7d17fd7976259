package link

import (
	"cmp"
	"crypto/cipher"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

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
	transit *rate.Limiter

	mu      sync.Mutex
	origins map[ident.Incarnation]*origin // Only those that have proved themselves.
}

// Open binds the link's port, and ties its sockets to the lease with mark.
func Open(self Peer, lanes int, secret keys.Secret, mark func(fd uintptr) error) (*Link, error) {
	if !self.Port.Addr().Is4() {
		return nil, fmt.Errorf("audio link on %s: the endpoint must be an IPv4 address", self.Port)
	}
	l := &Link{self: self.Incarnation, secret: secret, cipher: cipherOf(secret, self.Incarnation), origins: map[ident.Incarnation]*origin{}}
	l.transit = rate.NewLimiter(transitRate, transitBurst)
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
		if err := cmp.Or(open(&l.in, self.Port, shared, engine.Coalesced, engine.Stamped), open(&l.out, netip.AddrPortFrom(self.Port.Addr(), 0), engine.Expedited, fragments)); err != nil {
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
