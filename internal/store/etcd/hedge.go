package etcd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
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
	least := usualPatience
	if urgent(txns) {
		least = urgentPatience
	}
	return min(max(least, 4*time.Duration(l.average.Load())), maxPatience) + work(txns)
}

func work(txns []store.Txn) (work time.Duration) {
	if lists(txns) {
		work = patienceForLists
	}
	for _, txn := range txns {
		ops, bytes := txn.Size()
		work += time.Duration(ops)*patiencePerOp + time.Duration(bytes)*patiencePerByte
	}
	return work
}

func urgent(txns []store.Txn) bool {
	return slices.ContainsFunc(txns, func(txn store.Txn) bool { return txn.Urgent })
}

// route says where a request goes, and when a copy follows.
type route struct {
	order    ranking
	took     *latency
	patience time.Duration
	// logged requests pass through the leader wherever they are sent. While it works, a copy only adds to its queue,
	// and is sent on to every follower.
	logged bool
	// An urgent write often fences the leader's own server. So the leader must answer a poll at once, however long its
	// writes take, and without a leader every member gets a copy: whichever is elected then has it.
	urgent bool
}

func (c *Client) writing(txns []store.Txn) route {
	r := route{order: c.ranked, took: &c.writeTime, patience: c.writeTime.patience(txns), logged: true, urgent: urgent(txns)}
	if links, _ := c.ranked(); r.urgent {
		r.patience = urgentPatience + 2*links[0].roundTrip() + work(txns) // A poll may be under way.
	}
	return r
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
func (a *attempt[R]) queued(since time.Time) bool {
	if a == nil || a.failed || time.Since(a.started) > maxPatience {
		return false
	}
	now := a.link.heard.Load()
	return a.heard.leads && now.leads && now.term == a.heard.term && !now.asked.Before(since)
}

// hedged is one request and its copies.
type hedged[R response] struct {
	route
	client   *Client
	ctx      context.Context
	call     func(context.Context, *grpc.ClientConn) (R, error)
	finished chan *attempt[R]
	latest   map[*link]*attempt[R]
	newest   *attempt[R]
	changed  <-chan struct{}
	timer    *time.Timer
	polled   time.Time // When the members were asked how they are, during a logged request's wait.
}

// hedge sends a request to the best member, and to the next as well whenever one fails, is avoided or takes
// longer than the route's patience. It returns the first answer. Copies may all apply, at any later time.
func hedge[R response](ctx context.Context, c *Client, r route, call func(context.Context, *grpc.ClientConn) (R, error)) (R, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h := &hedged[R]{route: r, client: c, ctx: ctx, call: call, finished: make(chan *attempt[R]), latest: map[*link]*attempt[R]{}, timer: time.NewTimer(r.patience)}
	defer h.timer.Stop()
	var (
		none  R
		pause time.Duration
	)
	for h.launch(); ; {
		select {
		case <-ctx.Done():
			return none, ctx.Err()
		case <-c.ctx.Done():
			return none, store.ErrClosed
		case <-h.timer.C:
			h.timeOut()
		case <-h.changed:
			var links []*link
			if links, h.changed = c.ranked(); h.newest.link.shunned.Load() || r.logged && links[0].heard.Load().leads && h.latest[links[0]] == nil {
				h.launch()
			}
		case a := <-h.finished:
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
			case a == h.latest[a.link] && errors.Is(rpctypes.Error(a.err), rpctypes.ErrLeaderChanged): // That member knows the new one.
				h.send(a.link)
				h.wait()
			case a == h.newest:
				h.timer.Reset(pause)
				pause = min(2*pause+time.Millisecond/2, maxRetryPause)
			}
		}
	}
}

func (h *hedged[R]) timeOut() {
	switch {
	case h.newest.failed:
		h.launch()
	case h.logged && h.polled.IsZero():
		h.poll(h.patience / 2)
	default:
		h.patience = max(h.patience, min(h.patience*3/2, maxPatience))
		if h.logged && h.latest[h.leader()].queued(h.polled) {
			h.wait()
			return
		}
		h.newest.link.doubt()
		h.launch()
	}
}

// leader returns the member that leads in the newest term, however it ranks. An urgent write trusts only the best.
func (h *hedged[R]) leader() *link {
	links, _ := h.client.ranked()
	for _, l := range links {
		if heard := l.heard.Load(); !h.urgent && heard.leads && !l.shunned.Load() && heard.term == newestTerm(links) {
			return l
		}
	}
	return links[0]
}

func (h *hedged[R]) wait() {
	switch h.polled = (time.Time{}); {
	case h.urgent:
		h.poll(h.patience)
	case h.logged:
		h.timer.Reset(h.patience / 2)
	default:
		h.timer.Reset(h.patience)
	}
}

func (h *hedged[R]) poll(patience time.Duration) {
	h.polled = time.Now()
	h.client.PollAll()
	h.timer.Reset(patience)
}

func (h *hedged[R]) launch() {
	var links []*link
	links, h.changed = h.order()
	next := longestUntried(links, h.latest)
	if h.urgent && h.client.meritOf(links[0]).standing != leading {
		for _, l := range links {
			if l != next && h.latest[l] == nil && l.heard.Load().alive {
				h.send(l)
			}
		}
	}
	h.send(next)
	h.wait()
}

func (h *hedged[R]) send(to *link) {
	// Where a write takes longer than the longest patience, it would never be answered. The member gives it up in the end.
	if earlier := h.latest[to]; earlier != nil && h.patience < maxPatience && !h.urgent {
		earlier.cancel()
	}
	if h.newest != nil {
		retries.Inc()
	}
	ctx, cancel := context.WithCancel(h.ctx)
	a := &attempt[R]{link: to, cancel: cancel, started: time.Now(), heard: to.heard.Load()}
	h.latest[to], h.newest = a, a
	go func() {
		a.response, a.err = h.call(ctx, to.conn)
		select {
		case h.finished <- a:
		case <-h.ctx.Done():
		}
	}()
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
		c.PollAll()
	}
}

// PollAll asks every member how it is, so that Status soon shows which of them answer.
func (c *Client) PollAll() {
	links, _ := c.ranked()
	for _, l := range links {
		l.refresh()
	}
}
