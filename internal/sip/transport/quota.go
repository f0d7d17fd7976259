package transport

import (
	"container/list"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/sip/connection"
	"stayline/internal/sip/recent"
)

const (
	// expectTime is how long after a call missed a connection one from the same IP address may be that phone's.
	expectTime = 5 * time.Second
	// callTime is how long a message of a call protects its connection.
	callTime = time.Minute
)

// quota bounds the connections. At the limit the oldest stranger, a connection that has neither registered nor
// made a call, gives way to a new one. A limit for each IP address would shut out a large office instead.
// An idle phone gives way only to one that a call is waiting for: else each would reconnect and oust the next.
type quota struct {
	limit int

	mu sync.Mutex
	// In each list the front gives way first. The kept are in order of their last call.
	strangers, kept list.List
	expected        *recent.Map[netip.Addr, time.Time]
}

func newQuota(limit int) (*quota, error) {
	q := &quota{limit: limit, expected: recent.New[netip.Addr, time.Time](1 << 14)}
	if limit > 0 {
		return q, nil
	}
	// The rest of the files are for audio, the store and the other nodes.
	var files unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_NOFILE, &files)
	q.limit = int(min(files.Cur, 1<<20) / 5 * 3)
	return q, err
}

// expect says that a call is waiting for a phone at that address to reconnect.
func (q *quota) expect(ip netip.Addr) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.expected.Put(ip, time.Now())
}

func (q *quota) expects(ip netip.Addr) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	since, _ := q.expected.Get(ip)
	return time.Since(since) < expectTime
}

// admit counts a new connection, or reports that there is no room.
func (q *quota) admit(c *stream) bool {
	needed := c.dialled || q.expects(c.flow.Remote.Addr())
	q.mu.Lock()
	var ousted *stream
	if q.full() {
		if ousted = q.leastNeeded(needed); ousted != nil {
			q.uncount(ousted)
		}
	}
	admitted := !q.full()
	if admitted {
		connections.Inc()
		if c.rank = &q.strangers; needed || ask(c, (*connection.Machine).Standing) != connection.Stranger {
			c.rank = &q.kept
		}
		c.place = c.rank.PushBack(c)
	}
	q.mu.Unlock()
	if ousted != nil {
		ousted.close()
	}
	if ousted != nil || !admitted {
		shed.Inc()
	}
	return admitted
}

func (q *quota) full() bool { return q.strangers.Len()+q.kept.Len() >= q.limit }

func (q *quota) leastNeeded(orIdlePhone bool) *stream {
	if front := q.strangers.Front(); front != nil {
		return front.Value.(*stream)
	}
	if c := q.kept.Front().Value.(*stream); orIdlePhone && time.Since(c.calledAt) > callTime {
		return c
	}
	return nil
}

// keep says that the connection is a phone's.
func (q *quota) keep(c *stream) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.promote(c)
}

// called says that the connection serves a call.
func (q *quota) called(c *stream) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.promote(c); c.place != nil {
		c.calledAt = time.Now()
		q.kept.MoveToBack(c.place)
	}
}

func (q *quota) promote(c *stream) {
	if c.place != nil && c.rank == &q.strangers {
		q.strangers.Remove(c.place)
		c.rank, c.place = &q.kept, q.kept.PushFront(c)
	}
}

func (q *quota) release(c *stream) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.uncount(c)
}

func (q *quota) uncount(c *stream) {
	if c.place != nil {
		c.rank.Remove(c.place)
		c.place = nil
		connections.Dec()
	}
}
