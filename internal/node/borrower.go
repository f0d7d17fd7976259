package node

import (
	"context"
	"log/slog"
	"net/netip"
	"sync"

	"stayline/internal/base/clock"
	"stayline/internal/base/queue"
)

// borrower sets the ends of a standby's loans. A loan grows up to 50 times a second, and each step waits for the kernel.
// A starved server cannot keep up with that, so the loop waits only for the first, and steps that have been overtaken are
// skipped (journal/bugs/starved-standby-does-nothing-else.md).
type borrower struct {
	set func(ip netip.Addr, until clock.Boot) error
	// grown has each loan once whose end is yet to be set.
	grown *queue.Queue[*borrowed]
	loans map[netip.Addr]*borrowed // Only the loop uses it.
}

type borrowed struct {
	ip netip.Addr
	// next has room for one end, the newest.
	next chan clock.Boot

	setting sync.Mutex
	over    bool
}

func newBorrower(set func(netip.Addr, clock.Boot) error) *borrower {
	return &borrower{set: set, grown: queue.New[*borrowed](), loans: map[netip.Addr]*borrowed{}}
}

// borrow begins a loan or extends it. It is called on the loop.
func (b *borrower) borrow(ip netip.Addr, until clock.Boot) error {
	loan := b.loans[ip]
	if loan == nil {
		err := b.set(ip, until)
		if err == nil {
			b.loans[ip] = &borrowed{ip: ip, next: make(chan clock.Boot, 1)}
		}
		return err
	}
	select {
	case <-loan.next:
	default:
		defer b.grown.Add(loan, queue.NoLimit)
	}
	loan.next <- until
	return nil
}

// end returns once no more of the loan's ends will be set. It is called on the loop.
func (b *borrower) end(ip netip.Addr) {
	if loan := b.loans[ip]; loan != nil {
		delete(b.loans, ip)
		loan.setting.Lock()
		defer loan.setting.Unlock()
		loan.over = true
	}
}

func (b *borrower) run(ctx context.Context, log *slog.Logger) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-b.grown.Ready():
		}
		for _, loan := range b.grown.Take(nil) {
			if err := b.extend(ctx, loan); err != nil {
				log.Warn("cannot extend the loan of an address", "address", loan.ip, "error", err)
			}
		}
	}
}

func (b *borrower) extend(ctx context.Context, loan *borrowed) error {
	until := <-loan.next
	loan.setting.Lock()
	defer loan.setting.Unlock()
	if stopped := ctx.Err() != nil; loan.over || stopped {
		return nil
	}
	return b.set(loan.ip, until)
}
