package etcd

import (
	"cmp"
	"slices"
	"sync"

	"stayline/internal/store"
)

const (
	// maxWaiting bounds a queue's ordinary transactions. Past it they are refused with store.ErrBusy.
	maxWaiting = 65_536
	// Ordinary batches stay small, because a fence waits in the Raft log behind one from every server. So they
	// share clusterOps, which a member applies in some 150 ms.
	usualBatchOps = 1024
	clusterOps    = 8192
	bytesPerOp    = 512
	// maxDeferred bounds the search for transactions that can join a batch.
	maxDeferred = 1024
)

type submission struct {
	txn  store.Txn
	done func(store.Result)
}

// queue holds transactions until they can join a batch.
type queue struct {
	wake chan struct{}

	mu      sync.Mutex
	waiting []submission
	flying  []*batch // Taken, and not landed yet.
	closed  error
}

func newQueue() *queue { return &queue{wake: make(chan struct{}, 1)} }

func (q *queue) push(s submission) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case q.closed != nil:
		return q.closed
	case !s.txn.Urgent && len(q.waiting) >= maxWaiting:
		refusals.Inc()
		return store.ErrBusy
	}
	q.waiting = append(q.waiting, s)
	q.signal()
	return nil
}

func (q *queue) signal() {
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

// take returns the next batch of one of so many servers, or nil. It may apply before or after those in flight, and
// there are at most so many of these.
func (q *queue) take(servers, mostFlying int) *batch {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == 0 || len(q.flying) >= mostFlying {
		return nil
	}
	b := &batch{touched: footprint{}}
	for _, other := range q.flying {
		for _, s := range other.taken {
			if len(s.txn.Then) > 0 {
				b.touched.add(s.txn)
			}
		}
	}
	ops := min(usualBatchOps, clusterOps/max(1, servers))
	bytes := ops * bytesPerOp
	if q.waiting[0].txn.Urgent {
		ops, bytes = store.MaxOps, store.MaxBytes
	}
	if q.waiting = b.fill(q.waiting, ops, bytes); len(b.taken) == 0 {
		return nil
	}
	q.flying = append(q.flying, b)
	return b
}

// land lets the transactions go that wait for a batch.
func (q *queue) land(b *batch) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.flying = slices.DeleteFunc(q.flying, func(other *batch) bool { return other == b })
	q.signal()
}

// close fails what waits and what comes later, with the first error that it is given.
func (q *queue) close(err error) {
	q.mu.Lock()
	waiting := q.waiting
	q.waiting, q.closed = nil, cmp.Or(q.closed, err)
	q.mu.Unlock()
	for _, s := range waiting {
		s.done(store.Result{Err: err})
	}
}

// batch is transactions that can apply together. etcd checks all of a batch's conditions before it applies any write.
type batch struct {
	taken   []submission
	touched footprint // By those taken or in flight, and by those left for a later batch.
}

// fill takes the transactions that touch no key which an earlier one writes, and write no key which an earlier
// one touches. Only a batch's first may pass the limits.
func (b *batch) fill(waiting []submission, maxOps, maxBytes int) (rest []submission) {
	var (
		deferred []submission
		seen     int
	)
	for _, s := range waiting {
		ops, bytes := s.txn.Size()
		if len(b.taken) > 0 && (ops > maxOps || bytes > maxBytes) || len(deferred) == maxDeferred {
			break
		}
		seen++
		if b.touched.conflicts(s.txn) {
			deferred = append(deferred, s)
		} else {
			b.taken, maxOps, maxBytes = append(b.taken, s), maxOps-ops, maxBytes-bytes
		}
		b.touched.add(s.txn)
	}
	clear(waiting[:seen])
	rest = waiting[seen-len(deferred):]
	copy(rest, deferred)
	return rest
}

// footprint holds the keys that transactions touch, and whether one of them writes each.
type footprint map[string]bool

func (f footprint) touch(key string) {
	if !f[key] {
		f[key] = false
	}
}

func (f footprint) add(txn store.Txn) {
	for _, cond := range txn.If {
		f.touch(cond.Key)
	}
	for _, query := range txn.Reads {
		f.touch(query.Key)
	}
	for _, op := range txn.Then {
		f[op.Key] = true
	}
}

func (f footprint) conflicts(txn store.Txn) bool {
	for _, cond := range txn.If {
		if f[cond.Key] {
			return true
		}
	}
	for _, op := range txn.Then {
		if _, touched := f[op.Key]; touched {
			return true
		}
	}
	return false
}
