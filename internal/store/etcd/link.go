package etcd

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"net"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

const (
	pollEvery       = 500 * time.Millisecond
	pollEveryDown   = 50 * time.Millisecond
	logSilenceAfter = 3 * time.Second
	pollPatience    = 1500 * time.Millisecond
)

// Window is the flow-control window of connections to members: a takeover's batch fits without a round trip.
const Window = 8 << 20

// link is the connection to one member.
type link struct {
	member cluster.Member
	conn   *grpc.ClientConn
	ctx    context.Context
	cancel context.CancelFunc
	wake   chan struct{} // Asks for a poll now.

	status func(context.Context) (*pb.StatusResponse, error)
	onLead func() // It has begun to say that it leads.

	socket  atomic.Pointer[net.Conn]
	heard   atomic.Pointer[hearing]
	doubted atomic.Bool               // It was slow or reported dead, and has not answered a poll since.
	shunned atomic.Bool               // The doubt is more than one request's: it was reported dead, or another member leads.
	asking  atomic.Pointer[time.Time] // When the poll under way began.
	trip    atomic.Int64              // The round trip of a poll. It falls at once, and rises slowly.
}

// hearing is the outcome of a poll.
type hearing struct {
	alive, led, leads bool
	term              uint64
	asked             time.Time
}

func (c *Client) connect(member cluster.Member) (*link, error) {
	l := &link{member: member, wake: make(chan struct{}, 1)}
	l.heard.Store(&hearing{})
	l.onLead = func() { c.turnTo(l) }
	var err error
	l.conn, err = grpc.NewClient("passthrough:///"+member.Endpoint.For(ident.StoreClient).String(),
		grpc.WithTransportCredentials(credentials.NewTLS(c.tls)),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			socket, err := c.dialer.DialContext(ctx, "tcp", address)
			if err == nil {
				l.socket.Store(&socket)
			}
			return socket, err
		}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: 200 * time.Millisecond},
			MinConnectTimeout: 3 * time.Second,
		}),
		grpc.WithStaticStreamWindowSize(Window), grpc.WithStaticConnWindowSize(Window),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
	)
	if err != nil {
		return nil, err
	}
	l.status = func(ctx context.Context) (*pb.StatusResponse, error) {
		return pb.NewMaintenanceClient(l.conn).Status(ctx, &pb.StatusRequest{})
	}
	l.ctx, l.cancel = context.WithCancel(c.ctx)
	c.tasks.Go(func() {
		l.keepWarm(c.config.Log)
		_ = l.conn.Close()
	})
	return l, nil
}

func (l *link) keepWarm(log *slog.Logger) {
	for answered, logged := time.Now(), false; l.ctx.Err() == nil; {
		settled, err := l.poll()
		if err == nil {
			answered, logged = time.Now(), false
		} else if !logged && time.Since(answered) > logSilenceAfter && l.ctx.Err() == nil {
			logged = true
			log.Warn("a member of the store does not answer", "member", l.member.Name, "err", err)
		}
		pause := pollEveryDown
		if settled {
			pause = pollEvery
		}
		select {
		case <-l.ctx.Done():
		case <-l.wake:
		case <-time.After(pause):
		}
	}
}

// poll reports whether the member votes and knows a leader.
func (l *link) poll() (settled bool, err error) {
	ctx, cancel := context.WithTimeout(l.ctx, pollPatience)
	defer cancel()
	doubted, socket, asked := l.doubted.Load(), l.socket.Load(), time.Now()
	l.asking.Store(&asked)
	defer l.asking.Store(nil)
	answer, err := l.status(ctx)
	if err != nil {
		// After a partition TCP may back off for as long again. A fresh connection works as soon as the network does.
		if !l.heard.Swap(&hearing{}).alive && socket != nil && status.Code(err) == codes.DeadlineExceeded {
			_ = (*socket).Close()
		}
		return false, err
	}
	took, trip := time.Since(asked), l.roundTrip()
	l.trip.Store(int64(min(took, cmp.Or(trip, took)+(took-trip)/8)))
	now := &hearing{alive: !answer.IsLearner, led: answer.Leader != 0, leads: answer.Leader == answer.Header.MemberId, term: answer.RaftTerm, asked: asked}
	before := l.heard.Swap(now)
	if doubted {
		l.shunned.Store(false)
		l.doubted.Store(false)
	}
	if now.leads && !before.leads {
		l.onLead()
	}
	return !answer.IsLearner && answer.Leader != 0, nil
}

func (l *link) roundTrip() time.Duration { return time.Duration(l.trip.Load()) }

// suspect reports whether the member is doubted, or is late with a poll.
func (l *link) suspect() bool {
	asked := l.asking.Load()
	return l.doubted.Load() || asked != nil && time.Since(*asked) > usualPatience+l.roundTrip()*3/2
}

func (l *link) doubt() {
	if !l.doubted.Swap(true) {
		l.refresh()
	}
}

// shun reports whether that is new.
func (l *link) shun() bool {
	defer l.doubt()
	return !l.shunned.Swap(true)
}

func (l *link) refresh() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}
