package gate

import (
	"encoding/binary"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	"github.com/google/nftables/userdata"
	"golang.org/x/sys/unix"
)

// All nodes in a network namespace share one table, and those of connections.go. Its rules never change, and those
// that read an IP header are there for each family:
//
//	chain notices:        on the loopback interface, copy a notice into @slots, @leased or @borrowed (notice.go)
//	chain egress-DEVICE:  jump gate
//	chain gate:           drop a packet whose stamp is not @fresh (freshness.go)
//	                      drop what comes from a borrowed address after its loan (loans.go)
//	                      for UDP over IPv4, which is nearly every packet, the rule on @slots below
//	                      unless the mark is ours, drop a reset from one of @addresses that answers no SYN, unless it is in @resetting
//	                      unless the mark is ours, take the one that @addresses gives for the IP or ARP source
//	                      unless the mark is ours, accept
//	                      drop a bare ACK whose TTL is NoBareACKs, and the resets that a Priority forbids
//	                      if mark . (wall time rounded down to a slot) is in @slots, and mark is in @leased
//	                        and not in @barred, accept
//	                      drop
//
// Two conditions are needed because each can fail alone. A slot is absolute, so a process that freezes just
// before adding it gains nothing, but the wall clock can be set back. The timeout in @leased is deaf to the
// wall clock, but relative. Elements expire by themselves, so a dead process leaves a shut gate and no litter.

// A mark is ours if it has markTag under markMask. The two low bits of the mask are kube-proxy's, and stay clear.
// The bare tag is no incarnation's, so it is never leased.
const (
	markMask uint32 = 0xff00c000
	markTag  uint32 = 0x53000000
)

const gateChain = "gate"

// arpSourceAt is where an ARP packet has its sender's address.
const arpSourceAt = 14

// slot is the step of the wall-clock deadline, about 2 ms. A power of two, so that a mask rounds to it.
const slot time.Duration = 1 << 21

// mostSlots has room for thousands of marks. Without a size, a set that a rule updates has room for about 60.
const mostSlots = 1 << 22

// The kernel calls the 16-byte register 1 "8" when it is used as four 4-byte ones.
const (
	register     = unix.NFT_REG_1
	nextRegister = unix.NFT_REG32_01
	metaTime     = expr.MetaKey(30) // NFT_META_TIME_NS
)

// ruleset names the table's parts. The library writes to them, so each connection has its own.
type ruleset struct {
	table                        *nftables.Table
	slots, leased, barred, fresh *nftables.Set
	v4, v6                       family
}

func newRuleset() ruleset {
	table := &nftables.Table{Name: "stayline", Family: nftables.TableFamilyNetdev}
	marks := func(name string) *nftables.Set {
		return &nftables.Set{Table: table, Name: name, HasTimeout: true, KeyType: nftables.TypeMark, KeyByteOrder: binaryutil.NativeEndian}
	}
	return ruleset{
		table: table, fresh: newFreshSet(table), v4: newFamily(table, ipv4), v6: newFamily(table, ipv6),
		slots: &nftables.Set{
			Table: table, Name: "slots", HasTimeout: true, Size: mostSlots, Concatenation: true,
			KeyType: nftables.MustConcatSetType(nftables.TypeMark, nftables.TypeTimeDate),
		},
		leased: marks("leased"),
		barred: marks("barred"),
	}
}

// prepare queues the sets with a timeout or a guard, and the rules for notices. It leaves the elements of other nodes as they are.
func (r ruleset) prepare(conn *nftables.Conn) error {
	conn.AddTable(r.table)
	for _, set := range []*nftables.Set{r.slots, r.leased, r.barred, r.v4.addresses, r.v4.resetting, r.v6.addresses, r.v6.resetting, r.v4.borrowed, r.v6.borrowed} {
		if err := conn.AddSet(set, nil); err != nil {
			return err
		}
	}
	r.heedNotices(conn)
	return nil
}

// install queues the rest of the table.
func (r ruleset) install(conn *nftables.Conn, links []link) error {
	if err := conn.AddSet(r.fresh, freshPairs()); err != nil {
		return err
	}
	lent4, lent6, lentARP := r.loanMarks()
	fill(conn, &nftables.Chain{Table: r.table, Name: loansChain}, r.swapForLoans(lent4, lent6, lentARP)...)
	gate := fill(conn, &nftables.Chain{Table: r.table, Name: gateChain},
		r.dropStale(),
		checkLoan(lent4),
		append(isUDPOverIPv4(), r.acceptLeased()...),
		checkLoan(lent6), checkLoan(lentARP),
		r.v4.dropSocketlessResets(), r.v6.dropSocketlessResets(),
		r.v4.markBySource(ipv4.etherType, ipv4.sourceAt), r.v6.markBySource(ipv6.etherType, ipv6.sourceAt),
		r.v4.markBySource(unix.ETH_P_ARP, arpSourceAt),
		append(notOurs(), &expr.Verdict{Kind: expr.VerdictAccept}),
		ipv4.dropBareACKs(), ipv6.dropBareACKs(), dropResets(),
		r.acceptLeased(),
		[]expr.Any{&expr.Counter{}, &expr.Verdict{Kind: expr.VerdictDrop}},
	)
	for _, l := range links {
		fill(conn, &nftables.Chain{
			Table: r.table, Name: l.chain(), Device: l.name, Type: nftables.ChainTypeFilter,
			Hooknum: nftables.ChainHookEgress, Priority: nftables.ChainPriorityRaw,
		}, []expr.Any{&expr.Verdict{Kind: expr.VerdictJump, Chain: gate.Name}})
	}
	return errors.Join(r.v4.acks.install(conn), r.v6.acks.install(conn))
}

func fill(conn *nftables.Conn, chain *nftables.Chain, rules ...[]expr.Any) *nftables.Chain {
	conn.FlushChain(conn.AddChain(chain))
	for _, rule := range rules {
		conn.AddRule(&nftables.Rule{Table: chain.Table, Chain: chain, Exprs: rule, UserData: oneOf(len(rules))})
	}
	return chain
}

// oneOf is the comment of each rule, by which a chain shows that it has lost or gained one.
func oneOf(rules int) []byte {
	return userdata.AppendString(nil, userdata.TypeComment, "one of "+strconv.Itoa(rules))
}

// isWhole goes by the rules that have a comment, since a node of an earlier release may have made the chain.
func isWhole(rules []*nftables.Rule) bool {
	miscounts := func(rule *nftables.Rule) bool {
		return len(rule.UserData) > 0 && !slices.Equal(rule.UserData, oneOf(len(rules)))
	}
	return len(rules) > 0 && !slices.ContainsFunc(rules, miscounts)
}

func (r ruleset) acceptLeased() []expr.Any {
	return slices.Concat([]expr.Any{
		&expr.Meta{Key: expr.MetaKeyMARK, Register: register},
		&expr.Lookup{SourceRegister: register, SetName: r.leased.Name, SetID: r.leased.ID},
		&expr.Lookup{SourceRegister: register, SetName: r.barred.Name, SetID: r.barred.ID, Invert: true},
	}, loadSlot(), []expr.Any{
		&expr.Lookup{SourceRegister: register, SetName: r.slots.Name, SetID: r.slots.ID},
		&expr.Verdict{Kind: expr.VerdictAccept},
	})
}

// loadSlot puts the present one in nextRegister.
func loadSlot() []expr.Any {
	return []expr.Any{
		&expr.Meta{Key: metaTime, Register: nextRegister},
		&expr.Bitwise{
			SourceRegister: nextRegister, DestRegister: nextRegister, Len: 8,
			Mask: binary.NativeEndian.AppendUint64(nil, ^uint64(slot-1)), Xor: make([]byte, 8),
		},
	}
}

// markBySource gives a packet that the kernel made the mark of the incarnation that holds its source address.
// That covers neighbour discovery too, since Linux advertises an address from the address itself.
func (f family) markBySource(etherType uint16, offset uint32) []expr.Any {
	return slices.Concat(notOurs(), hasEtherType(etherType), []expr.Any{
		&expr.Payload{DestRegister: register, Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: f.address.Bytes},
		&expr.Lookup{SourceRegister: register, DestRegister: register, IsDestRegSet: true, SetName: f.addresses.Name, SetID: f.addresses.ID},
		&expr.Meta{Key: expr.MetaKeyMARK, SourceRegister: true, Register: register},
	})
}

func notOurs() []expr.Any {
	return []expr.Any{
		&expr.Meta{Key: expr.MetaKeyMARK, Register: register},
		&expr.Bitwise{SourceRegister: register, DestRegister: register, Len: 4, Mask: markBytes(markMask), Xor: make([]byte, 4)},
		&expr.Cmp{Op: expr.CmpOpNeq, Register: register, Data: markBytes(markTag)},
	}
}

func markBytes(mark uint32) []byte { return binary.NativeEndian.AppendUint32(nil, mark) }
