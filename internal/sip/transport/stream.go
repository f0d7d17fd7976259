package transport

import (
	"bytes"
	"container/list"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/sip"
	"stayline/internal/sip/tcprepair"
	"stayline/internal/sip/tlsrecord"
)

const dialTimeout = 4 * time.Second

// stream is the life of one TCP or TLS connection: it gets a socket, is served, and closes. Its parts do the rest.
type stream struct {
	site    *site
	flow    sip.Flow
	dialled bool
	name    string      // For which its peer's certificate is checked; empty unless we dial it with TLS. It changes only under the site's lock.
	stored  atomic.Bool // Its sequence numbers are in a binding, so an heir can reset it.
	kept    atomic.Bool // It belongs to a phone or a carrier.
	hasLeft atomic.Bool // It goes on at the next holder.
	proven  atomic.Bool // A message has come on it, or it came from another holder.
	flooded atomic.Bool // Its queue has overflowed.
	unheard atomic.Bool // Its peer had sent bytes that did not come when they were asked for.
	// inherited says that it was the last holder's, whether or not it can go on here.
	inherited atomic.Bool

	reader reader
	writer writer
	marker marker
	watch  watch

	// Under quota's lock:
	place    *list.Element // Nil unless it counts.
	rank     *list.List
	calledAt time.Time

	mu     sync.Mutex
	wire   *wire    // Nil until there is a socket.
	conn   net.Conn // The wire, or TLS over it. Nil until that is ready.
	closed bool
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
	if c.closed || c.site.ctx.Err() != nil {
		w.abort(false)
		return false
	}
	c.wire = w
	return true
}

func (c *stream) serveAccepted() {
	_ = c.wire.SetDeadline(time.Now().Add(messageTimeout))
	if c.flow.Transport != sip.TLS {
		c.serve(c.wire)
	} else if conn, err := c.site.t.tls.accept(c.wire, c.site.t.quota.expects(c.flow.Remote.Addr())); err == nil {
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
func (c *stream) dial(name string) (net.Conn, error) {
	t := c.site.t
	if c.kept.Store(true); !c.site.open() || !t.quota.admit(c) {
		return nil, net.ErrClosed
	}
	dialer := t.dialer()
	dialer.Deadline = time.Now().Add(dialTimeout)
	conn, err := dialer.DialTCP(c.site.ctx, "tcp4", netip.AddrPortFrom(c.flow.Local.Addr(), 0), c.flow.Remote)
	if err != nil {
		return nil, err
	}
	if !c.attach(conn) {
		return nil, net.ErrClosed
	}
	if c.wire.hush.end(); c.flow.Transport != sip.TLS {
		return c.wire, nil
	}
	_ = conn.SetDeadline(dialer.Deadline)
	defer func() { _ = conn.SetDeadline(time.Time{}) }()
	return tlsrecord.Client(c.wire, t.tls.client(name))
}

// serve reads until the connection ends or is frozen.
func (c *stream) serve(conn net.Conn) {
	c.begin(conn)
	// A carrier may send a call's next request on any connection that it has, and never sends it twice.
	if !c.dialled && c.isCarriers() {
		if c.site.t.quota.keep(c); c.marker.sending(nil, nil) == nil && c.marker.marked() {
			c.wire.hush.end()
		}
	}
	c.run()
}

// isCarriers reports whether the peer is a carrier, whichever side opened the connection.
func (c *stream) isCarriers() bool {
	isCarrier := c.site.t.cfg.IsCarrier
	return c.dialled || isCarrier != nil && isCarrier(c.flow)
}

// begin makes the stream ready to be read, written and moved.
func (c *stream) begin(conn net.Conn) {
	c.mu.Lock()
	if c.conn = conn; !c.closed {
		c.watch.begin(c.wire)
	}
	c.mu.Unlock()
	c.marker.begin()
}

func (c *stream) run() {
	defer close(c.reader.done)
	c.writer.begin()
	if err := c.reader.run(); !errors.Is(err, errFrozen) {
		c.close()
	}
}

// secure returns nil for plain TCP.
func (c *stream) secure() *tlsrecord.Conn {
	secure, _ := c.conn.(*tlsrecord.Conn)
	return secure
}

func (c *stream) movable() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.conn != nil && c.wire.repairable()
}

// close may be called many times. Nothing that is still queued, here or in the kernel, is sent afterwards.
func (c *stream) close() {
	c.site.forget(c) // First, so that whoever is refused by it can dial anew.
	c.mu.Lock()
	wire, again := c.wire, c.closed
	c.closed = true
	c.mu.Unlock()
	c.site.t.quota.release(c)
	if again {
		return
	}
	lost, unsent := c.watch.end(), c.writer.close()
	// At the end of a floating address's tenure, its heir adopts the connection or resets it at its own pace.
	inherited := c.site.ctx.Err() != nil && c.site.t.cfg.Floating
	marked := c.marker.close(inherited)
	if wire != nil {
		wire.abort(inherited && (marked || c.stored.Load() && !c.writer.registering.Load() && len(unsent) == 0))
	}
	c.fail(lost, true)
	c.fail(unsent, false)
	if tell := c.site.t.cfg.OnDialledLost; tell != nil && c.dialled && c.proven.Load() && c.site.ctx.Err() == nil && !c.hasLeft.Load() {
		tell(c.flow)
	}
}

// fail disposes of packets that the peer of a closed stream may lack. If the connection had worked, the fault is
// likely its own and not the host's, so those that say whom to dial go by a new one. An INFO that was written does not,
// since the peer may have played its digit and forgotten the transaction (RFC 3261 §17.2.2).
func (c *stream) fail(packets []sip.Packet, written bool) {
	for _, packet := range packets {
		switch {
		case c.site.ctx.Err() != nil || isPong(packet.Data):
		case packet.Dial != "" && c.hadWorked():
			if !written || !bytes.HasPrefix(packet.Data, []byte("INFO ")) {
				c.site.t.Send(packet)
			}
		default:
			c.site.t.failed(packet)
		}
	}
}

// hadWorked is false for a connection that ended at once, so that a packet which ends each one is not sent for ever.
// An inherited one may have ended while its address had no holder.
func (c *stream) hadWorked() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.flooded.Load() && (c.inherited.Load() || c.proven.Load() && time.Since(c.wire.since) > watchEvery)
}

func (c *stream) sequence() sip.Sequence {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.wire == nil {
		return sip.Sequence{}
	}
	return c.wire.sequence()
}
