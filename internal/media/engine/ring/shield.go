package ring

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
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

// shield keeps the kernel from acting on audio, for which it has no socket. It has one rule in each of three families:
//
//	netdev ingress  no fragment, udp dport FIRST-LAST, ip daddr @held: drop, now that the rings have copied it
//	ip output       ICMP unreachable about such a port, ip saddr @held: drop, since strays has taken that packet
//	arp output      a reply for @held by another interface: drop, or the router would send all audio that way
//
// The first two are there again for IPv6.
type shield struct {
	conn   *nftables.Conn
	held   []*nftables.Set // One for each table.
	log    *slog.Logger
	nudged chan struct{}
}

// barrier is a chain that drops the packets which match, and have a held address at an offset of their network header.
type barrier struct {
	chain     nftables.Chain
	match     []expr.Any
	addressAt uint32
	address   nftables.SetDatatype
}

func barriers(c Config, answersARP bool) []barrier {
	const (
		network                  = expr.PayloadBaseNetworkHeader
		icmpSize, unreachable    = 8, 3
		unreachable6             = 1
		arpOutputHook, arpAnswer = 1, 2
	)
	name := fmt.Sprintf("stayline_audio_%08x", rand.Uint32())
	chain := func(family nftables.TableFamily, hook *nftables.ChainHook, device string) nftables.Chain {
		return nftables.Chain{
			Table: &nftables.Table{Family: family, Name: name}, Name: "shield", Type: nftables.ChainTypeFilter,
			Hooknum: hook, Priority: nftables.ChainPriorityRaw, Device: device,
		}
	}
	// The kernel runs short loads and comparisons inline, and meta by a call.
	has := func(offset uint32, value ...byte) []expr.Any {
		return []expr.Any{&expr.Payload{Base: network, Offset: offset, Len: uint32(len(value)), DestRegister: 1}, &expr.Cmp{Register: 1, Data: value}}
	}
	audioPortAt := func(offset uint32) []expr.Any {
		return []expr.Any{
			&expr.Payload{Base: network, Offset: offset, Len: 2, DestRegister: 1},
			&expr.Range{Register: 1, FromData: binary.BigEndian.AppendUint16(nil, c.FirstPort), ToData: binary.BigEndian.AppendUint16(nil, c.LastPort)},
		}
	}
	// A later fragment has no port, and most text would pass for an audio port.
	whole := []expr.Any{
		&expr.Payload{Base: network, Offset: 6, Len: 2, DestRegister: 1},
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 4, Mask: binary.BigEndian.AppendUint32(nil, fragmentBits<<16), Xor: make([]byte, 4)},
		&expr.Cmp{Register: 1, Data: make([]byte, 2)},
	}
	ipv6 := []expr.Any{&expr.Meta{Key: expr.MetaKeyPROTOCOL, Register: 1}, &expr.Cmp{Register: 1, Data: binary.BigEndian.AppendUint16(nil, unix.ETH_P_IPV6)}}
	all := []barrier{{
		chain(nftables.TableFamilyNetdev, nftables.ChainHookIngress, c.Interface),
		slices.Concat(has(0, plainIPv4), has(9, unix.IPPROTO_UDP), whole, audioPortAt(ipSize+2)), 16, nftables.TypeIPAddr,
	}, {
		chain(nftables.TableFamilyIPv4, nftables.ChainHookOutput, ""),
		slices.Concat(has(9, unix.IPPROTO_ICMP), has(ipSize, unreachable), has(ipSize+icmpSize+9, unix.IPPROTO_UDP), audioPortAt(2*ipSize+icmpSize+2)), 12, nftables.TypeIPAddr,
	}, {
		forIPv6(chain(nftables.TableFamilyNetdev, nftables.ChainHookIngress, c.Interface)),
		slices.Concat(has(6, unix.IPPROTO_UDP), ipv6, audioPortAt(ip6Size+2)), 24, nftables.TypeIP6Addr,
	}, {
		forIPv6(chain(nftables.TableFamilyIPv6, nftables.ChainHookOutput, "")),
		slices.Concat(has(6, unix.IPPROTO_ICMPV6), has(ip6Size, unreachable6), has(ip6Size+icmpSize+6, unix.IPPROTO_UDP), audioPortAt(2*ip6Size+icmpSize+2)), 8, nftables.TypeIP6Addr,
	}}
	if !answersARP { // The addresses of a dummy interface may depend on the others' answers.
		return all
	}
	elsewhere := []expr.Any{&expr.Meta{Key: expr.MetaKeyOIFNAME, Register: 1}, &expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: append([]byte(c.Interface), 0)}}
	return append(all, barrier{
		chain(nftables.TableFamilyARP, nftables.ChainHookRef(arpOutputHook), ""), slices.Concat(has(6, 0, arpAnswer), elsewhere), 14, nftables.TypeIPAddr,
	})
}

// forIPv6 gives a chain a table of its own, and puts it behind IPv4's.
func forIPv6(chain nftables.Chain) nftables.Chain {
	chain.Table.Name, chain.Priority = chain.Table.Name+"_6", nftables.ChainPriorityRef(*chain.Priority+1)
	return chain
}

func newShield(c Config, answersARP bool) (*shield, error) {
	all := barriers(c, answersARP)
	conn, err := nftables.New(nftables.AsLasting(), nftables.WithSockOptions(func(socket *netlink.Conn) error {
		for _, b := range all {
			if err := addOwnedTable(socket, b.chain.Table); err != nil {
				return err
			}
		}
		return nil
	}))
	if err != nil {
		return nil, err
	}
	s := &shield{conn: conn, log: c.Log, nudged: make(chan struct{}, 1)}
	for _, b := range all {
		// A set of known size is a plain hash table, which is quicker.
		held := &nftables.Set{Table: b.chain.Table, Name: "held", KeyType: b.address, Size: maxAddresses}
		s.held, err = append(s.held, held), errors.Join(err, conn.AddSet(held, nil))
		conn.AddRule(&nftables.Rule{Table: held.Table, Chain: conn.AddChain(&b.chain), Exprs: append(b.match,
			&expr.Payload{Base: expr.PayloadBaseNetworkHeader, Offset: b.addressAt, Len: b.address.Bytes, DestRegister: 1},
			&expr.Lookup{SourceRegister: 1, SetName: held.Name, SetID: held.ID},
			&expr.Verdict{Kind: expr.VerdictDrop},
		)})
	}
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
	var err error
	for _, set := range s.held {
		var elements []nftables.SetElement
		for ip := range held.All() {
			if key := ip.AsSlice(); len(key) == int(set.KeyType.Bytes) {
				elements = append(elements, nftables.SetElement{Key: key})
			}
		}
		if s.conn.FlushSet(set); len(elements) > 0 {
			err = errors.Join(err, s.conn.SetAddElements(set, elements))
		}
	}
	return errors.Join(err, s.conn.Flush())
}

func (s *shield) close() { _ = s.conn.CloseLasting() } // The table goes with the socket in any case.
