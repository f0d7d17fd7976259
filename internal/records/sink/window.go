package sink

import (
	"sync"
	"time"
)

// leastWindow fits the shortest listen queue that is in common use.
const leastWindow = 4

// window bounds the requests in flight to a receiver that takes one on each connection. If that serves them in turn, more
// would only overflow its listen queue. A connection that is given up there can leave it waiting for a request for good.
type window struct {
	mu             sync.Mutex
	freed          sync.Cond
	inFlight, more int
	quickest       time.Duration
}

func newWindow() *window {
	w := &window{}
	w.freed.L = &w.mu
	return w
}

func (w *window) enter() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.inFlight >= leastWindow+w.more {
		w.freed.Wait()
	}
	w.inFlight++
}

func (w *window) leave() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.inFlight--
	w.freed.Broadcast()
}

// answered widens the window unless the request seems to have waited for those before it.
func (w *window) answered(took time.Duration, closes bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.quickest == 0 || took < w.quickest || w.inFlight == 1 {
		w.quickest = took
	}
	switch {
	case !closes:
		w.more = webhookParallel - leastWindow
	case took < w.quickest*time.Duration(w.inFlight)/2:
		w.more = min(w.more+1, webhookParallel-leastWindow)
	default:
		w.more = max(w.more-1, 0)
	}
}
