package loop

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// A loop is behind while it works through a batch of at least behindAt functions.
	behindAt = 48
	// Waking a helper costs as much as a few pieces of work, so each is woken for perHelper of them.
	perHelper  = 6
	maxHelpers = 7
)

// crew lends a loop the other cores. Its goroutines last, and so keep the stacks that they have grown.
type crew struct {
	size int
	jobs chan *job
}

type job struct {
	count   int64
	do      func(i int)
	next    atomic.Int64
	pending sync.WaitGroup
}

// newCrew leaves a core for reading and sending. On two cores a helper would only take that one.
func newCrew() crew {
	size := max(0, min(runtime.NumCPU()-2, maxHelpers))
	return crew{size: size, jobs: make(chan *job, size)}
}

func (c crew) help(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case j := <-c.jobs:
			j.work()
		}
	}
}

func (j *job) work() {
	for i := j.next.Add(1); i <= j.count; i = j.next.Add(1) {
		j.do(int(i - 1))
		j.pending.Done()
	}
}

// Behind implements Loop.
func (l *Real) Behind() bool { return l.crew.size > 0 && l.batchSize >= behindAt }

// Each implements Loop. The loop works too, and never waits for a helper to begin.
func (l *Real) Each(n int, f func(i int)) {
	j := &job{count: int64(n), do: f}
	j.pending.Add(n)
	for range min(l.crew.size, n/perHelper) {
		select {
		case l.crew.jobs <- j:
		default:
		}
	}
	j.work()
	j.pending.Wait()
}
