// Package spare lends the memory that a piece of work needs only while it runs, so that it makes no garbage.
package spare

import "sync"

// Pool lends zero values to any goroutine. Its zero value is ready.
type Pool[T any] struct{ pool sync.Pool }

// Get returns a zero value. One that is never put back is collected like any other.
func (p *Pool[T]) Get() *T {
	if value, found := p.pool.Get().(*T); found {
		return value
	}
	return new(T)
}

// Put takes back a value to which nothing points any more. It clears it, so the pool keeps nothing else alive.
func (p *Pool[T]) Put(value *T) {
	var zero T
	*value = zero
	p.pool.Put(value)
}
