package delivery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/ledger/notes"
	"stayline/internal/ledger/outbox"
)

// A member that tries an item keeps putting it off by claimTime. If it dies, another then goes on.
const claimTime, renewEvery = 30 * time.Second, 5 * time.Second

// slowTry is how long a try may take before it counts as a trouble.
const slowTry = time.Minute

// claim is a member's hold on an item.
type claim struct {
	*sender
	// forms has the item as it may be stored, the latest last. A write that has failed may have been applied all the same.
	forms []outbox.Item
}

func (s *sender) claim(ctx context.Context, item outbox.Item) (_ *claim, won bool) {
	claimed := outbox.Item{About: item.About, Tries: item.Tries + 1, Due: s.Now().Add(claimTime)}
	won, _ = s.commit(ctx, s.box.Replace(item, claimed)) // If the ledger fails, a later round tries again.
	return &claim{s, []outbox.Item{claimed}}, won
}

func (c *claim) putOff(by time.Duration) outbox.Item {
	next := c.forms[0]
	next.Due = c.Now().Add(by)
	return next
}

func (c *claim) replacing(next outbox.Item) func(outbox.Item) notes.Txn {
	return func(stored outbox.Item) notes.Txn { return c.box.Replace(stored, next) }
}

func (c *claim) change(ctx context.Context, how func(outbox.Item) notes.Txn) (done bool, _ error) {
	var txns []notes.Txn
	for _, stored := range c.forms {
		txns = append(txns, how(stored))
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	results, err := c.Mailboxes.Commit(ctx, txns...)
	return slices.ContainsFunc(results, func(r notes.Result) bool { return r.Done }), err
}

// during renews the claim until some work has ended. The work goes on if that fails, since the receiver may have the item already.
func (c *claim) during(ctx context.Context, work func() error) error {
	outcome := make(chan error)
	go func() { outcome <- c.guard(work) }()
	for began := c.Now(); ; {
		select {
		case err := <-outcome:
			return err
		case <-time.After(pollEvery):
		}
		if took := c.Now().Sub(began); took > slowTry {
			c.Troubles.Raise(c.trouble, fmt.Sprintf("a receiver has not answered for %v", took.Round(time.Second)))
		}
		if next := c.putOff(claimTime); next.Due.Sub(c.forms[len(c.forms)-1].Due) >= renewEvery {
			if done, _ := c.change(ctx, c.replacing(next)); done {
				c.forms = nil
			}
			c.forms = append(c.forms, next)
		}
	}
}

// end stores the outcome, through any outage of the ledger.
func (c *claim) end(ctx context.Context, outcome func(outbox.Item) notes.Txn) {
	for {
		if _, err := c.change(ctx, outcome); err == nil || !clock.Pause(ctx, pollEvery) {
			return
		}
	}
}
