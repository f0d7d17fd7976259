package transport

import (
	"bufio"
	"bytes"
	"container/list"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/sip"
	"stayline/internal/sip/tlsrecord"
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
	site    *site
	flow    sip.Flow
	dialled bool
	stored  atomic.Bool // Its sequence numbers are in a binding, so an heir can reset it.
	// register is a REGISTER that has had no answer. The phone will not repeat it unless it is reset.
	register atomic.Pointer[[]byte]
	owesPong atomic.Bool
	hasLeft  atomic.Bool // It goes on at the next holder.
	kept     atomic.Bool // It belongs to a phone or a carrier.
	// unread is for the reader: what another holder had received, and at the end what this one has.
	unread     []byte
	readerDone chan struct{}

	// Under quota's lock:
	place    *list.Element // Nil unless it counts.
	rank     *list.List
	calledAt time.Time

	mu         sync.Mutex
	wire       *wire    // Nil while dialling.
	conn       net.Conn // The wire, or TLS over it. Nil until that is ready.
	queue      []sip.Packet
	queued     int
	writerDone chan struct{} // Nil unless there is a writer.
	packed     bool
	closed     bool
}

func newStream(s *site, flow sip.Flow) *stream {
	return &stream{site: s, flow: flow, readerDone: make(chan struct{})}
}

// attach gives the stream its socket, and reports whether it is still wanted.
func (c *stream) attach(conn *net.TCPConn) bool {
	w := newWire(c, conn)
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
	defer close(c.readerDone)
	c.mu.Lock()
	c.conn = conn
	c.startWriter()
	c.mu.Unlock()
	reader := bufio.NewReaderSize(io.MultiReader(bytes.NewReader(c.unread), conn), 1024)
	var err error
	for err == nil {
		c.unread = nil
		if err = c.awaitMessage(reader); err == nil {
			c.unread, err = c.receive(reader)
		}
	}
	if !errors.Is(err, errFrozen) {
		c.close()
	}
}

// receive passes on one message. With an error it returns as much as it has read.
func (c *stream) receive(reader *bufio.Reader) ([]byte, error) {
	_ = c.conn.SetReadDeadline(time.Now().Add(messageTimeout))
	data, err := readMessage(reader)
	if fault, bad := errors.AsType[*sip.Malformed](err); bad {
		// The next message's start is unknown, so the connection ends, once the refusal has had time to leave.
		c.site.t.refuse(fault, c.flow)
		_ = c.conn.SetReadDeadline(time.Now().Add(time.Second))
		_, _ = io.CopyN(io.Discard, reader, 1<<20)
	}
	if err != nil {
		return data, err
	}
	if bytes.HasPrefix(data, []byte("REGISTER ")) {
		c.register.Store(&data)
	}
	if !c.site.open() {
		// No ACK leaves either, so the peer backs off and holds back what follows. This one leaves as the gate opens.
		c.sendPong()
	}
	c.site.t.receive(data, c.flow)
	_ = c.conn.SetReadDeadline(time.Time{})
	return nil, nil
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
				c.sendPong()
			}
		case next != '\r':
			return reader.UnreadByte()
		}
	}
}

// sendPong waits for the answer to a hushed connection's REGISTER, which it would otherwise acknowledge.
func (c *stream) sendPong() {
	if c.owesPong.Store(true); c.wire.hush.over.Load() || c.register.Load() == nil {
		c.sendOwedPong()
	}
}

func (c *stream) sendOwedPong() {
	if c.owesPong.Swap(false) {
		c.enqueue(sip.Packet{Flow: c.flow, Data: pong})
	}
}

// readMessage frames one message by its Content-Length (RFC 3261 §18.3). If a read fails, it returns what came before.
func readMessage(reader *bufio.Reader) ([]byte, error) {
	data := make([]byte, 0, 1024)
	for !bytes.HasSuffix(data, ping) {
		line, err := reader.ReadSlice('\n')
		if data = append(data, line...); err != nil && !errors.Is(err, bufio.ErrBufferFull) {
			return data, err
		}
		if len(data) > sip.MaxMessage {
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
	n, err := io.ReadFull(reader, data[head:])
	return data[:head+n], err
}

// enqueue reports whether the connection took the packet.
func (c *stream) enqueue(packet sip.Packet) bool {
	if servesCall(packet.Data) {
		c.site.t.quota.called(c)
	}
	limit := maxQueuedStranger
	if c.kept.Load() || packet.Dial != "" {
		limit = maxQueued
	}
	c.mu.Lock()
	packed := c.packed
	taken := !c.closed && !packed && c.queued+len(packet.Data) <= limit
	if taken {
		if answersRegister(packet.Data) {
			c.register.Store(nil)
		}
		c.queue, c.queued = append(c.queue, packet), c.queued+len(packet.Data)
		c.startWriter()
	}
	c.mu.Unlock()
	if !taken && !packed {
		c.close()
	} else if c.register.Load() == nil {
		c.sendOwedPong()
	}
	return taken
}

// servesCall tells a request or a provisional response, which only a phone or a carrier is ever sent.
func servesCall(data []byte) bool {
	status, isResponse := bytes.CutPrefix(data, statusLine)
	return !isResponse && !bytes.Equal(data, pong) || bytes.HasPrefix(status, []byte("1"))
}

func answersRegister(data []byte) bool {
	return bytes.HasPrefix(data, statusLine) && bytes.Contains(data, []byte(" REGISTER\r\n"))
}

// startWriter is called with the lock held.
func (c *stream) startWriter() {
	if c.conn != nil && c.writerDone == nil && !c.closed && len(c.queue) > 0 {
		c.writerDone = make(chan struct{})
		c.site.t.group.Go(c.write)
	}
}

func (c *stream) write() {
	for {
		c.mu.Lock()
		if len(c.queue) == 0 {
			close(c.writerDone)
			c.queue, c.writerDone = nil, nil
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
		} else if !c.wire.hush.over.Load() && bytes.HasPrefix(packet.Data, []byte("SIP/2.0 2")) && answersRegister(packet.Data) {
			c.wire.hush.end()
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
	c.site.forget(c) // First, so that whoever is refused by it can dial anew.
	c.mu.Lock()
	wire, queue, again := c.wire, c.queue, c.closed
	settled := c.stored.Load() && c.register.Load() == nil && len(queue) == 0
	c.closed, c.queue = true, nil
	c.mu.Unlock()
	c.site.t.quota.release(c)
	if again {
		return
	}
	if wire != nil {
		wire.abort(c.site.ctx.Err() != nil && c.site.t.cfg.Floating && settled)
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
