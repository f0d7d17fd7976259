package etcd

import (
	"slices"
	"sync"

	"stayline/internal/store"
)

const (
	// maxWaiting bounds a queue's ordinary transactions. Past it they are refused with store.ErrBusy.
	maxWaiting = 65_536
	// Ordinary batches stay small, because another server's fence waits behind each in the Raft log.
	usualBatchOps   = 1024
	usualBatchBytes = 512 << 10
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

// take returns the next batch. Urgent transactions go alone, so that nothing lengthens their batch.
func (q *queue) take() []submission {
	q.mu.Lock()
	defer q.mu.Unlock()
	var batch []submission
	if len(q.urgent) > 0 {
		batch, q.urgent = independent(q.urgent, store.MaxOps, store.MaxBytes)
	} else {
		batch, q.usual = independent(q.usual, usualBatchOps, usualBatchBytes)
	}
	return batch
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

// independent splits off the transactions that touch no key which an earlier one writes, and write no key
// which an earlier one touches. etcd checks all of a batch's conditions before it applies any write.
func independent(waiting []submission, maxOps, maxBytes int) (batch, rest []submission) {
	var (
		deferred []submission
		earlier  = footprint{}
		seen     int
	)
	for _, s := range waiting {
		ops, bytes := s.txn.Size()
		if len(batch) > 0 && (ops > maxOps || bytes > maxBytes || len(deferred) == maxDeferred) {
			break
		}
		seen++
		if earlier.conflicts(s.txn) {
			deferred = append(deferred, s)
		} else {
			batch, maxOps, maxBytes = append(batch, s), maxOps-ops, maxBytes-bytes
		}
		earlier.add(s.txn)
	}
	clear(waiting[:seen])
	rest = waiting[seen-len(deferred):]
	copy(rest, deferred)
	return batch, rest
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
