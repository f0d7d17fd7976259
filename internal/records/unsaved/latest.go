package unsaved

import (
	"context"
	"sync"

	"stayline/internal/base/ident"
)

// latest is a queue that keeps only the last file of each call.
type latest struct {
	wake    chan struct{}
	mu      sync.Mutex
	waiting map[ident.CallID]dated
}

func newLatest() *latest {
	return &latest{wake: make(chan struct{}, 1), waiting: map[ident.CallID]dated{}}
}

func (q *latest) put(file dated) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting[file.Call] = file
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

// each takes files until ctx ends, and then those that are left.
func (q *latest) each(ctx context.Context, take func(dated)) {
	for ended := false; !ended; {
		select {
		case <-ctx.Done():
			ended = true
		case <-q.wake:
		}
		q.mu.Lock()
		due := q.waiting
		q.waiting = map[ident.CallID]dated{}
		q.mu.Unlock()
		for _, file := range due {
			take(file)
		}
	}
}
