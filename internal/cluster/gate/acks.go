package gate

import (
	"encoding/binary"

	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// NoBareACKs is the TTL of a marked TCP socket that is to acknowledge only together with data of its own.
// Unlike a priority, a TTL passes from a listener to its connections. Without the kernel's gate it has no effect.
const NoBareACKs = 97

// dropBareACKs tells a bare ACK by its flags and size: a segment with data either has PSH or is full.
func dropBareACKs() []expr.Any {
	const (
		flagsAt, flagACK, flagsOfECN    = 13, 0x10, 0xc0
		lengthAt, ttlAt, longestHeaders = 2, 8, 20 + 60
	)
	return []expr.Any{
		&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: register},
		&expr.Cmp{Op: expr.CmpOpEq, Register: register, Data: []byte{unix.IPPROTO_TCP}},
		&expr.Payload{DestRegister: register, Base: expr.PayloadBaseNetworkHeader, Offset: ttlAt, Len: 1},
		&expr.Cmp{Op: expr.CmpOpEq, Register: register, Data: []byte{NoBareACKs}},
		&expr.Payload{DestRegister: register, Base: expr.PayloadBaseTransportHeader, Offset: flagsAt, Len: 1},
		&expr.Bitwise{SourceRegister: register, DestRegister: register, Len: 1, Mask: []byte{^byte(flagsOfECN)}, Xor: []byte{0}},
		&expr.Cmp{Op: expr.CmpOpEq, Register: register, Data: []byte{flagACK}},
		&expr.Payload{DestRegister: register, Base: expr.PayloadBaseNetworkHeader, Offset: lengthAt, Len: 2},
		&expr.Cmp{Op: expr.CmpOpLte, Register: register, Data: binary.BigEndian.AppendUint16(nil, longestHeaders)},
		&expr.Verdict{Kind: expr.VerdictDrop},
	}
}
