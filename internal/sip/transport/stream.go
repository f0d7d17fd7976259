package transport

import (
	"bufio"
	"bytes"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/sip"
)

const (
	dialTimeout = 4 * time.Second
	// messageTimeout bounds the wait for a new connection's first byte, and for the rest of any message.
	messageTimeout = 10 * time.Second
	// writeTimeout and maxQueued are how far a peer may fall behind before its connection is closed.
	writeTimeout = 10 * time.Second
	maxQueued    = 4 << 20
	// maxQueuedStranger is for a connection that has neither registered nor made a call.
	maxQueuedStranger = 64 << 10
)

var statusLine = []byte("SIP/2.0 ")

// stream is one TCP or TLS connection. It has a goroutine that reads, and one that writes while there is a queue.
type stream struct {
	site   *site
	flow   sip.Flow
	stored atomic.Bool // Its sequence numbers are in a binding, so an heir can reset it.
	// registering says that a REGISTER is unanswered. The phone will not repeat it unless it is reset.
	registering atomic.Bool
	kept        atomic.Bool // It belongs to a phone or a carrier, and is not shed.

	// Under quota's lock:
	counted  bool
	stranger *list.Element

	mu      sync.Mutex
	wire    *wire    // Nil while dialling.
	conn    net.Conn // The wire, or TLS over it. Nil until that is ready.
	queue   []sip.Packet
	queued  int
	writing bool
	closed  bool
}

// attach gives the stream its socket, and reports whether it is still wanted.
func (c *stream) attach(conn *net.TCPConn) bool {
	w := newWire(c.site, conn)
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
	defer c.close()
	_ = c.wire.SetDeadline(time.Now().Add(messageTimeout))
	if c.flow.Transport != sip.TLS {
		c.serve(c.wire)
	} else if conn, err := c.site.t.tls.accept(c.wire); err == nil {
		c.serve(conn)
	}
}

// serveDialled connects from the flow's address but not its port, which the listener has. The connection
// goes by the flow that asked for it all the same, so that answers are seen to come back along that.
func (c *stream) serveDialled(name string) {
	defer c.close()
	t := c.site.t
	ctx, cancel := context.WithTimeout(c.site.ctx, dialTimeout)
	defer cancel()
	if !c.site.open() || !t.quota.admit(c) {
		return
	}
	t.quota.keep(c)
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: c.flow.Local.Addr().AsSlice()}, Control: t.control, KeepAliveConfig: tcpKeepAlive}
	conn, err := dialer.DialContext(ctx, "tcp4", c.flow.Remote.String())
	if err == nil {
		if !c.attach(conn.(*net.TCPConn)) {
			return
		}
		conn = c.wire
		if c.flow.Transport == sip.TLS {
			secure := tls.Client(conn, t.tls.client(name))
			conn, err = secure, secure.HandshakeContext(ctx)
		}
	}
	if err != nil {
		t.cfg.Log.Warn("cannot connect", "host", name, "remote", c.flow.Remote, "transport", c.flow.Transport, "error", err)
		return
	}
	c.serve(conn)
}

func (c *stream) serve(conn net.Conn) {
	c.mu.Lock()
	c.conn = conn
	c.startWriter()
	c.mu.Unlock()
	reader := bufio.NewReaderSize(conn, 1024)
	for c.awaitMessage(reader) == nil {
		_ = conn.SetReadDeadline(time.Now().Add(messageTimeout))
		data, err := readMessage(reader)
		if fault, bad := errors.AsType[*sip.Malformed](err); bad {
			// The next message's start is unknown, so the connection ends, once the refusal has had time to leave.
			c.site.t.refuse(fault, c.flow)
			_ = conn.SetReadDeadline(time.Now().Add(time.Second))
			_, _ = io.CopyN(io.Discard, reader, 1<<20)
		}
		if err != nil {
			return
		}
		c.registering.Store(bytes.HasPrefix(data, []byte("REGISTER ")))
		c.site.t.receive(data, c.flow)
		_ = conn.SetReadDeadline(time.Time{})
	}
}

// awaitMessage skips the line ends between messages, and answers each pair of them (RFC 5626 §4.4.1).
func (c *stream) awaitMessage(reader *bufio.Reader) error {
	for lines := 0; ; {
		next, err := reader.ReadByte()
		switch {
		case err != nil:
			return err
		case next == '\n':
			_ = c.conn.SetReadDeadline(time.Time{})
			if lines++; lines%2 == 0 {
				c.enqueue(sip.Packet{Flow: c.flow, Data: pong})
			}
		case next != '\r':
			return reader.UnreadByte()
		}
	}
}

// readMessage frames one message by its Content-Length (RFC 3261 §18.3).
func readMessage(reader *bufio.Reader) ([]byte, error) {
	data := make([]byte, 0, 1024)
	for !bytes.HasSuffix(data, ping) {
		line, err := reader.ReadSlice('\n')
		if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
			return nil, err
		}
		if data = append(data, line...); len(data) > sip.MaxMessage {
			_, err := sip.Parse(data)
			return nil, err
		}
	}
	length, err := sip.BodyLength(data)
	if err != nil {
		return nil, err
	}
	head := len(data)
	data = append(data, make([]byte, length)...)
	_, err = io.ReadFull(reader, data[head:])
	return data, err
}

// enqueue reports whether the connection took the packet.
func (c *stream) enqueue(packet sip.Packet) bool {
	if servesCall(packet.Data) {
		c.site.t.quota.keep(c)
	}
	limit := maxQueuedStranger
	if c.kept.Load() || packet.Dial != "" {
		limit = maxQueued
	}
	c.mu.Lock()
	taken := !c.closed && c.queued+len(packet.Data) <= limit
	if taken {
		c.queue, c.queued = append(c.queue, packet), c.queued+len(packet.Data)
		c.startWriter()
	}
	c.mu.Unlock()
	if !taken {
		c.close()
	}
	return taken
}

// servesCall tells a request or a provisional response, which only a phone or a carrier is ever sent.
func servesCall(data []byte) bool {
	status, isResponse := bytes.CutPrefix(data, statusLine)
	return !isResponse && !bytes.Equal(data, pong) || bytes.HasPrefix(status, []byte("1"))
}

// startWriter is called with the lock held.
func (c *stream) startWriter() {
	if c.conn != nil && !c.writing && !c.closed && len(c.queue) > 0 {
		c.writing = true
		c.site.t.group.Go(c.write)
	}
}

func (c *stream) write() {
	for {
		c.mu.Lock()
		if len(c.queue) == 0 {
			c.queue, c.writing = nil, false
			c.mu.Unlock()
			return
		}
		packet := c.queue[0]
		c.queue, c.queued = c.queue[1:], c.queued-len(packet.Data)
		c.mu.Unlock()
		_ = c.conn.SetWriteDeadline(time.Now().Add(writeTimeout))
		if _, err := c.conn.Write(packet.Data); err != nil {
			c.fail(packet)
			c.close()
		} else if bytes.HasPrefix(packet.Data, statusLine) {
			c.registering.Store(false)
		}
	}
}

func (c *stream) fail(packet sip.Packet) {
	if c.site.ctx.Err() == nil && !bytes.Equal(packet.Data, pong) {
		c.site.t.failed(packet)
	}
}

// close may be called many times. Nothing that is still queued, here or in the kernel, is sent afterwards.
func (c *stream) close() {
	c.mu.Lock()
	wire, queue, again := c.wire, c.queue, c.closed
	c.closed, c.queue = true, nil
	c.mu.Unlock()
	c.site.t.quota.release(c)
	if again {
		return
	}
	c.site.forget(c)
	if wire != nil {
		handedOver := c.site.ctx.Err() != nil && c.site.t.cfg.Floating && c.stored.Load() && !c.registering.Load()
		wire.abort(handedOver)
	}
	for _, packet := range queue {
		c.fail(packet)
	}
}

func (c *stream) sequence() sip.Sequence {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.wire == nil {
		return sip.Sequence{}
	}
	return c.wire.sequence()
}
