//go:build nftforward

// This file joins the package when experiments/nftforward/build makes a server that forwards in the kernel.

package ring

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"stayline/internal/media/engine"
)

const (
	// Of each sampleEvery packets one still goes through the relay, which so follows the stream and repeats its decision.
	sampleEvery = 8
	// A stream is cached once the same decision has been made settleAfter times in a row.
	settleAfter = 25
	fillEvery   = 200 * time.Millisecond
)

// Decision is what the relay did with one packet.
type Decision struct {
	From, Anchor, Peer, To netip.AddrPort
	SSRC                   uint32
}

// Streak counts an anchor's equal decisions. It is under the anchor's lock.
type Streak struct {
	last  Decision
	count int
}

// Cache has the kernel repeat the relay's decisions, for plain RTP between two anchors of one server:
//
//	udp, RTP, sequence % 8 != 0: addresses . ports . SSRC map @flows -> new addresses and ports; mark; send back out
//
// The packet takes the incarnation's mark and leaves by the egress hook, so the kernel's gate binds it.
type Cache struct {
	conn  *nftables.Conn
	flows *nftables.Set

	kernel sync.Mutex // Held through each transaction.
	mu     sync.Mutex
	cached map[netip.AddrPort]Decision // By the anchor at which the packets arrive.
	wanted map[netip.AddrPort]Decision
}

// NewCache runs until ctx ends.
func (e *Engine) NewCache(ctx context.Context) (*Cache, error) {
	mark, err := unix.GetsockoptInt(e.raw, unix.SOL_SOCKET, unix.SO_MARK)
	if err != nil {
		return nil, err
	}
	table := &nftables.Table{Family: nftables.TableFamilyNetdev, Name: fmt.Sprintf("stayline_cache_%08x", rand.Uint32())}
	c := &Cache{cached: map[netip.AddrPort]Decision{}, wanted: map[netip.AddrPort]Decision{}}
	c.conn, err = nftables.New(nftables.AsLasting(), nftables.WithSockOptions(func(socket *netlink.Conn) error {
		return errors.Join(socket.SetOption(netlink.CapAcknowledge, true), addOwnedTable(socket, table))
	}))
	if err != nil {
		return nil, err
	}
	word := nftables.TypeIPAddr
	c.flows = &nftables.Set{
		Table: table, Name: "flows", IsMap: true, Size: 1 << 16,
		KeyType: nftables.MustConcatSetType(word, word, word, word), DataType: nftables.MustConcatSetType(word, word, word),
	}
	chain := c.conn.AddChain(&nftables.Chain{
		Table: table, Name: "audio", Type: nftables.ChainTypeFilter, Device: e.config.Interface,
		Hooknum: nftables.ChainHookIngress, Priority: nftables.ChainPriorityRaw,
	})
	err = c.conn.AddSet(c.flows, nil)
	c.conn.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: e.forwarding(c.flows, uint32(mark))})
	if err = errors.Join(err, c.conn.Flush()); err != nil {
		return nil, err
	}
	go func() {
		defer c.conn.CloseLasting()
		for tick := time.Tick(fillEvery); ctx.Err() == nil; <-tick {
			if err := c.fill(); err != nil {
				e.config.Log.Error("cannot cache audio", "error", err)
			}
		}
	}()
	return c, nil
}

func (e *Engine) forwarding(flows *nftables.Set, mark uint32) []expr.Any {
	const addresses, ports, ssrc = unix.NFT_REG32_00, unix.NFT_REG32_02, unix.NFT_REG32_03
	return []expr.Any{
		&expr.Payload{Base: expr.PayloadBaseNetworkHeader, Offset: 9, Len: 1, DestRegister: 1},
		&expr.Cmp{Register: 1, Data: []byte{unix.IPPROTO_UDP}},
		&expr.Payload{Base: expr.PayloadBaseTransportHeader, Offset: udpSize + 3, Len: 1, DestRegister: 1},
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 1, Mask: []byte{sampleEvery - 1}, Xor: []byte{0}},
		&expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: []byte{0}},
		&expr.Payload{Base: expr.PayloadBaseNetworkHeader, Offset: 12, Len: 8, DestRegister: addresses},
		&expr.Payload{Base: expr.PayloadBaseTransportHeader, Len: 4, DestRegister: ports},
		&expr.Payload{Base: expr.PayloadBaseTransportHeader, Offset: udpSize + 8, Len: 4, DestRegister: ssrc},
		&expr.Lookup{SourceRegister: addresses, DestRegister: addresses, IsDestRegSet: true, SetName: flows.Name, SetID: flows.ID},
		&expr.Payload{
			OperationType: expr.PayloadWrite, Base: expr.PayloadBaseNetworkHeader, Offset: 12, Len: 8, SourceRegister: addresses,
			CsumType: expr.CsumTypeInet, CsumOffset: 10, CsumFlags: unix.NFT_PAYLOAD_L4CSUM_PSEUDOHDR,
		},
		&expr.Payload{
			OperationType: expr.PayloadWrite, Base: expr.PayloadBaseTransportHeader, Len: 4, SourceRegister: ports,
			CsumType: expr.CsumTypeInet, CsumOffset: 6,
		},
		// It goes back to the router that it came from, which spares the experiment a table of next hops.
		&expr.Payload{Base: expr.PayloadBaseLLHeader, Offset: 6, Len: 6, DestRegister: 1},
		&expr.Payload{OperationType: expr.PayloadWrite, Base: expr.PayloadBaseLLHeader, Len: 6, SourceRegister: 1},
		&expr.Immediate{Register: 1, Data: e.link.HardwareAddr},
		&expr.Payload{OperationType: expr.PayloadWrite, Base: expr.PayloadBaseLLHeader, Offset: 6, Len: 6, SourceRegister: 1},
		&expr.Immediate{Register: 1, Data: binary.NativeEndian.AppendUint32(nil, mark)},
		&expr.Meta{Key: expr.MetaKeyMARK, SourceRegister: true, Register: 1},
		// The library has no fwd, so a clone is sent and the packet dropped.
		&expr.Immediate{Register: 1, Data: binary.NativeEndian.AppendUint32(nil, uint32(e.link.Index))},
		&expr.Dup{RegDev: 1, IsRegDevSet: true},
		&expr.Verdict{Kind: expr.VerdictDrop},
	}
}

// Note is told each decision, and asks for an entry once the stream has settled or when its decision changes.
func (c *Cache) Note(s *Streak, d Decision) {
	changed := s.last != d && s.count >= settleAfter
	if s.last != d {
		*s = Streak{last: d}
	}
	if s.count++; s.count == settleAfter || changed {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.wanted[d.Anchor] = d
	}
}

// Forget returns once the kernel forwards nothing more from the anchors.
func (c *Cache) Forget(anchors ...netip.AddrPort) error {
	c.kernel.Lock()
	defer c.kernel.Unlock()
	var gone []nftables.SetElement
	c.mu.Lock()
	for _, at := range anchors {
		if d, cached := c.cached[at]; cached {
			gone = append(gone, nftables.SetElement{Key: d.key()})
		}
		delete(c.cached, at)
		delete(c.wanted, at)
	}
	c.mu.Unlock()
	return c.commit(gone, c.conn.SetDeleteElements)
}

func (c *Cache) fill() error {
	c.kernel.Lock()
	defer c.kernel.Unlock()
	var gone, added []nftables.SetElement
	c.mu.Lock()
	for at, d := range c.wanted {
		if old, cached := c.cached[at]; cached {
			gone = append(gone, nftables.SetElement{Key: old.key()})
		}
		c.cached[at], added = d, append(added, nftables.SetElement{Key: d.key(), Val: onWire(d.Peer, d.To)})
	}
	clear(c.wanted)
	c.mu.Unlock()
	return errors.Join(c.commit(gone, c.conn.SetDeleteElements), c.commit(added, c.conn.SetAddElements))
}

func (c *Cache) commit(elements []nftables.SetElement, change func(*nftables.Set, []nftables.SetElement) error) (err error) {
	for some := range slices.Chunk(elements, 500) {
		err = errors.Join(err, change(c.flows, some), c.conn.Flush())
	}
	return err
}

func (d Decision) key() []byte {
	return binary.BigEndian.AppendUint32(onWire(d.From, d.Anchor), d.SSRC)
}

func onWire(from, to netip.AddrPort) []byte {
	b := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, engine.Word(from.Addr())), engine.Word(to.Addr()))
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(b, from.Port()), to.Port())
}
