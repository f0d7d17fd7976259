package etcd

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"stayline/internal/store"
)

const (
	usualPatience  = 50 * time.Millisecond
	urgentPatience = 15 * time.Millisecond
	// A request may also wait behind those of other servers that do the same, as in a takeover.
	patiencePerOp    = 100 * time.Microsecond
	patiencePerByte  = 50 * time.Nanosecond
	patienceForLists = 30 * time.Millisecond

	maxPatience   = 2 * time.Second
	maxRetryPause = 50 * time.Millisecond
)

// latency is a moving average of how long a member takes to answer.
type latency struct{ average atomic.Int64 }

func (l *latency) observe(took time.Duration) {
	average := l.average.Load()
	l.average.Store(average + (int64(took)-average)/8)
}

// patience is how long to wait for one member before asking another as well. It grows with slow disks and
// large requests, since a needless copy adds to the load that made the first one slow.
func (l *latency) patience(txns []store.Txn) time.Duration {
	least, work := usualPatience, time.Duration(0)
	if lists(txns) {
		work = patienceForLists
	}
	for _, txn := range txns {
		if txn.Urgent {
			least = urgentPatience
		}
		ops, bytes := txn.Size()
		work += time.Duration(ops)*patiencePerOp + time.Duration(bytes)*patiencePerByte
	}
	return min(max(least, 4*time.Duration(l.average.Load())), maxPatience) + work
}

// route says where a request goes, and when a copy follows.
type route struct {
	order    ranking
	took     *latency
	patience time.Duration
	// logged requests pass through the leader wherever they are sent. While it works, a copy only adds to its queue,
	// and is sent on to every follower.
	logged bool
}

func (c *Client) writing(txns []store.Txn) route {
	return route{order: c.ranked, took: &c.writeTime, patience: c.writeTime.patience(txns), logged: true}
}

func (c *Client) reading(txns []store.Txn, order ranking) route {
	return route{order: order, took: &c.readTime, patience: c.readTime.patience(txns)}
}

type response interface{ GetHeader() *pb.ResponseHeader }

// attempt is one copy of a request at one member.
type attempt[R response] struct {
	link     *link
	cancel   context.CancelFunc
	started  time.Time
	heard    *hearing // Of the member, at the start.
	response R
	err      error
	failed   bool
}

// queued reports whether the copy went to a leader that has said, since a time, that it still leads in that term.
// Another election would have put another member first.
func (a *attempt[R]) queued(since time.Time) bool {
	if a == nil || a.failed || time.Since(a.started) > maxPatience {
		return false
	}
	now := a.link.heard.Load()
	return a.heard.leads && now.leads && now.term == a.heard.term && !now.asked.Before(since)
}

// hedge sends a request to the best member, and to the next as well whenever one fails, is avoided or takes
// longer than the route's patience. It returns the first answer. Copies may all apply, at any later time.
func hedge[R response](ctx context.Context, c *Client, r route, call func(context.Context, *grpc.ClientConn) (R, error)) (R, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		none     R
		finished = make(chan *attempt[R])
		latest   = map[*link]*attempt[R]{}
		newest   *attempt[R]
		changed  <-chan struct{}
		pause    time.Duration
		patience = r.patience
		timer    = time.NewTimer(patience)
		polled   time.Time // When the members were asked how they are, halfway through a logged request's wait.
	)
	defer timer.Stop()
	wait := func() {
		if polled = (time.Time{}); r.logged {
			timer.Reset(patience / 2)
		} else {
			timer.Reset(patience)
		}
	}
	launch := func() {
		var links []*link
		links, changed = r.order()
		a := &attempt[R]{link: longestUntried(links, latest), started: time.Now()}
		a.heard = a.link.heard.Load()
		// Where a write takes longer than the longest patience, it would never be answered. The member gives it up in the end.
		if earlier := latest[a.link]; earlier != nil && patience < maxPatience {
			earlier.cancel()
		}
		if newest != nil {
			retries.Inc()
		}
		var attemptCtx context.Context
		attemptCtx, a.cancel = context.WithCancel(ctx)
		latest[a.link], newest = a, a
		wait()
		go func() {
			a.response, a.err = call(attemptCtx, a.link.conn)
			select {
			case finished <- a:
			case <-ctx.Done():
			}
		}()
	}
	for launch(); ; {
		select {
		case <-ctx.Done():
			return none, ctx.Err()
		case <-c.ctx.Done():
			return none, store.ErrClosed
		case <-timer.C:
			if newest.failed {
				launch()
				continue
			}
			if r.logged && polled.IsZero() {
				polled = time.Now()
				c.pollAll()
				timer.Reset(patience / 2)
				continue
			}
			patience = max(patience, min(patience*3/2, maxPatience))
			if links, _ := c.ranked(); r.logged && latest[links[0]].queued(polled) {
				wait()
				continue
			}
			newest.link.doubt()
			launch()
		case <-changed:
			var links []*link
			if links, changed = c.ranked(); newest.link.doubted.Load() || r.logged && links[0].heard.Load().leads && latest[links[0]] == nil {
				launch()
			}
		case a := <-finished:
			a.failed = a.err != nil
			switch code := status.Code(a.err); {
			case code == codes.OK:
				r.took.observe(time.Since(a.started))
				c.noteTerm(a.link, a.response.GetHeader().GetRaftTerm())
				return a.response, nil
			case code == codes.InvalidArgument:
				return none, fmt.Errorf("%w: %w", store.ErrInvalid, a.err)
			case code == codes.OutOfRange || code == codes.NotFound: // A revision or a lease is gone.
				return none, a.err
			case a == newest:
				timer.Reset(pause)
				pause = min(2*pause+time.Millisecond/2, maxRetryPause)
			}
		}
	}
}

// longestUntried prefers links in the order given.
func longestUntried[R response](links []*link, latest map[*link]*attempt[R]) *link {
	oldest := links[0]
	for _, l := range links {
		if latest[l] == nil {
			return l
		}
		if latest[l].started.Before(latest[oldest].started) {
			oldest = l
		}
	}
	return oldest
}

// noteTerm looks for the new leader once an answer shows that there was an election.
func (c *Client) noteTerm(from *link, term uint64) {
	if term > from.heard.Load().term {
		c.pollAll()
	}
}

func (c *Client) pollAll() {
	links, _ := c.ranked()
	for _, l := range links {
		l.refresh()
	}
}
