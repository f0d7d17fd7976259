package gate

import (
	"encoding/binary"
	"net/netip"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// header says where one version of IP has the fields that the rules read.
type header struct {
	table     nftables.TableFamily
	etherType uint16
	address   nftables.SetDatatype
	suffix    string // Of its sets' names.

	sourceAt, ttlAt, lengthAt uint32
	// longestBareACK is in the terms of the length field.
	longestBareACK uint16
}

var (
	ipv4 = header{
		table: nftables.TableFamilyIPv4, etherType: unix.ETH_P_IP, address: nftables.TypeIPAddr,
		sourceAt: 12, ttlAt: 8, lengthAt: 2, longestBareACK: 20 + 60,
	}
	ipv6 = header{
		table: nftables.TableFamilyIPv6, etherType: unix.ETH_P_IPV6, address: nftables.TypeIP6Addr, suffix: "6",
		sourceAt: 8, ttlAt: 7, lengthAt: 4, longestBareACK: 60,
	}
)

// family is the part of the ruleset that each version of IP has for itself.
type family struct {
	header
	addresses, resetting, borrowed *nftables.Set
	acks                           ackRules
}

func newFamily(table *nftables.Table, h header) family {
	return family{
		header: h, acks: newACKRules(table.Name, h),
		addresses: &nftables.Set{Table: table, Name: "addresses" + h.suffix, IsMap: true, KeyType: h.address, DataType: nftables.TypeMark},
		resetting: &nftables.Set{Table: table, Name: "resetting" + h.suffix, HasTimeout: true, KeyType: h.address},
		borrowed: &nftables.Set{
			Table: table, Name: "borrowed" + h.suffix, IsMap: true, HasTimeout: true, Concatenation: true,
			KeyType: nftables.MustConcatSetType(nftables.TypeMark, h.address), DataType: nftables.TypeMark,
		},
	}
}

func (r ruleset) familyOf(ip netip.Addr) family {
	if ip.Is6() {
		return r.v6
	}
	return r.v4
}

func hasEtherType(etherType uint16) []expr.Any {
	return []expr.Any{
		&expr.Meta{Key: expr.MetaKeyPROTOCOL, Register: register},
		&expr.Cmp{Op: expr.CmpOpEq, Register: register, Data: binary.BigEndian.AppendUint16(nil, etherType)},
	}
}

func hasByte(offset uint32, value byte) []expr.Any {
	return []expr.Any{
		&expr.Payload{DestRegister: register, Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: 1},
		&expr.Cmp{Op: expr.CmpOpEq, Register: register, Data: []byte{value}},
	}
}
