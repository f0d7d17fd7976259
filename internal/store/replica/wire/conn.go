// Package wire carries the ledger's frames, between members and from clients. A connection begins as an HTTP
// request to a member's probe port, under the cluster's mutual TLS, and is then upgraded.
package wire

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/rawconn"
	"stayline/internal/store/replica"
)

// Path says what a connection is for.
type Path string

// The kinds of connection.
const (
	ClientPath   Path = "/ledger/client"
	PeerPath     Path = "/ledger/peer"
	SnapshotPath Path = "/ledger/snapshot"
)

const (
	headerSize    = 13
	bufferSize    = 16 << 10 // One TLS record.
	connectWithin = time.Second
	upgradeWithin = 3 * time.Second
)

// keepAlive ends an idle connection to a machine that has gone.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 10 * time.Second, Interval: 2 * time.Second, Count: 3}

// Frame is one message:
//
//	| length of Body (4) | Kind (1) | ID (8) | Body |
type Frame struct {
	Kind Kind
	ID   uint64 // Ties a Result to its request.
	Body []byte
}

// Conn may have one reader and one writer at a time.
type Conn struct {
	secure *tls.Conn
	in     *bufio.Reader
	out    *bufio.Writer
	reads  atomic.Uint64
	bbr    *rawconn.BBR
}

type countingReader struct {
	io.Reader
	reads *atomic.Uint64
}

func (r countingReader) Read(data []byte) (int, error) {
	defer r.reads.Add(1)
	return r.Reader.Read(data)
}

func newConn(secure *tls.Conn) *Conn {
	c := &Conn{secure: secure, out: bufio.NewWriterSize(secure, bufferSize)}
	c.in = bufio.NewReaderSize(countingReader{secure, &c.reads}, bufferSize)
	c.bbr = rawconn.ChooseBBR(secure.NetConn().(*net.TCPConn))
	return c
}

// Dialer connects from one node.
type Dialer struct {
	tcp net.Dialer
	tls *tls.Config
}

// NewDialer returns a dialer whose connections leave from the node's own address.
func NewDialer(self ident.Endpoint, config *tls.Config) *Dialer {
	source := net.TCPAddrFromAddrPort(netip.AddrPortFrom(self.Addr(), 0))
	return &Dialer{net.Dialer{LocalAddr: source, KeepAliveConfig: keepAlive, Control: rawconn.BetweenNodes}, config}
}

// Dial connects to a member. It fails while the member's part in the ledger does not run.
func (d *Dialer) Dial(ctx context.Context, member ident.Endpoint, path Path) (*Conn, error) {
	// TCP would wait twice as long after each lost SYN.
	connecting, cancel := context.WithTimeout(ctx, connectWithin)
	defer cancel()
	address := member.For(ident.MemberProbe)
	socket, err := d.tcp.DialContext(connecting, "tcp", address.String())
	if err != nil {
		return nil, err
	}
	config := d.tls.Clone()
	config.ServerName = address.Addr().String()
	c := newConn(tls.Client(socket, config))
	upgrading, cancel := context.WithTimeout(ctx, upgradeWithin)
	defer cancel()
	defer context.AfterFunc(upgrading, c.Close)()
	if err := c.upgrade(address, path); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Conn) upgrade(address netip.AddrPort, path Path) error {
	if _, err := fmt.Fprintf(c.secure, "GET %s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: ledger\r\n\r\n", path, address); err != nil {
		return err
	}
	response, err := http.ReadResponse(c.in, nil) //nolint:bodyclose // The body is the connection.
	if err == nil && response.StatusCode != http.StatusSwitchingProtocols {
		err = fmt.Errorf("the member at %s does not run the ledger: %s", address, response.Status)
	}
	return err
}

// Accept upgrades a request from Dial, which sends nothing more until it is answered.
func Accept(w http.ResponseWriter) (*Conn, error) {
	socket, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, err
	}
	c := newConn(socket.(*tls.Conn))
	if _, err := io.WriteString(socket, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: ledger\r\n\r\n"); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Read returns the next frame, whose Body the caller may keep.
func (c *Conn) Read() (Frame, error) { return c.ReadReporting(func() {}) }

// ReadReporting is Read, but calls arriving for each part of a large frame but the last.
func (c *Conn) ReadReporting(arriving func()) (Frame, error) {
	header, err := c.in.Peek(headerSize)
	if err != nil {
		return Frame{}, err
	}
	size := binary.BigEndian.Uint32(header)
	if size > replica.MaxAnswer {
		return Frame{}, fmt.Errorf("a frame has %d bytes, and the limit is %d", size, replica.MaxAnswer)
	}
	frame := Frame{Kind: Kind(header[4]), ID: binary.BigEndian.Uint64(header[5:]), Body: make([]byte, size)}
	_, _ = c.in.Discard(headerSize) // It was peeked.
	rest := frame.Body
	for ; len(rest) > ChunkSize; rest = rest[ChunkSize:] {
		if _, err := io.ReadFull(c.in, rest[:ChunkSize]); err != nil {
			return Frame{}, err
		}
		arriving()
	}
	_, err = io.ReadFull(c.in, rest)
	return frame, err
}

// More reports whether another frame has begun to arrive.
func (c *Conn) More() bool { return c.in.Buffered() > 0 }

// Progress changes whenever bytes arrive, even in the middle of a large frame.
func (c *Conn) Progress() uint64 { return c.reads.Load() }

// Write buffers a frame. The next Send reports any error.
func (c *Conn) Write(frame Frame) {
	c.bbr.SkipProbe()
	header := binary.BigEndian.AppendUint32(c.out.AvailableBuffer(), uint32(len(frame.Body)))
	_, _ = c.out.Write(binary.BigEndian.AppendUint64(append(header, byte(frame.Kind)), frame.ID))
	_, _ = c.out.Write(frame.Body)
}

// Send writes frames, and flushes them with those that were buffered.
func (c *Conn) Send(frames ...Frame) error {
	for _, frame := range frames {
		c.Write(frame)
	}
	return c.out.Flush()
}

// Close never blocks, as TLS's own farewell could. It drops what TCP has not sent, and ends a Read or Send.
func (c *Conn) Close() {
	socket := c.secure.NetConn().(*net.TCPConn)
	_, _ = socket.SetLinger(0), socket.Close()
}
