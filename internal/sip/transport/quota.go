package transport

import (
	"cmp"
	"container/list"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/inet"
	"stayline/internal/sip/connection"
	"stayline/internal/sip/recent"
)

const (
	// expectTime is how long after a call missed a connection one from the same IP address may be that phone's.
	expectTime = 5 * time.Second
	// callTime is how long a message of a call protects its connection.
	callTime = time.Minute
	// strangerTime is how long a connection in a crowd has to register.
	strangerTime = 2 * messageTimeout
	// Idle phones are probed at most every probeEvery. One that answers none of the kernel's probes in deadAfter may give way.
	probeEvery, deadAfter = 25 * time.Second, 3 * time.Second
)

// quota bounds the connections. At the limit a dead one gives way to a new one, or else the oldest stranger, a
// connection that has neither registered nor made a call. A limit for each IP address would shut out a large office instead.
// An idle phone gives way only to one that a call is waiting for: else each would reconnect and oust the next.
type quota struct {
	limit int

	mu sync.Mutex
	// In each list the front gives way first. The kept are in order of their last call.
	strangers, kept list.List
	expected        *recent.Map[netip.Addr, time.Time]
	bySource        map[netip.Addr]int // Counts the strangers.
	// probed are the idle phones that were probed when strangers last took half of the free room.
	probed   []*stream
	probedAt time.Time
}

func newQuota(limit int) (*quota, error) {
	q := &quota{limit: limit, expected: recent.New[netip.Addr, time.Time](1 << 14), bySource: map[netip.Addr]int{}}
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
	t, needed := c.site.t, c.dialled || q.expects(c.flow.Remote.Addr())
	known, crowded, excused := needed || ask(c, (*connection.Machine).Standing) != connection.Stranger, !t.connecting.empty(), t.excusesPeers()
	q.mu.Lock()
	var ousted *stream
	if q.room() <= 0 {
		if !excused {
			ousted = q.dead()
		}
		if ousted = cmp.Or(ousted, q.oldestStranger(c, known || !crowded)); ousted == nil && needed {
			ousted = q.idlePhone()
		}
		if ousted != nil {
			q.uncount(ousted)
		}
	}
	admitted := q.room() > 0
	if admitted {
		connections.Inc()
		if c.rank, c.countedAt = &q.kept, time.Now(); !known {
			c.rank = &q.strangers
			q.bySource[sourceOf(c)]++
		}
		c.place = c.rank.PushBack(c)
	}
	if q.strangers.Len() >= q.room() && time.Since(q.probedAt) > probeEvery {
		q.probePhones(t)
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

func (q *quota) room() int { return q.limit - q.strangers.Len() - q.kept.Len() }

func sourceOf(c *stream) netip.Addr { return inet.Source(c.flow.Remote.Addr()) }

// probePhones finds the connections that rebooted phones have left. The probe draws a reset from most of them at once.
func (q *quota) probePhones(t *Transport) {
	var idle []*stream
	for e := q.kept.Front(); e != nil; e = e.Next() {
		if c := e.Value.(*stream); c.idle() {
			idle = append(idle, c)
		}
	}
	q.probed, q.probedAt = idle, time.Now()
	t.group.Go(func() {
		for _, c := range idle {
			c.mu.Lock()
			c.watch.probe(false)
			c.mu.Unlock()
		}
	})
}

// idle is called under the quota's lock.
func (c *stream) idle() bool { return time.Since(c.calledAt) > callTime }

func (c *stream) unanswered() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.state.Probing() {
		return 0
	}
	return c.state.Unanswered(clock.BootNow(), c.wire.info().Segs_in)
}

// dead returns an idle phone's connection that has not answered its probe, or nil.
func (q *quota) dead() *stream {
	for len(q.probed) > 0 && time.Since(q.probedAt) > deadAfter+connection.WatchEvery {
		c := q.probed[0]
		q.probed = q.probed[1:]
		if c.place != nil && c.idle() && c.unanswered() >= deadAfter {
			return c
		}
	}
	return nil
}

// oldestStranger returns it if it is to give way to the newcomer, or nil. In a crowd it is the nearest to registering, so there
// it does only if it has had its time, or its source has more strangers than the newcomer's would.
func (q *quota) oldestStranger(newcomer *stream, always bool) *stream {
	if q.strangers.Len() == 0 {
		return nil
	}
	c := q.strangers.Front().Value.(*stream)
	if always || time.Since(c.countedAt) > strangerTime || q.bySource[sourceOf(c)] > q.bySource[sourceOf(newcomer)]+1 {
		return c
	}
	return nil
}

func (q *quota) idlePhone() *stream {
	if c := q.kept.Front().Value.(*stream); c.idle() {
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
		q.unlist(c)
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
		q.unlist(c)
		c.place = nil
		connections.Dec()
	}
}

func (q *quota) unlist(c *stream) {
	if c.rank.Remove(c.place); c.rank != &q.strangers {
		return
	}
	if q.bySource[sourceOf(c)]--; q.bySource[sourceOf(c)] == 0 {
		delete(q.bySource, sourceOf(c))
	}
}
