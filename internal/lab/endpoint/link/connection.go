package link

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	connectTimeout = 10 * time.Second
	writeTimeout   = time.Second
	// retransmission is what a lost segment costs beyond a round trip: Linux's least timeout.
	retransmission = 200 * time.Millisecond
)

// Dialling describes a connection to make. The callbacks run on the loop, and none runs after Close.
type Dialling struct {
	From netip.Addr
	To   netip.AddrPort
	TLS  *tls.Config // Nil for TCP.
	RTT  time.Duration
	// WebSocket frames the messages as a browser does.
	WebSocket bool

	Opened  func(local netip.AddrPort)
	Receive func(message []byte) // Nil for a keep-alive's answer.
	Broken  func()
}

// Connection is a TCP, TLS or WebSocket connection, from the first SYN on.
type Connection struct {
	network  *Network
	dialling Dialling
	delay    Delay
	cancel   context.CancelFunc
	tcp      *net.TCPConn
	stream   net.Conn
	closed   bool
}

// Dial starts to connect.
func (n *Network) Dial(dialling Dialling) *Connection {
	ctx, cancel := context.WithCancel(n.ctx)
	c := &Connection{network: n, dialling: dialling, delay: Delay{Loop: n.loop, By: dialling.RTT}, cancel: cancel}
	handshakes := dialling.RTT
	if dialling.TLS != nil {
		handshakes *= 2
	}
	if dialling.WebSocket {
		handshakes += dialling.RTT
	}
	n.loop.After(handshakes, func() {
		n.readers.Go(func() {
			c.serve(ctx)
			c.post(func() {
				c.Close()
				dialling.Broken()
			})
		})
	})
	return c
}

func (c *Connection) post(f func()) {
	c.network.loop.Post(func() {
		if !c.closed {
			f()
		}
	})
}

// serve returns when the connection fails or ends, for whatever reason: a phone treats all alike.
func (c *Connection) serve(ctx context.Context) {
	dialer := net.Dialer{Timeout: connectTimeout, KeepAlive: -1}
	tcp, err := dialer.DialTCP(ctx, "tcp", netip.AddrPortFrom(c.dialling.From, 0), c.dialling.To)
	if err != nil {
		return
	}
	defer tcp.Close()
	defer context.AfterFunc(ctx, func() { _ = tcp.Close() })()
	var stream net.Conn = tcp
	if c.dialling.TLS != nil {
		if stream, err = c.network.turns.handshake(ctx, tcp, c.dialling.TLS); err != nil {
			return
		}
	}
	reader := bufio.NewReaderSize(stream, 1024)
	next := func() ([]byte, error) { return readMessage(reader) }
	if c.dialling.WebSocket {
		framed := webSocket{stream}
		if stream, next = framed, framed.next; framed.open(c.dialling.To) != nil {
			return
		}
	}
	c.post(func() {
		c.tcp, c.stream = tcp, stream
		c.dialling.Opened(tcp.LocalAddr().(*net.TCPAddr).AddrPort())
	})
	for {
		message, err := next()
		if err != nil {
			return
		}
		c.network.offer(func() {
			if !c.closed {
				c.dialling.Receive(message)
			}
		})
	}
}

var errTooLong = errors.New("message too long")

// readMessage frames one message by its Content-Length (RFC 3261 §18.3). An empty line before it is returned as nil.
func readMessage(reader *bufio.Reader) ([]byte, error) {
	var message []byte
	length := 0
	for {
		line, err := reader.ReadBytes('\n')
		if err != nil {
			return nil, err
		}
		blank := len(bytes.TrimSpace(line)) == 0
		if blank && message == nil {
			return nil, nil
		}
		message = append(message, line...)
		if len(message)+length > maxMessageBytes {
			return nil, errTooLong
		}
		if blank {
			body := make([]byte, length)
			_, err := io.ReadFull(reader, body)
			return append(message, body...), err
		}
		name, value, _ := bytes.Cut(line, []byte(":"))
		if name = bytes.TrimSpace(name); bytes.EqualFold(name, []byte("Content-Length")) || bytes.EqualFold(name, []byte("l")) {
			parsed, err := strconv.ParseUint(string(bytes.TrimSpace(value)), 10, 16)
			if err != nil {
				return nil, err
			}
			length = int(parsed)
		}
	}
}

// Send writes to an opened connection. Simulated loss, of the segment or its acknowledgement, shows as delay.
func (c *Connection) Send(data []byte) {
	var extra time.Duration
	if rand.Float64() < 2*c.network.loss {
		extra = retransmission + c.dialling.RTT
	}
	c.delay.Do(extra, func() {
		_ = c.stream.SetWriteDeadline(time.Now().Add(writeTimeout))
		if _, err := c.stream.Write(data); err != nil {
			c.cancel() // The reader then reports it.
		}
	})
}

// Close ends the connection in the ordinary way.
func (c *Connection) Close() {
	c.closed = true
	c.cancel()
}

// Vanish ends the connection as a power cut does, without FIN or RST. That takes CAP_NET_ADMIN; a lab without it
// has no namespaces either, and its server is told of the closing.
func (c *Connection) Vanish() {
	if c.tcp != nil {
		if raw, err := c.tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_REPAIR, 1) })
		}
	}
	c.Close()
}
