package ring

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"stayline/internal/media/engine"
)

// maxAddresses is far more than one server holds, even twice over while its set is refilled.
const maxAddresses = 4096

// shield drops audio at the interface's ingress hook, just after the rings have copied it. Otherwise the
// kernel would look for a socket, and answer with ICMP. It is:
//
//	udp dport FIRST-LAST ip daddr @held drop
type shield struct {
	conn   *nftables.Conn
	held   *nftables.Set
	log    *slog.Logger
	nudged chan struct{}
}

func newShield(c Config) (*shield, error) {
	table := &nftables.Table{Family: nftables.TableFamilyNetdev, Name: fmt.Sprintf("stayline_audio_%08x", rand.Uint32())}
	conn, err := nftables.New(nftables.AsLasting(), nftables.WithSockOptions(func(socket *netlink.Conn) error {
		return addOwnedTable(socket, table)
	}))
	if err != nil {
		return nil, err
	}
	s := &shield{conn: conn, log: c.Log, nudged: make(chan struct{}, 1)}
	// A set of known size is a plain hash table, which is quicker.
	s.held = &nftables.Set{Table: table, Name: "held", KeyType: nftables.TypeIPAddr, Size: maxAddresses}
	chain := conn.AddChain(&nftables.Chain{
		Table: table, Name: "shield", Type: nftables.ChainTypeFilter, Device: c.Interface,
		Hooknum: nftables.ChainHookIngress, Priority: nftables.ChainPriorityRaw,
	})
	err = conn.AddSet(s.held, nil)
	conn.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
		// The kernel runs short loads and comparisons inline, and meta by a call. Only IP has a transport header.
		&expr.Payload{Base: expr.PayloadBaseNetworkHeader, Len: 1, DestRegister: 1},
		&expr.Cmp{Register: 1, Data: []byte{plainIPv4}},
		&expr.Payload{Base: expr.PayloadBaseNetworkHeader, Offset: 9, Len: 1, DestRegister: 1},
		&expr.Cmp{Register: 1, Data: []byte{unix.IPPROTO_UDP}},
		&expr.Payload{Base: expr.PayloadBaseTransportHeader, Offset: 2, Len: 2, DestRegister: 1},
		&expr.Range{Register: 1, FromData: binary.BigEndian.AppendUint16(nil, c.FirstPort), ToData: binary.BigEndian.AppendUint16(nil, c.LastPort)},
		&expr.Payload{Base: expr.PayloadBaseNetworkHeader, Offset: 16, Len: 4, DestRegister: 1},
		&expr.Lookup{SourceRegister: 1, SetName: s.held.Name, SetID: s.held.ID},
		&expr.Verdict{Kind: expr.VerdictDrop},
	}})
	if err = errors.Join(err, conn.Flush()); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

// addOwnedTable makes a table that dies with the socket, so that a crash leaves no rule which would drop
// a later process's audio, and that reloading a firewall does not flush. The library cannot set that flag.
func addOwnedTable(socket *netlink.Conn, table *nftables.Table) error {
	const ownerFlag = 2 // NFT_TABLE_F_OWNER, since Linux 5.12.
	attributes, err := netlink.MarshalAttributes([]netlink.Attribute{
		{Type: unix.NFTA_TABLE_NAME, Data: append([]byte(table.Name), 0)},
		{Type: unix.NFTA_TABLE_FLAGS, Data: binary.BigEndian.AppendUint32(nil, ownerFlag)},
	})
	if err != nil {
		return err
	}
	batch := binary.NativeEndian.AppendUint16([]byte{unix.AF_UNSPEC, 0}, engine.NetworkOrder(unix.NFNL_SUBSYS_NFTABLES))
	_, err = socket.SendMessages([]netlink.Message{
		{Header: netlink.Header{Type: unix.NFNL_MSG_BATCH_BEGIN, Flags: netlink.Request}, Data: batch},
		{
			Header: netlink.Header{Type: unix.NFNL_SUBSYS_NFTABLES<<8 | unix.NFT_MSG_NEWTABLE, Flags: netlink.Request | netlink.Create | netlink.Acknowledge},
			Data:   append([]byte{byte(table.Family), 0, 0, 0}, attributes...),
		},
		{Header: netlink.Header{Type: unix.NFNL_MSG_BATCH_END, Flags: netlink.Request}, Data: batch},
	})
	if err == nil {
		_, err = socket.Receive()
	}
	if err != nil {
		socket.Close()
	}
	return err
}

func (s *shield) nudge() {
	select {
	case s.nudged <- struct{}{}:
	default:
	}
}

// follow keeps the set in line with the held addresses. Audio does not wait for it.
func (s *shield) follow(ctx context.Context, held *atomic.Pointer[addressSet]) {
	var retry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.nudged:
		case <-retry:
		}
		if err := s.fill(*held.Load()); err != nil {
			s.log.Warn("cannot keep audio from the kernel's UDP, which will answer it with ICMP", "error", err)
			retry = time.After(retryAfter)
		}
	}
}

func (s *shield) fill(held addressSet) error {
	s.conn.FlushSet(s.held)
	var elements []nftables.SetElement
	for ip := range held.All() {
		elements = append(elements, nftables.SetElement{Key: ip.AsSlice()})
	}
	var err error
	if len(elements) > 0 {
		err = s.conn.SetAddElements(s.held, elements)
	}
	return errors.Join(err, s.conn.Flush())
}

func (s *shield) close() { _ = s.conn.CloseLasting() } // The table goes with the socket in any case.
