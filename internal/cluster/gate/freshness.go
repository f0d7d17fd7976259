package gate

import (
	"encoding/binary"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// The kernel keeps a packet for up to 3 s while it waits for an answer to ARP, and that queue lies between the IP output
// hook and the gate. So the first writes the time into a packet's priority, and the second drops what has grown old: its
// address may have moved meanwhile.
// The time is the top of the clock's low 32 bits: it counts in steps of 34 ms, and wraps after 4.3 s.
const (
	stampStep uint32 = 1 << 25
	stampMask        = ^(stampStep - 1)
	stampTag  uint32 = 0x53a0
	// freshSteps lets a packet wait for 100 to 134 ms.
	freshSteps = 4
)

func newFreshSet(table *nftables.Table) *nftables.Set {
	return &nftables.Set{Table: table, Name: "fresh", Concatenation: true, KeyType: nftables.MustConcatSetType(nftables.TypeClassID, nftables.TypeTimeDate)}
}

// freshPairs pairs each stamp with the times at which it may pass.
func freshPairs() (elements []nftables.SetElement) {
	for step := range stampMask/stampStep + 1 {
		for age := range uint32(freshSteps) {
			elements = append(elements, nftables.SetElement{Key: slices.Concat(markBytes(step*stampStep|stampTag), timeBytes((step+age)*stampStep|stampTag))})
		}
	}
	return elements
}

func timeBytes(low uint32) []byte { return binary.NativeEndian.AppendUint64(nil, uint64(low)) }

// loadStamp puts the present one in nextRegister.
func loadStamp() []expr.Any {
	return []expr.Any{
		&expr.Meta{Key: metaTime, Register: nextRegister},
		&expr.Bitwise{SourceRegister: nextRegister, DestRegister: nextRegister, Len: 8, Mask: timeBytes(stampMask), Xor: timeBytes(stampTag)},
	}
}

// stamp is for packets that have one of our marks, and whose Priority no later rule reads.
func stamp() []expr.Any {
	return slices.Concat(loadStamp(), []expr.Any{
		&expr.Meta{Key: expr.MetaKeyPRIORITY, SourceRegister: true, Register: nextRegister},
		&expr.Verdict{Kind: expr.VerdictAccept},
	})
}

func (r ruleset) dropStale() []expr.Any {
	return slices.Concat(hasPriority(Priority(^stampMask), Priority(stampTag)), loadStamp(), []expr.Any{
		&expr.Meta{Key: expr.MetaKeyPRIORITY, Register: register},
		&expr.Lookup{SourceRegister: register, SetName: r.fresh.Name, SetID: r.fresh.ID, Invert: true},
		&expr.Verdict{Kind: expr.VerdictDrop},
	})
}

func isUDPOverIPv4() []expr.Any { return slices.Concat(hasByte(9, unix.IPPROTO_UDP), hasByte(0, 0x45)) }
