package marks

import (
	"context"
	"crypto/tls"
	"encoding/gob"
	"net"
	"net/netip"
	"time"

	"stayline/internal/base/ident"
)

const (
	dialTime = time.Second
	// batchSize is how many marks go together when all are sent. A phone's mark may wait behind one batch.
	batchSize = 64
)

// A connection to a backup begins with a hello. Then a holder sends batches, and the backup answers each with
// its Number. Or the backup sends batches to an heir, of which the last is Final.
// Each has the Number of the replica's last change, except from c33e5c9.
type hello struct {
	Replica replicaID
	Heir    bool
	// Compares says that the heir will answer the first batch with its Number if it wants the rest.
	Compares bool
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
}

// channel is a connection between two servers. One goroutine may encode while another decodes.
type channel struct {
	*gob.Encoder
	*gob.Decoder
	net.Conn
}

// newChannel's connection is closed when ctx ends.
func newChannel(ctx context.Context, conn *tls.Conn) channel {
	context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })
	return channel{gob.NewEncoder(conn), gob.NewDecoder(conn), conn}
}

// nextBatch is for an heir, whose keeper may have frozen or lost its machine.
func (c channel) nextBatch() (next batch, err error) {
	_ = c.SetReadDeadline(time.Now().Add(dialTime))
	err = c.Decode(&next)
	return next, err
}

func (s *Service) dial(ctx context.Context, to ident.Endpoint, greeting hello) (channel, error) {
	dialer := tls.Dialer{Config: s.shelf.tls, NetDialer: &net.Dialer{
		Timeout: dialTime, LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(s.cfg.Self.Endpoint.Addr(), 0)),
	}}
	conn, err := dialer.DialContext(ctx, "tcp4", to.For(ident.Marks).String())
	if err != nil {
		return channel{}, err
	}
	c := newChannel(ctx, conn.(*tls.Conn))
	return c, c.Encode(greeting)
}
