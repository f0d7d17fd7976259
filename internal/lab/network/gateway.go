package network

import (
	"encoding/binary"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// DropOutOfWindow makes the gateway track TCP as a NAT does, and drop segments outside the window.
func (n *Network) DropOutOfWindow() error {
	f := n.filter
	f.mu.Lock()
	defer f.mu.Unlock()
	table := f.conn.AddTable(&nftables.Table{Name: "nat", Family: nftables.TableFamilyIPv4})
	untracked := append(meta(expr.MetaKeyL4PROTO, expr.CmpOpNeq, []byte{unix.IPPROTO_TCP}), &expr.Notrack{})
	f.rule(f.chain(table, "arriving", nftables.ChainHookPrerouting, nftables.ChainPriorityRaw), untracked)
	f.rule(f.chain(table, "leaving", nftables.ChainHookOutput, nftables.ChainPriorityRaw), untracked)
	f.rule(f.chain(table, "input", nftables.ChainHookInput, nftables.ChainPriorityFilter), tracked(expr.CtStateBitINVALID), dropShare(1))
	return f.conn.Flush()
}

// Shield drops UDP for a range of the endpoints' ports as it leaves the bridge, just after their packet rings have
// copied it. That spares the sender's system call the whole of IP and UDP.
func (n *Network) Shield(first, last uint16) error {
	f := n.filter
	f.mu.Lock()
	defer f.mu.Unlock()
	table := f.conn.AddTable(&nftables.Table{Name: "shield", Family: nftables.TableFamilyNetdev})
	f.rule(f.deviceChain(table, Bridge, nftables.ChainHookIngress), meta(expr.MetaKeyL4PROTO, expr.CmpOpEq, []byte{unix.IPPROTO_UDP}), []expr.Any{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: 6, Len: 2}, // A later fragment has no port.
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 2, Mask: []byte{0x1f, 0xff}, Xor: make([]byte, 2)},
		&expr.Cmp{Register: 1, Data: make([]byte, 2)},
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: 2, Len: 2},
		&expr.Range{Register: 1, FromData: binary.BigEndian.AppendUint16(nil, first), ToData: binary.BigEndian.AppendUint16(nil, last)},
	}, dropShare(1))
	return f.conn.Flush()
}
