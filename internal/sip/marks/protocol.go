package marks

import (
	"context"
	"crypto/tls"
	"encoding/gob"
	"net"
	"net/netip"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

const (
	dialTime = time.Second
	// batchSize is how many marks go together when all are sent. A phone's mark may wait behind one batch.
	batchSize = 64
)

// A connection to a backup begins with a hello. Then a holder sends batches, and the backup answers each with
// its Number. Or the backup sends batches to an heir, of which the last is Final.
type hello struct {
	Replica replicaID
	Heir    bool
}

// replicaID names the marks that one holder has sent over one connection. The store holds it for the heir.
type replicaID struct {
	IP     netip.Addr        `cbor:"1,keyasint"`
	Epoch  ident.Epoch       `cbor:"2,keyasint"`
	Backup ident.Incarnation `cbor:"3,keyasint"`
	// Serial rises with each backup that the holder tries.
	Serial uint64 `cbor:"4,keyasint"`
	// Holder tells apart the epochs of an address that was retired and brought back, which begin at 1 again.
	Holder ident.Incarnation `cbor:"5,keyasint"`
}

// storeKey holds the replicaID that an heir may use. Its Backup is 0 if there is none.
func storeKey(ip netip.Addr) string { return "marks/" + ip.String() }

// Retire returns what goes with the deletion of a service address, so that no later heir finds its marks.
func Retire(ip netip.Addr) store.Op { return store.Op{Key: storeKey(ip), Delete: true} }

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

func (s *Service) dial(ctx context.Context, to cluster.Server, greeting hello) (channel, error) {
	dialer := tls.Dialer{Config: s.cfg.TLS, NetDialer: &net.Dialer{
		Timeout: dialTime, LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(s.cfg.Self.Endpoint.Addr(), 0)),
	}}
	conn, err := dialer.DialContext(ctx, "tcp4", to.Endpoint.For(ident.Marks).String())
	if err != nil {
		return channel{}, err
	}
	c := newChannel(ctx, conn.(*tls.Conn))
	return c, c.Encode(greeting)
}
