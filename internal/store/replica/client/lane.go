package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"stayline/internal/store/replica/wire"
)

const (
	// A lane counts silence in ticks, so that time in which this process did not run is no evidence.
	tick = 10 * time.Millisecond
	// leastPatience is how long a member may be silent on a connection with requests, beyond the way there and back.
	// It doubles with each connection that brings no answer.
	leastPatience = 3 * wire.BeatEvery
	mostPatience  = time.Second
	// Every relayEvery'th such connection goes through a follower, and every other if the leader is silent to the root's client too.
	relayEvery = 3
	// A way round a silent leader is kept for leastDetour, so that a link which flaps is not tried each time.
	leastDetour = 2 * time.Second
)

type request struct {
	ctx   context.Context
	frame wire.Frame
	done  func([]byte, error)
	began time.Time
}

// way is how a lane reaches the leader.
type way int

const (
	direct way = iota
	relayed
	detour // Relayed, until the leader is prompt again.
)

// trips allows a follower the three round trips of its own connection to the leader.
func (w way) trips(c *conn) time.Duration {
	if w == direct {
		return c.trip()
	}
	return c.trip() + c.handshake
}

// lane sends requests in order. On each new connection it begins again with the oldest that is unanswered.
type lane struct {
	pool       *pool
	busy       chan struct{} // A request has come to an empty lane.
	delivering sync.Mutex    // Keeps results in order across connections.

	mu         sync.Mutex
	pending    []request // In order of ID.
	lastID     uint64
	conn       *conn // nil between connections.
	failures   int   // Tries since the last answer.
	answeredAt time.Time
	closed     bool
}

func newLane(p *pool, lastID uint64) *lane {
	return &lane{pool: p, lastID: lastID, busy: make(chan struct{}, 1)}
}

// behind is what the leader last said, if that is recent.
func (l *lane) behind() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn == nil || len(l.pending) == 0 && time.Since(l.answeredAt) > time.Second {
		return 0
	}
	return l.conn.paced().Behind
}

func (l *lane) submit(ctx context.Context, frame wire.Frame, done func([]byte, error)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	// An earlier batch under an ended ctx may have been dropped, and this one must not pass it.
	if l.closed || ctx.Err() != nil {
		go done(nil, cmp.Or(ctx.Err(), ErrClosed))
		return
	}
	l.lastID++
	frame.ID = l.lastID
	l.pending = append(l.pending, request{ctx, frame, done, time.Now()})
	if l.conn != nil {
		l.conn.outbox.Add(frame)
	}
	if len(l.pending) == 1 {
		select {
		case l.busy <- struct{}{}:
		default:
		}
	}
}

func (l *lane) answer(frame wire.Frame) {
	l.delivering.Lock()
	defer l.delivering.Unlock()
	l.mu.Lock()
	i, found := slices.BinarySearchFunc(l.pending, frame.ID, func(r request, id uint64) int { return cmp.Compare(r.frame.ID, id) })
	if !found {
		l.mu.Unlock()
		return
	}
	r := l.pending[i]
	l.pending, l.failures, l.answeredAt = slices.Delete(l.pending, i, i+1), 0, time.Now()
	l.mu.Unlock()
	if r.frame.Kind != wire.Read {
		commitSeconds.Observe(time.Since(r.began).Seconds())
	}
	r.done(frame.Body, nil)
}

// sweep fails the requests that nobody waits for, and reports whether any are left.
func (l *lane) sweep() (waiting bool) {
	var ended []request
	l.mu.Lock()
	l.pending = slices.DeleteFunc(l.pending, func(r request) bool {
		over := l.closed || r.ctx.Err() != nil
		if over {
			ended = append(ended, r)
		}
		return over
	})
	waiting = len(l.pending) > 0
	l.mu.Unlock()
	for _, r := range ended {
		r.done(nil, cmp.Or(r.ctx.Err(), ErrClosed))
	}
	return waiting
}

func (l *lane) attach(c *conn, way way) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn = c; c == nil {
		return
	}
	if l.lastID&wire.Paced != 0 {
		c.MarkBulk()
	}
	if way != direct {
		c.outbox.Add(wire.Frame{Kind: wire.Relay})
	}
	for _, r := range l.pending {
		c.outbox.Add(r.frame)
	}
}

func (l *lane) run(ctx context.Context) {
	for before := (wire.Leadership{}); ctx.Err() == nil; {
		known, _ := l.pool.leadership()
		l.mu.Lock()
		if l.failures++; known != before {
			before, l.failures = known, 0
		}
		failures := l.failures
		l.mu.Unlock()
		way := direct
		if failures%2 == 1 && !l.pool.prompt(known.Leader) {
			way = detour
		} else if failures%relayEvery == relayEvery-1 {
			way = relayed
		}
		l.try(ctx, known, way, min(leastPatience<<min(max(failures-1, 0), 5), mostPatience))
	}
	l.mu.Lock()
	l.closed = true
	l.mu.Unlock()
	l.sweep()
}

// try uses one connection, until that ends or falls silent or another member leads.
func (l *lane) try(ctx context.Context, known wire.Leadership, way way, patience time.Duration) {
	var (
		c        *conn
		ended    <-chan struct{}
		progress uint64
		silence  time.Duration
		began    = time.Now()
		ticker   = time.NewTicker(tick)
		busy     chan struct{} // nil while the ticker runs.
	)
	defer ticker.Stop()
	for {
		now, changed := l.pool.leadership()
		if now != known {
			return
		}
		if c == nil {
			if c = l.pool.take(l, known, way != direct); c != nil {
				defer c.end()
				defer l.attach(nil, direct)
				l.attach(c, way)
				ended, silence = c.ctx.Done(), 0
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-ended:
			return
		case <-changed:
		case <-busy:
			ticker.Reset(tick)
			busy, silence = nil, 0
		case <-ticker.C:
			silence += tick
			switch {
			case !l.sweep():
				ticker.Stop()
				busy = l.busy
			case c == nil && silence > patience:
				return
			case c == nil:
			case way == detour && time.Since(began) > leastDetour && l.pool.prompt(known.Leader):
				return
			case c.Progress() != progress:
				if progress, silence = c.Progress(), 0; l.answering() {
					patience = leastPatience
				}
			case c.overdue(silence) > patience+way.trips(c):
				resends.Inc()
				return
			case c.overdue(silence)-tick <= c.trip()+wire.BeatEvery && c.overdue(silence) > c.trip()+wire.BeatEvery:
				l.pool.root.PollAll() // The next try may need to know who answers.
			}
		}
	}
}

func (l *lane) answering() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.failures == 0
}
