package transport

import (
	"container/list"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/sip"
	"stayline/internal/sip/connection"
	"stayline/internal/sip/tcprepair"
	"stayline/internal/sip/tlsrecord"
)

const dialTimeout = 4 * time.Second

// maxAsked is more requests than wait for their final responses on one connection.
const maxAsked = 256

// stream runs one connection.Machine on a socket. Its parts bring that the events, and do what it says.
type stream struct {
	site    *site
	flow    sip.Flow
	dialled bool
	name    string // For which its peer's certificate is checked; empty unless we dial it with TLS. It changes only under the site's lock.
	reader  reader

	// Under quota's lock:
	place               *list.Element // Nil unless it counts.
	rank                *list.List
	countedAt, calledAt time.Time

	// mu is taken after the site's and the quota's locks.
	mu     sync.Mutex
	state  connection.Machine
	wire   *wire           // Nil until there is a socket.
	secure *tlsrecord.Conn // Nil for plain TCP, and while it is Opening.
	writer writer
	marker marker
	watch  watch
	pulse  pulse
	// responsesAwaited says that reassure is due.
	responsesAwaited bool
	mayOwe           bool // It is among those of the site's claims.
	// asked has the last requests on a stream that has a name.
	asked []sip.Transaction
}

// ask is for one call of the machine that nothing need follow under the same lock.
func ask[T any](c *stream, question func(*connection.Machine) T) T {
	c.mu.Lock()
	defer c.mu.Unlock()
	return question(&c.state)
}

func newStream(s *site, flow sip.Flow) *stream {
	c := &stream{site: s, flow: flow}
	c.reader, c.writer, c.marker = reader{stream: c, done: make(chan struct{})}, writer{stream: c}, marker{stream: c}
	c.watch.stream = c
	return c
}

// attach gives the stream a new socket, and reports whether it is still wanted.
func (c *stream) attach(conn *net.TCPConn) bool {
	start, _ := tcprepair.Describe(conn) // Without CAP_NET_ADMIN it cannot move.
	return c.attachAt(conn, start)
}

func (c *stream) attachAt(conn *net.TCPConn, start tcprepair.State) bool {
	w := newWire(c, conn, start)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.state.Phase() == connection.Closed || c.site.ctx.Err() != nil {
		w.abort(false)
		return false
	}
	c.wire = w
	return true
}

func (c *stream) serveAccepted() {
	_ = c.wire.SetDeadline(time.Now().Add(messageTimeout))
	if !c.flow.Transport.Secure() {
		c.serve(nil)
	} else if conn, err := c.site.t.tls.accept(c.wire, c.site.t.quota.expects(c.flow.Remote.Addr())); err == nil && (c.flow.Transport != sip.WSS || c.upgrade(conn)) {
		c.serve(conn)
	} else {
		c.close()
	}
}

func (c *stream) serveDialled(name string) {
	conn, err := c.dial(name)
	if err == nil {
		c.serve(conn)
		return
	}
	if !errors.Is(err, net.ErrClosed) {
		c.site.t.cfg.Log.Warn("cannot connect", "host", name, "remote", c.flow.Remote, "transport", c.flow.Transport, "error", err)
	}
	c.close()
}

// dial connects from the flow's address but not its port, which the listener has. The connection
// goes by the flow that asked for it all the same, so that answers are seen to come back along that.
// It returns nil for plain TCP.
func (c *stream) dial(name string) (*tlsrecord.Conn, error) {
	t := c.site.t
	if c.raise(connection.Kept); !c.site.open() || !t.quota.admit(c) {
		return nil, net.ErrClosed
	}
	dialer := t.dialer()
	dialer.Deadline = time.Now().Add(dialTimeout)
	conn, err := dialer.DialTCP(c.site.ctx, "tcp", netip.AddrPortFrom(c.flow.Local.Addr(), 0), c.flow.Remote)
	if err != nil {
		return nil, err
	}
	if !c.attach(conn) {
		return nil, net.ErrClosed
	}
	if c.wire.hush.end(); !c.flow.Transport.Secure() {
		return nil, nil
	}
	_ = conn.SetDeadline(dialer.Deadline)
	defer func() { _ = conn.SetDeadline(time.Time{}) }()
	return tlsrecord.Client(c.wire, t.tls.client(name))
}

// serve reads until the connection ends or is frozen.
func (c *stream) serve(secure *tlsrecord.Conn) {
	var keys *tlsrecord.State
	if secure != nil {
		keys = new(secure.Input())
		keys.Out = secure.Output()
	}
	c.mu.Lock()
	if c.secure = secure; c.state.Open(clock.BootNow(), c.wire.endHandshake(), keys, c.dialled) {
		c.state.Read(c.reader.position())
		c.watch.timer = time.AfterFunc(connection.SilenceLimit, c.watch.check)
	}
	c.writer.start()
	c.mu.Unlock()
	// A carrier may send a call's next request on any connection that it has, and never sends it twice.
	if !c.dialled && c.isCarriers() {
		c.raise(connection.Kept)
		wait := ask(c, func(m *connection.Machine) func() bool { return c.marker.mark(m.Mark) })
		if wait() && ask(c, (*connection.Machine).Marked) {
			c.wire.hush.end()
		}
	}
	c.reader.run()
}

// isCarriers reports whether the peer is a carrier, whichever side opened the connection.
func (c *stream) isCarriers() bool {
	isCarrier := c.site.t.cfg.IsCarrier
	return c.dialled || isCarrier != nil && isCarrier(c.flow)
}

func (c *stream) raise(to connection.Standing) {
	c.mu.Lock()
	wasStranger := c.state.Standing() == connection.Stranger
	c.state.Raise(to)
	c.mu.Unlock()
	if wasStranger {
		c.site.t.quota.keep(c)
	}
}

func (c *stream) isOpen() bool { return ask(c, (*connection.Machine).Phase) == connection.Open }

func (c *stream) movable() bool { return c.site.backup != nil && ask(c, (*connection.Machine).Movable) }

// noteAcknowledged is called with the lock held.
func (c *stream) noteAcknowledged() {
	if c.state.Owed() {
		c.state.Acknowledged(c.wire.acknowledged())
	}
}

// brought reports whether a message responds to a recent request that came on the stream.
func (c *stream) brought(response sip.Label) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return response.Status != 0 && slices.Contains(c.asked, response.Transaction)
}

func (c *stream) close() { c.end(connection.Broken) }

// end may be called many times. Nothing that is still queued, here or in the kernel, is sent afterwards.
func (c *stream) end(cause connection.Cause) {
	t, released := c.site.t, c.site.ctx.Err() != nil
	if released && t.cfg.Floating && !c.site.heirless.Load() {
		cause = connection.Bequeathed
	}
	c.site.forget(c) // First, so that whoever is refused by it can dial anew.
	c.mu.Lock()
	c.noteAcknowledged()
	wire, phase, proven, ending := c.wire, c.state.Phase(), c.state.Proven(), c.state.Close(clock.BootNow(), cause)
	if c.setMayOwe(false); c.watch.timer != nil {
		c.watch.timer.Stop()
		c.watch.timer = nil
	}
	if ending.Forget {
		c.site.backup.Forget(c.marker.id)
	}
	c.mu.Unlock()
	if t.quota.release(c); wire != nil && phase != connection.Closed {
		wire.abort(ending.Silent)
	}
	if released || phase >= connection.Left {
		return
	}
	for _, packet := range ending.Redial {
		t.Send(packet)
	}
	for _, packet := range ending.Failed {
		t.failed(packet)
	}
	if t.cfg.OnDialledLost != nil && c.dialled && proven {
		t.cfg.OnDialledLost(c.flow)
	}
}

func (c *stream) sequence() sip.Sequence {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.wire == nil || !c.wire.start.Remote.IsValid() {
		return sip.Sequence{}
	}
	return c.wire.offsets()
}
