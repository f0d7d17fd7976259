package gate

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// Priority is the SO_PRIORITY by which a marked TCP socket tells the gate what its kernel may not say on its own,
// even after the process has frozen or died. The low four bits stay clear, since they choose a queue.
//
//	31    21      20                        4   0
//	| tag | loose | low half of an offset   | 0 |
type Priority uint32

const (
	// Unrestricted lets everything pass.
	Unrestricted Priority = 0

	restricted  Priority = 0x534 << 20
	tagMask     Priority = 0xffe << 20
	loose       Priority = 1 << 20
	offsetShift          = 4
)

// AcknowledgeOnly drops a socket's resets, and each segment that acknowledges anything but the given offset. So what
// came later stays unacknowledged, while the peer's TCP keep-alives are still answered.
func AcknowledgeOnly(offset uint32) Priority {
	return restricted | Priority(uint16(offset))<<offsetShift
}

// Loose lets segments with data pass, whatever they acknowledge.
func (p Priority) Loose() Priority { return p | loose }

// The fields of a TCP header that the rules read.
const (
	lastACKByteAt, flagsAt = 11, 13

	flagRST, flagACK, flagsOfECN = 0x04, 0x10, 0xc0
)

// ackRules drop the ACKs that a Priority forbids. They are on the IP output hook, where TCP simply keeps a dropped
// segment for later. On the egress hook it would take each drop for congestion.
type ackRules struct {
	header
	chain *nftables.Chain
	// equal stands in for the comparison of two registers, which nftables lacks.
	equal *nftables.Set
}

func newACKRules(name string, h header) ackRules {
	table := &nftables.Table{Name: name, Family: h.table}
	return ackRules{
		h,
		&nftables.Chain{Table: table, Name: "acks", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookOutput, Priority: nftables.ChainPriorityRaw},
		&nftables.Set{Table: table, Name: "equal-bytes", Concatenation: true, KeyType: nftables.MustConcatSetType(nftables.TypeInetProto, nftables.TypeClassID)},
	}
}

func (r ackRules) install(conn *nftables.Conn) error {
	conn.AddTable(r.chain.Table)
	if err := conn.AddSet(r.equal, equalBytes()); err != nil {
		return err
	}
	accept := &expr.Verdict{Kind: expr.VerdictAccept}
	fill(conn, r.chain, append(notOurs(), accept), slices.Concat(hasProtocol(unix.IPPROTO_UDP), stamp()),
		r.dropOtherACKs(r.isRestrictedBareACK(), 0), r.dropOtherACKs(r.isRestrictedBareACK(), 1),
		r.dropOtherACKs(isStrictACK(), 0), r.dropOtherACKs(isStrictACK(), 1),
		append(isRestrictedReset(), accept), stamp())
	return nil
}

// equalBytes pairs each byte with its place in either half of a Priority's offset.
func equalBytes() (elements []nftables.SetElement) {
	pair := func(value byte, shift int) nftables.SetElement {
		return nftables.SetElement{Key: binary.NativeEndian.AppendUint32([]byte{value, 0, 0, 0}, uint32(value)<<shift)}
	}
	for value := range byte(255) {
		elements = append(elements, pair(value+1, offsetShift), pair(value+1, offsetShift+8))
	}
	return append(elements, pair(0, 0))
}

// dropOtherACKs checks one of the two low bytes of the acknowledged offset, counted from the lowest.
func (r ackRules) dropOtherACKs(among []expr.Any, place int) []expr.Any {
	return slices.Concat(among, []expr.Any{
		&expr.Payload{DestRegister: register, Base: expr.PayloadBaseTransportHeader, Offset: uint32(lastACKByteAt - place), Len: 1},
		&expr.Meta{Key: expr.MetaKeyPRIORITY, Register: nextRegister},
		&expr.Bitwise{SourceRegister: nextRegister, DestRegister: nextRegister, Len: 4, Mask: markBytes(0xff << (offsetShift + 8*place)), Xor: make([]byte, 4)},
		&expr.Lookup{SourceRegister: register, SetName: r.equal.Name, SetID: r.equal.ID, Invert: true},
		&expr.Verdict{Kind: expr.VerdictDrop},
	})
}

// dropResets is for the kernel that closes the sockets of a killed process.
func dropResets() []expr.Any {
	return append(isRestrictedReset(), &expr.Verdict{Kind: expr.VerdictDrop})
}

func isRestrictedReset() []expr.Any { return slices.Concat(isRestricted(), hasFlags(flagRST, flagRST)) }

// dropSocketlessResets keeps a service address from resetting connections while nothing listens on it: just after
// its process has died, and just before its heir has a socket. The refusal of a SYN has an ACK, and passes.
func (f family) dropSocketlessResets() []expr.Any {
	return slices.Concat(notOurs(), hasFlags(flagRST|flagACK, flagRST), hasEtherType(f.etherType), []expr.Any{
		&expr.Payload{DestRegister: register, Base: expr.PayloadBaseNetworkHeader, Offset: f.sourceAt, Len: f.address.Bytes},
		&expr.Lookup{SourceRegister: register, SetName: f.resetting.Name, SetID: f.resetting.ID, Invert: true},
		&expr.Lookup{SourceRegister: register, DestRegister: register, IsDestRegSet: true, SetName: f.addresses.Name, SetID: f.addresses.ID},
		&expr.Verdict{Kind: expr.VerdictDrop},
	})
}

// LetReset lets the kernel, for a while, reset a guarded address's connections on ports where nothing listens.
// Those are the ones that its last holder had dialled, and that could not be adopted.
func (k *Keeper) LetReset(ip netip.Addr) error {
	const while = 10 * time.Minute
	return k.withKernel(func() error {
		return k.kernel.change(func() error {
			return k.kernel.replace(k.kernel.familyOf(ip).resetting, nftables.SetElement{Key: ip.AsSlice(), Timeout: while})
		})
	})
}

func isRestricted() []expr.Any { return hasPriority(tagMask, restricted) }

func (h header) isRestrictedBareACK() []expr.Any { return slices.Concat(isRestricted(), h.isBareACK()) }

func isStrictACK() []expr.Any {
	return slices.Concat(hasPriority(tagMask|loose, restricted), hasFlags(flagACK, flagACK))
}

func hasPriority(mask, want Priority) []expr.Any {
	return []expr.Any{
		&expr.Meta{Key: expr.MetaKeyPRIORITY, Register: register},
		&expr.Bitwise{SourceRegister: register, DestRegister: register, Len: 4, Mask: markBytes(uint32(mask)), Xor: make([]byte, 4)},
		&expr.Cmp{Op: expr.CmpOpEq, Register: register, Data: markBytes(uint32(want))},
	}
}

func hasProtocol(protocol byte) []expr.Any {
	return []expr.Any{
		&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: register},
		&expr.Cmp{Op: expr.CmpOpEq, Register: register, Data: []byte{protocol}},
	}
}

func hasFlags(mask, want byte) []expr.Any {
	return append(hasProtocol(unix.IPPROTO_TCP),
		&expr.Payload{DestRegister: register, Base: expr.PayloadBaseTransportHeader, Offset: flagsAt, Len: 1},
		&expr.Bitwise{SourceRegister: register, DestRegister: register, Len: 1, Mask: []byte{mask}, Xor: []byte{0}},
		&expr.Cmp{Op: expr.CmpOpEq, Register: register, Data: []byte{want}},
	)
}

// isBareACK tells a bare ACK by its flags and size: a segment with data either has PSH or is full.
func (h header) isBareACK() []expr.Any {
	return append(hasFlags(^byte(flagsOfECN), flagACK),
		&expr.Payload{DestRegister: register, Base: expr.PayloadBaseNetworkHeader, Offset: h.lengthAt, Len: 2},
		&expr.Cmp{Op: expr.CmpOpLte, Register: register, Data: binary.BigEndian.AppendUint16(nil, h.longestBareACK)},
	)
}

// NoBareACKs is the TTL of a marked TCP socket that is to acknowledge only together with data of its own.
// Unlike a priority, a TTL passes from a listener to its connections. Without the kernel's gate it has no effect.
const NoBareACKs = 97

func (h header) dropBareACKs() []expr.Any {
	return slices.Concat(hasByte(h.ttlAt, NoBareACKs), hasEtherType(h.etherType), h.isBareACK(), []expr.Any{&expr.Verdict{Kind: expr.VerdictDrop}})
}
