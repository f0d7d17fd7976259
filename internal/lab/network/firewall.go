package network

import (
	"encoding/binary"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
)

// firstEphemeral is the first port above all that the manual asks an operator to open.
const firstEphemeral = 32768

// raiseFirewall runs in a host's namespace. Like a distribution's firewall, it drops what connection tracking finds
// invalid, and lets only answers reach the ports from which the host dials.
func raiseFirewall() error {
	f := &filter{conn: &nftables.Conn{}}
	table := f.conn.AddTable(&nftables.Table{Name: "firewall", Family: nftables.TableFamilyINet})
	input := f.chain(table, "input", nftables.ChainHookInput, nftables.ChainPriorityFilter)
	f.rule(input, tracked(expr.CtStateBitINVALID), dropShare(1))
	f.rule(input, tracked(expr.CtStateBitNEW), []expr.Any{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: 2, Len: 2},
		&expr.Cmp{Op: expr.CmpOpGte, Register: 1, Data: binary.BigEndian.AppendUint16(nil, firstEphemeral)},
	}, dropShare(1))
	return f.conn.Flush()
}

func tracked(state uint32) []expr.Any {
	return []expr.Any{&expr.Ct{Key: expr.CtKeySTATE, Register: 1}, &expr.Cmp{Register: 1, Data: binary.NativeEndian.AppendUint32(nil, state)}}
}
