package marks

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/gob"
	"io"
	"net"
	"net/netip"
	"time"

	"stayline/internal/base/ident"
)

const (
	// dialTime is when the kernel would repeat a SYN, so a new try loses nothing.
	dialTime = time.Second
	// batchSize is the most marks that go together, so that a link which is behind still shows progress.
	batchSize = 64
)

// A connection to a backup begins with a hello. Then a holder sends batches, and the backup answers each with
// its Number. Or the backup sends batches to an heir, of which the last is Final.
// Each has the Number of the replica's last change.
type hello struct {
	Replica replicaID
	Heir    bool
	// Compares says that the heir will answer the first batch with its Number if it wants the rest. One that has
	// no other replica to compare saves that round trip.
	Compares bool
	// Onward asks a member to pass an heir on to this keeper or, from level 2, a holder to this backup.
	Onward netip.AddrPort `level:"1"`
}

// replicaID names the marks that one holder has sent over one connection.
type replicaID struct {
	IP     netip.Addr        `cbor:"1,keyasint"`
	Epoch  ident.Epoch       `cbor:"2,keyasint"`
	Backup ident.Incarnation `cbor:"3,keyasint"`
	// Serial rises with each backup that the holder tries.
	Serial uint64 `cbor:"4,keyasint"`
	// Holder tells apart the epochs of an address that was retired and brought back, which begin at 1 again.
	Holder ident.Incarnation `cbor:"5,keyasint"`
}

type batch struct {
	Number uint64
	Marks  []Mark
	// Final, from a holder, says that the store names this replica no more.
	Final bool
	// Lapsed, from a backup, says that it has been long without its lease, so that the holder may have gone on without it.
	Lapsed bool `level:"5"`
}

// channel is a connection between two servers. One goroutine may encode while another decodes.
type channel struct {
	*gob.Encoder
	*gob.Decoder
	net.Conn
	unread io.Reader // What the decoder has not taken.
	source *source
	// roundTrip is that of the handshake, and detoured says that it went by way of a member. Both are for the side that dialled.
	roundTrip time.Duration
	detoured  bool
}

// source limits each wait for bytes, if it has a patience. A large batch may so take any time while it keeps coming.
type source struct {
	net.Conn
	patience time.Duration
}

func (s *source) Read(p []byte) (int, error) {
	if s.patience > 0 {
		_ = s.SetReadDeadline(time.Now().Add(s.patience))
	}
	return s.Conn.Read(p)
}

func newChannel(conn net.Conn) channel {
	from := &source{Conn: conn}
	unread := bufio.NewReader(from)
	return channel{Encoder: gob.NewEncoder(conn), Decoder: gob.NewDecoder(unread), Conn: conn, unread: unread, source: from}
}

// nextBatch is for an heir, whose keeper may have frozen or lost its machine.
func (c channel) nextBatch() (next batch, err error) {
	c.source.patience = dialTime + allowance(c.roundTrip)
	err = c.Decode(&next)
	return next, err
}

func (s *Service) dial(ctx context.Context, to ident.Endpoint, greeting hello) (channel, error) {
	return s.shelf.dial(ctx, to, greeting, s.farthest())
}

func (shelf *Shelf) dial(ctx context.Context, to ident.Endpoint, greeting hello, farthest time.Duration) (channel, error) {
	c, err := shelf.open(ctx, to, farthest)
	if err != nil {
		return c, err
	}
	return c, c.Encode(greeting)
}

func (shelf *Shelf) open(ctx context.Context, to ident.Endpoint, farthest time.Duration) (channel, error) {
	conn, err := shelf.connect(ctx, to)
	if err != nil {
		return channel{}, err
	}
	return shelf.handshake(ctx, conn, to, farthest)
}

// connect's connection is closed when ctx ends.
func (shelf *Shelf) connect(ctx context.Context, to ident.Endpoint) (net.Conn, error) {
	dialer := net.Dialer{Timeout: dialTime, Control: allowForLoss}
	conn, err := dialer.DialTCP(ctx, "tcp4", netip.AddrPortFrom(shelf.own, 0), to.For(ident.Marks))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	return conn, nil
}

func (shelf *Shelf) handshake(ctx context.Context, conn net.Conn, to ident.Endpoint, farthest time.Duration) (channel, error) {
	config := shelf.tls.Clone()
	config.ServerName = cmp.Or(config.ServerName, to.Addr().String())
	secure, began := tls.Client(conn, config), time.Now()
	c := newChannel(secure)
	_ = c.SetDeadline(began.Add(dialTime + allowance(farthest)))
	if err := secure.HandshakeContext(ctx); err != nil {
		return channel{}, err
	}
	c.roundTrip = time.Since(began)
	_ = c.SetDeadline(time.Time{})
	return c, nil
}
