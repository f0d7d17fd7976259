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

type response interface{ GetHeader() *pb.ResponseHeader }

// attempt is one copy of a request at one member.
type attempt[R response] struct {
	link     *link
	cancel   context.CancelFunc
	started  time.Time
	response R
	err      error
	failed   bool
}

// hedge sends a request to the best member, and to the next as well whenever one fails, is avoided or takes
// longer than patience. It returns the first answer. Copies may all apply, at any later time.
func hedge[R response](
	ctx context.Context, c *Client, took *latency, patience time.Duration, order ranking,
	call func(context.Context, *grpc.ClientConn) (R, error),
) (R, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		none     R
		finished = make(chan *attempt[R])
		latest   = map[*link]*attempt[R]{} // At most one copy waits at each member.
		newest   *attempt[R]
		changed  <-chan struct{}
		pause    time.Duration
		timer    = time.NewTimer(patience)
	)
	defer timer.Stop()
	launch := func() {
		var links []*link
		links, changed = order()
		a := &attempt[R]{link: longestUntried(links, latest), started: time.Now()}
		if earlier := latest[a.link]; earlier != nil {
			earlier.cancel()
		}
		if newest != nil {
			retries.Inc()
		}
		var attemptCtx context.Context
		attemptCtx, a.cancel = context.WithCancel(ctx)
		latest[a.link], newest = a, a
		timer.Reset(patience)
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
			if !newest.failed {
				newest.link.doubt()
				patience = max(patience, min(patience*3/2, maxPatience))
			}
			launch()
		case <-changed:
			if _, changed = c.ranked(); newest.link.doubted.Load() {
				launch()
			}
		case a := <-finished:
			switch code := status.Code(a.err); {
			case code == codes.OK:
				took.observe(time.Since(a.started))
				c.noteTerm(a.link, a.response.GetHeader().GetRaftTerm())
				return a.response, nil
			case code == codes.InvalidArgument:
				return none, fmt.Errorf("%w: %w", store.ErrInvalid, a.err)
			case code == codes.OutOfRange || code == codes.NotFound: // A revision or a lease is gone.
				return none, a.err
			case a == newest:
				a.failed = true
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
		links, _ := c.ranked()
		for _, l := range links {
			l.refresh()
		}
	}
}
