package etcd

import (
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
	// A takeover's claims can keep the urgent queue filled for a second, so this much ordinary work rides along.
	riderOps = 128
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

	mu            sync.Mutex
	urgent, usual []submission
	passedOver    bool // Ordinary transactions waited while the last batch, an urgent one, was taken.
	closed        error
}

func newQueue() *queue { return &queue{wake: make(chan struct{}, 1)} }

func (q *queue) push(s submission) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case q.closed != nil:
		return q.closed
	case s.txn.Urgent:
		q.urgent = append(q.urgent, s)
	case len(q.usual) >= maxWaiting:
		refusals.Inc()
		return store.ErrBusy
	default:
		q.usual = append(q.usual, s)
	}
	select {
	case q.wake <- struct{}{}:
	default:
	}
	return nil
}

// take returns the next batch of one of so many servers. An urgent one goes alone, so that nothing lengthens it,
// unless the last did too.
func (q *queue) take(servers int) []submission {
	q.mu.Lock()
	defer q.mu.Unlock()
	b := batch{touched: footprint{}}
	urgent, ops := len(q.urgent) > 0, min(usualBatchOps, clusterOps/max(1, servers))
	if !urgent {
		q.usual = b.fill(q.usual, ops, ops*bytesPerOp)
	} else if q.urgent = b.fill(q.urgent, store.MaxOps, store.MaxBytes); q.passedOver {
		ops = min(riderOps, ops/4)
		q.usual = b.fill(q.usual, ops, ops*bytesPerOp)
	}
	q.passedOver = urgent && len(q.usual) > 0
	return b.taken
}

// close fails what waits and what comes later.
func (q *queue) close(err error) {
	q.mu.Lock()
	waiting := slices.Concat(q.urgent, q.usual)
	q.urgent, q.usual, q.closed = nil, nil, err
	q.mu.Unlock()
	for _, s := range waiting {
		s.done(store.Result{Err: err})
	}
}

// batch is transactions that can apply together. etcd checks all of a batch's conditions before it applies any write.
type batch struct {
	taken   []submission
	touched footprint // By those taken, and by those left for a later batch.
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
		if len(b.taken) > 0 && (ops > maxOps || bytes > maxBytes || len(deferred) == maxDeferred) {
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
