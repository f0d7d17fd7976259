package gate

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
)

// A standby's own lease may go on after its loan of an address has ended. So a loan has a mark and a deadline of its own.
// @borrowed gives that mark for the packet's mark and source, and the packet must then meet both deadlines.
const (
	loansChain = "loans"
	// borrowedFor is how long the kernel remembers a loan after its last extension. It only clears a dead process's away.
	borrowedFor = 24 * time.Hour
)

// Borrow has the kernel drop what the incarnation sends from an address from the given time on, until a later call
// or Keep. It returns until when packets are sure to pass.
func (k *Keeper) Borrow(ip netip.Addr, until clock.Boot) (passes clock.Boot, err error) {
	passes = until
	k.borrowed.Store(ip, true)
	err = k.withKernel(func() (err error) { passes, err = k.kernel.borrow(ip, until); return err })
	return passes, err
}

// Keep ends the limit that Borrow has set. It waits for the kernel only if there is one.
func (k *Keeper) Keep(ip netip.Addr) error {
	if _, limited := k.borrowed.Load(ip); !limited {
		return nil
	}
	err := k.withKernel(func() error { return k.kernel.keep(ip) })
	if err == nil {
		k.borrowed.Delete(ip)
	}
	return err
}

func (k *kernel) borrow(ip netip.Addr, until clock.Boot) (passes clock.Boot, err error) {
	if k.loans[ip] == nil {
		k.loans[ip] = &deadline{mark: markBytes(newMark())}
	}
	loan := k.loans[ip]
	err = k.notify(func() (err error) {
		if err = k.send(k.familyOf(ip).borrowing(k.mark, ip, loan.mark)); err == nil {
			passes, err = k.allowUntil(loan, until)
		}
		return err
	})
	return passes, err
}

func (k *kernel) borrowedKey(ip netip.Addr) []byte { return slices.Concat(k.mark, ip.AsSlice()) }

func (k *kernel) noteBorrowed(ip netip.Addr) error {
	return k.replace(k.familyOf(ip).borrowed, nftables.SetElement{Key: k.borrowedKey(ip), Val: k.loans[ip].mark, Timeout: borrowedFor})
}

func (k *kernel) keep(ip netip.Addr) error {
	if k.loans[ip] == nil {
		return nil
	}
	err := k.change(func() error { // Deleting what is absent would fail.
		return errors.Join(k.noteBorrowed(ip), k.conn.SetDeleteElements(k.familyOf(ip).borrowed, []nftables.SetElement{{Key: k.borrowedKey(ip)}}))
	})
	if err == nil {
		delete(k.loans, ip)
	}
	return err
}

// loanMarks each put the mark of a packet's loan in register, and match only if it has one.
func (r ruleset) loanMarks() (v4, v6, arp []expr.Any) {
	return append(hasByte(0, 0x45), r.v4.loadLoanMark(ipv4.sourceAt)...), r.v6.loadLoanMark(ipv6.sourceAt),
		append(hasEtherType(unix.ETH_P_ARP), r.v4.loadLoanMark(arpSourceAt)...)
}

func (f family) loadLoanMark(sourceAt uint32) []expr.Any {
	return []expr.Any{
		&expr.Meta{Key: expr.MetaKeyMARK, Register: register},
		&expr.Payload{DestRegister: nextRegister, Base: expr.PayloadBaseNetworkHeader, Offset: sourceAt, Len: f.address.Bytes},
		&expr.Lookup{SourceRegister: register, DestRegister: register, IsDestRegSet: true, SetName: f.borrowed.Name, SetID: f.borrowed.ID},
	}
}

func checkLoan(loanMark []expr.Any) []expr.Any {
	return slices.Concat(loanMark, []expr.Any{&expr.Verdict{Kind: expr.VerdictJump, Chain: loansChain}})
}

// swapForLoans checks the sender's own lease, and then gives the packet the mark of its loan, for the gate to check in turn.
func (r ruleset) swapForLoans(loanMarks ...[]expr.Any) [][]expr.Any {
	own := []expr.Any{&expr.Meta{Key: expr.MetaKeyMARK, Register: register}}
	drop := func(set *nftables.Set, unlessIn bool) []expr.Any {
		return []expr.Any{&expr.Lookup{SourceRegister: register, SetName: set.Name, SetID: set.ID, Invert: unlessIn}, &expr.Verdict{Kind: expr.VerdictDrop}}
	}
	rules := [][]expr.Any{slices.Concat(own, drop(r.leased, true)), slices.Concat(own, drop(r.barred, false)), slices.Concat(own, loadSlot(), drop(r.slots, true))}
	for _, loanMark := range loanMarks {
		rules = append(rules, slices.Concat(loanMark, []expr.Any{&expr.Meta{Key: expr.MetaKeyMARK, SourceRegister: true, Register: register}}))
	}
	return rules
}
