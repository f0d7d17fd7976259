package etcd

import (
	"context"
	"errors"

	"stayline/internal/base/ident"
	"stayline/internal/store"
)

// session has one batch in flight for each of its queues. Reads need no order, so a takeover's do not
// wait for the others.
type session struct {
	writes, reads, urgentReads, nearReads *queue
}

// Session implements store.Client.
func (c *Client) Session(ctx context.Context, writer ident.Incarnation) store.Session {
	s := &session{writes: newQueue(), reads: newQueue(), urgentReads: newQueue(), nearReads: newQueue()}
	g := guard{counter: store.WriterKey(writer), receipt: newReceiptKey(), number: 1}
	go s.writes.serve(ctx, c.servers.Load, func(txns []store.Txn) []store.Result {
		results := c.write(ctx, g, txns)
		if results[0].Rev != 0 {
			g.number++
		}
		return results
	})
	read := func(txns []store.Txn) []store.Result { return c.read(ctx, txns, 0) }
	alone := func() int32 { return 1 } // Reads do not pass through the log.
	go s.reads.serve(ctx, alone, read)
	go s.urgentReads.serve(ctx, alone, read)
	go s.nearReads.serve(ctx, alone, read)
	return s
}

// ShareWith says how many servers write to the store.
func (c *Client) ShareWith(servers int) { c.servers.Store(int32(servers)) }

func (s *session) Submit(txn store.Txn, done func(store.Result)) {
	q := s.reads
	switch {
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

func (q *queue) serve(ctx context.Context, servers func() int32, run func([]store.Txn) []store.Result) {
	for ctx.Err() == nil {
		batch := q.take(int(servers()))
		if len(batch) == 0 {
			select {
			case <-ctx.Done():
			case <-q.wake:
			}
			continue
		}
		txns := make([]store.Txn, len(batch))
		for i, s := range batch {
			txns[i] = s.txn
		}
		results := run(txns)
		for i, result := range results {
			if result.Err != nil && ctx.Err() != nil {
				result = store.Result{Err: store.ErrClosed}
			}
			batch[i].done(result)
		}
		if errors.Is(results[0].Err, store.ErrFenced) {
			q.close(store.ErrFenced)
			return
		}
	}
	q.close(store.ErrClosed)
}
