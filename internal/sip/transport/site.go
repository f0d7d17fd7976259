package transport

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/rawconn"
	"stayline/internal/cluster"
	"stayline/internal/sip"
	"stayline/internal/sip/connection"
	"stayline/internal/sip/recent"
	"stayline/internal/sip/tcprepair"
)

const (
	// socketBuffer holds a stampede of registrations while the reader catches up.
	socketBuffer   = 8 << 20
	listenRetry    = 100 * time.Millisecond
	warnAfterTries = 10
	heardLimit     = 1 << 17
)

// site is one held address: its UDP socket, its listeners and its connections.
type site struct {
	unbound sync.Map // The error of each sip.Transport whose listener is still being tried.
	// heirless says that nobody will adopt or reset its connections.
	heirless atomic.Bool
	// overhears says that its UDP socket lingers too.
	overhears atomic.Bool

	t        *Transport
	local    netip.AddrPort // For UDP and TCP.
	epoch    ident.Epoch
	planned  bool      // The last holder gave the address up while alive.
	returned bool      // As Config.Returned says.
	since    time.Time // On the cluster's clock.
	opened   time.Time
	ctx      context.Context
	cancel   context.CancelFunc
	udp      *udpSocket
	stamps   stamps // Only the inbox uses it.
	// lingering ends when the sockets of a closed site are needed no more, and gone is closed once its connections are.
	lingering context.Context
	depart    context.CancelFunc
	gone      chan struct{}
	backup    Backup // Nil if there is none.
	arrivals  *arrivals
	claims    claims
	// travelling ends when the network has followed the address here.
	travelling context.Context

	mu        sync.Mutex
	listeners []syscall.RawConn
	leaving   bool // It takes no new connection.
	streams   streams
	heard     *recent.Map[netip.AddrPort, time.Time] // The last datagram from each source.
}

// openSite goes on with the connections that have marks.
func openSite(t *Transport, address cluster.Address) (*site, error) {
	ip := address.IP
	s := &site{
		t: t, local: netip.AddrPortFrom(ip, t.cfg.SIP.Port), epoch: address.Epoch, planned: address.Planned, since: clock.Now(), opened: time.Now(),
		claims:  claims{asked: map[ident.CallID]span{}, mayOwe: map[*stream]struct{}{}},
		streams: streams{}, heard: recent.New[netip.AddrPort, time.Time](heardLimit),
	}
	s.returned = t.cfg.Returned != nil && t.cfg.Returned(address)
	var err error
	if s.udp, err = listenUDP(s.local, t.prepareUDP); err != nil {
		return nil, fmt.Errorf("SIP: %w", err)
	}
	s.stamps.ahead = wallAhead(time.Now(), clock.BootNow())
	s.ctx, s.cancel = context.WithCancel(t.ctx)
	s.lingering, s.depart = context.WithCancel(t.ctx)
	if err := t.inbox.add(s); err != nil {
		s.cancel()
		s.depart()
		t.inbox.drop(s)
		return nil, fmt.Errorf("SIP: %w", err)
	}
	if s.gone = make(chan struct{}); t.cfg.Backups != nil {
		s.backup = t.cfg.Backups(s.ctx, address)
	}
	inherits := s.backup != nil && address.Epoch > 1
	s.arrivals, s.travelling = newArrivals(s, inherits), s.awaitDrawn(inherits)
	if inherits {
		last, returns := t.closing.Load(ip)
		t.group.Go(func() {
			if returns {
				s.succeed(last.(*site))
			}
			s.arrivals.inherit()
		})
	}
	s.listen(sip.TCP, s.local)
	if t.tls.server != nil {
		s.listen(sip.TLS, netip.AddrPortFrom(ip, t.cfg.SIP.TLSPort))
		s.listen(sip.WSS, netip.AddrPortFrom(ip, t.cfg.SIP.WSSPort))
	}
	return s, nil
}

// control prepares a TCP socket before it is bound. Accepted connections inherit their listener's mark.
func (t *Transport) control(_, _ string, raw syscall.RawConn) error {
	return rawconn.Control(raw, func(fd int) error {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(retryEvery.Milliseconds())) // Since Linux 6.15.
		return t.prepare(fd)
	})
}

func (t *Transport) prepareUDP(fd int) error {
	// Without CAP_NET_ADMIN the kernel caps the size at its own limit.
	for _, option := range []int{unix.SO_RCVBUF, unix.SO_SNDBUF, unix.SO_RCVBUFFORCE, unix.SO_SNDBUFFORCE} {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, option, socketBuffer)
	}
	// A router before a tunnel may fragment a message. Its ICMP would cost one copy at best, and is often filtered.
	fragments := unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_DONT)
	return errors.Join(fragments, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1), t.prepare(fd))
}

func (t *Transport) prepare(fd int) error {
	rawconn.MarkSignalling(fd)
	return errors.Join(
		t.cfg.Gate.Mark(uintptr(fd)),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
		unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_FREEBIND, 1),
	)
}

func (t *Transport) dialer() net.Dialer {
	return net.Dialer{Control: t.control, KeepAliveConfig: tcpKeepAlive}
}

// close stops all sending at once. Thousands of connections take a while to close, so that goes on behind it.
func (s *site) close() {
	s.cancel()
	if !s.overhears.Load() {
		s.t.inbox.drop(s)
	}
	s.t.closing.Store(s.local.Addr(), s)
	s.t.group.Go(func() {
		s.mu.Lock()
		streams, left := s.streams.all(), s.leaving
		s.mu.Unlock()
		for _, c := range streams {
			if ask(c, (*connection.Machine).Phase) != connection.Left { // Its reset must leave while the address is still here.
				c.close()
			}
		}
		if left {
			clock.Pause(s.lingering, deafTime)
		}
		s.depart()
		s.t.inbox.drop(s)
		for _, c := range streams {
			c.close()
		}
		close(s.gone)
		s.t.closing.CompareAndDelete(s.local.Addr(), s)
	})
}

// succeed returns once the address's last site here has no sockets left, which would be in the way of an adoption.
func (s *site) succeed(last *site) {
	last.depart()
	finished(s.ctx, last.gone)
}

// stopAccepting returns the last connections that the site will have.
func (s *site) stopAccepting() []*stream {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leaving = true
	for _, listener := range s.listeners {
		_ = rawconn.Control(listener, tcprepair.Deafen)
	}
	return s.streams.all()
}

// open reports whether the site may send now.
func (s *site) open() bool { return s.ctx.Err() == nil && s.t.cfg.Gate.Open() }

// reaches reports whether the site may send, and the network has been told to bring it the answers.
func (s *site) reaches() bool { return s.open() && s.drawn() }

// stranded reports whether the site may send, but its address cannot be brought here.
func (s *site) stranded() bool {
	return s.open() && s.t.cfg.Unserved != nil && s.t.cfg.Unserved(s.local.Addr())
}

func (s *site) drawn() bool { return s.t.cfg.Drawn == nil || s.t.cfg.Drawn(s.local.Addr()) }

// listen binds at once if it can, and otherwise keeps trying: on loopback the last holder keeps its TCP port
// for a moment, or for as long as it is frozen.
func (s *site) listen(transport sip.Transport, local netip.AddrPort) {
	listener, err := s.bind(local)
	s.t.group.Go(func() {
		for try := 1; err != nil; try++ {
			if transport != sip.WSS { // Its port opens unasked, so another program that has it must not cost phones their server.
				s.unbound.Store(transport, err)
			}
			if try == warnAfterTries {
				s.t.cfg.Log.Warn("cannot listen for SIP connections yet; trying on", "address", local, "error", err)
			}
			if !clock.Pause(s.ctx, listenRetry) {
				return
			}
			listener, err = s.bind(local)
		}
		s.unbound.Delete(transport)
		s.t.group.Go(func() {
			<-s.lingering.Done()
			_ = listener.Close()
		})
		s.accept(listener, transport, local)
	})
}

// Deaf says why a held address takes no connections, or is nil.
func (t *Transport) Deaf(ip netip.Addr) (fault error) {
	if s := t.site(ip); s != nil {
		for _, err := range s.unbound.Range {
			fault = err.(error)
		}
	}
	return fault
}

func (s *site) bind(local netip.AddrPort) (*net.TCPListener, error) {
	config := net.ListenConfig{KeepAliveConfig: tcpKeepAlive, Control: func(network, address string, raw syscall.RawConn) error {
		if !s.arrivals.isSettled() { // It would reset the connections that have no socket yet.
			_ = rawconn.Control(raw, tcprepair.Deafen)
		}
		return s.t.control(network, address, raw)
	}}
	config.SetMultipathTCP(false) // An MPTCP socket does not show its sequence numbers.
	bound, err := config.Listen(s.ctx, "tcp", local.String())
	if err != nil {
		return nil, err
	}
	listener := bound.(*net.TCPListener)
	raw, _ := listener.SyscallConn() // Fails only for a nil listener.
	_ = raw.Control(func(fd uintptr) { hushListener(int(fd)) })
	s.mu.Lock()
	s.listeners = append(s.listeners, raw)
	s.mu.Unlock()
	s.startHearing()
	return listener, nil
}

// startHearing has the listeners take new connections and reset unknown ones, once no more will be adopted.
func (s *site) startHearing() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.leaving || !s.arrivals.isSettled() {
		return
	}
	for _, listener := range s.listeners {
		_ = rawconn.Control(listener, tcprepair.Hear)
	}
}

func (s *site) letReset() {
	if s.t.cfg.LetReset == nil || s.ctx.Err() != nil {
		return
	}
	if err := s.t.cfg.LetReset(s.local.Addr()); err != nil {
		s.t.cfg.Log.Warn("carriers must notice by themselves that their connections are gone", "address", s.local.Addr(), "error", err)
	}
}

func (s *site) accept(listener *net.TCPListener, transport sip.Transport, local netip.AddrPort) {
	for s.ctx.Err() == nil {
		conn, err := listener.AcceptTCP()
		if err != nil {
			clock.Pause(s.ctx, listenRetry) // Out of files, as a rule.
			continue
		}
		c := newStream(s, sip.Flow{Transport: transport, Local: local, Remote: conn.RemoteAddr().(*net.TCPAddr).AddrPort(), Connection: rand.Uint64() | 1})
		if added := s.add(c); c.attach(conn) && added && s.t.quota.admit(c) {
			s.t.admitConnection(c)
		} else {
			c.close()
		}
	}
}

// add puts a stream in the place of any other between its ports, and reports whether the site still takes any.
func (s *site) add(c *stream) bool {
	s.mu.Lock()
	replaced, packed := s.streams.put(c), s.leaving
	s.mu.Unlock()
	if replaced != nil {
		replaced.close()
	}
	return !packed
}

// stream returns nil if the flow has no connection.
func (s *site) stream(flow sip.Flow) *stream {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.streams.of(flow)
}

// streamFor returns the packet's connection, which may be one whose mark is still to come, or a new one if the
// packet says whom to dial. Else it returns nil.
func (s *site) streamFor(packet connection.Message) *stream {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.streams.carrying(packet)
	if c == nil && packet.Dial == "" && s.streams.named(packet.Flow, "") != nil {
		return nil
	}
	if c != nil || s.ctx.Err() != nil || s.leaving {
		return c
	}
	c = newStream(s, packet.Flow)
	c.name = nameFor(packet.Packet)
	switch {
	case s.arrivals.await(c, packet.Dial):
	case packet.Dial != "":
		s.dial(c, packet.Dial)
	default:
		return nil
	}
	s.streams.put(c)
	return c
}

func (s *site) dial(c *stream, name string) {
	c.dialled = true
	s.t.group.Go(func() { c.serveDialled(name) })
}

// connects reports whether any connection has the flow's ports.
func (s *site) connects(flow sip.Flow) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.streams[flow.Ports()] != nil
}

func (s *site) forget(c *stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.streams.remove(c)
}
