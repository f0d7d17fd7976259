package etcd

import (
	"context"
	"errors"
	"sync"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/store"
)

// While a batch is under way, the next leaves overlapAfter later at the earliest. So a quick store gets few and full
// batches, and with a far or slow one nothing waits for two in a row.
const (
	overlapAfter = 4 * time.Millisecond
	mostOverlap  = 32
)

// session has a queue for each kind of transaction, so that a takeover's wait for no others.
type session struct {
	writes, urgentWrites, reads, urgentReads, nearReads *queue
}

// Session implements store.Client.
func (c *Client) Session(ctx context.Context, writer ident.Incarnation) store.Session {
	s := &session{writes: newQueue(), urgentWrites: newQueue(), reads: newQueue(), urgentReads: newQueue(), nearReads: newQueue()}
	g := guard{writer: store.WriterKey(writer), counted: true, receipt: newReceiptKey(), number: 1}
	go s.writes.serve(ctx, c.servers.Load, 1, func(txns []store.Txn) []store.Result {
		results := c.write(ctx, g, txns)
		if results[0].Rev != 0 {
			g.number++
		}
		return results
	})
	alone := func() int32 { return 1 } // Urgent writes are few, and reads do not pass through the log.
	go s.urgentWrites.serve(ctx, alone, mostOverlap, func(txns []store.Txn) []store.Result {
		return c.write(ctx, guard{writer: store.WriterKey(writer), receipt: newReceiptKey(), number: 1}, txns)
	})
	for _, reads := range []*queue{s.reads, s.urgentReads, s.nearReads} {
		go reads.serve(ctx, alone, mostOverlap, func(txns []store.Txn) []store.Result { return c.read(ctx, txns, 0) })
	}
	return s
}

// ShareWith says how many servers write to the store.
func (c *Client) ShareWith(servers int) { c.servers.Store(int32(servers)) }

func (s *session) Submit(txn store.Txn, done func(store.Result)) {
	q := s.reads
	switch {
	case len(txn.Then) > 0 && txn.Urgent:
		q = s.urgentWrites
	case len(txn.Then) > 0:
		q = s.writes
	case txn.AtLeast != 0:
		q = s.nearReads
	case txn.Urgent:
		q = s.urgentReads
	}
	err := txn.Check()
	if err == nil {
		err = q.push(submission{txn, done})
	}
	if err != nil {
		done(store.Result{Err: err})
	}
}

func (q *queue) serve(ctx context.Context, servers func() int32, mostFlying int, run func([]store.Txn) []store.Result) {
	var flights sync.WaitGroup
	defer q.close(store.ErrClosed)
	defer flights.Wait()
	for ctx.Err() == nil {
		b := q.take(int(servers()), mostFlying)
		if b == nil {
			select {
			case <-ctx.Done():
			case <-q.wake:
			}
			continue
		}
		landed := make(chan struct{})
		flights.Go(func() {
			defer close(landed)
			q.fly(ctx, b, run)
		})
		select {
		case <-landed:
		case <-time.After(overlapAfter):
		}
	}
}

func (q *queue) fly(ctx context.Context, b *batch, run func([]store.Txn) []store.Result) {
	defer q.land(b)
	txns := make([]store.Txn, len(b.taken))
	for i, s := range b.taken {
		txns[i] = s.txn
	}
	results := run(txns)
	for i, result := range results {
		if result.Err != nil && ctx.Err() != nil {
			result = store.Result{Err: store.ErrClosed}
		}
		b.taken[i].done(result)
	}
	if errors.Is(results[0].Err, store.ErrFenced) {
		q.close(store.ErrFenced)
	}
}
