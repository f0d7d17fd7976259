package transport

import (
	"container/list"
	"sync"

	"golang.org/x/sys/unix"
)

// quota bounds the connections. At the limit the oldest stranger, a connection that has neither registered nor
// made a call, gives way to a new one. A limit for each IP address would shut out a large office instead.
type quota struct {
	limit int

	mu        sync.Mutex
	open      int
	strangers list.List
}

func newQuota(limit int) (*quota, error) {
	if limit > 0 {
		return &quota{limit: limit}, nil
	}
	// The rest of the files are for audio, the store and the other nodes.
	var files unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_NOFILE, &files)
	return &quota{limit: int(min(files.Cur, 1<<20) / 5 * 3)}, err
}

// admit counts a new connection as a stranger, or reports that there is no room.
func (q *quota) admit(c *stream) bool {
	q.mu.Lock()
	var oldest *stream
	if front := q.strangers.Front(); q.open >= q.limit && front != nil {
		oldest = front.Value.(*stream)
		q.uncount(oldest)
	}
	admitted := q.open < q.limit
	if admitted {
		q.open++
		connections.Inc()
		c.counted, c.stranger = true, q.strangers.PushBack(c)
	}
	q.mu.Unlock()
	if oldest != nil {
		oldest.close()
	}
	if oldest != nil || !admitted {
		shed.Inc()
	}
	return admitted
}

func (q *quota) keep(c *stream) {
	q.mu.Lock()
	defer q.mu.Unlock()
	c.kept.Store(true)
	q.unlist(c)
}

func (q *quota) release(c *stream) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.uncount(c)
}

func (q *quota) uncount(c *stream) {
	q.unlist(c)
	if c.counted {
		c.counted = false
		q.open--
		connections.Dec()
	}
}

func (q *quota) unlist(c *stream) {
	if c.stranger != nil {
		q.strangers.Remove(c.stranger)
		c.stranger = nil
	}
}
