// Package queue passes items from any goroutine to one that takes them in batches. Unlike a channel, a queue
// costs no memory for its bound, and each sender chooses its own.
package queue

import (
	"math"
	"sync"
)

// NoLimit is for items whose number is bounded elsewhere.
const NoLimit = math.MaxInt

// Queue keeps the order in which items were added.
type Queue[T any] struct {
	wake chan struct{}

	mu      sync.Mutex
	waiting []T
	closed  bool
}

// New returns an empty queue.
func New[T any]() *Queue[T] { return &Queue[T]{wake: make(chan struct{}, 1)} }

// Add never blocks. It drops the item and returns false when limit items already wait, or after Close.
func (q *Queue[T]) Add(item T, limit int) bool {
	defer q.Wake()
	return q.Put(item, limit)
}

// Put is Add without the Wake, which its caller owes.
func (q *Queue[T]) Put(item T, limit int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	accepted := !q.closed && len(q.waiting) < limit
	if accepted {
		q.waiting = append(q.waiting, item)
	}
	return accepted
}

// Wake makes Ready receive.
func (q *Queue[T]) Wake() {
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

// Ready receives once after any number of calls of Add.
func (q *Queue[T]) Ready() <-chan struct{} { return q.wake }

// Take returns all that waits. spare is an earlier batch whose memory the queue may use again, or nil.
func (q *Queue[T]) Take(spare []T) (batch []T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	batch, q.waiting = q.waiting, spare[:0]
	return batch
}

// Close drops what waits.
func (q *Queue[T]) Close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closed, q.waiting = true, nil
}
