package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/cluster"
	"stayline/internal/store/etcd"
	"stayline/internal/store/replica/wire"
)

const (
	// spares is how many unused connections are kept to each member: one for each lane.
	spares      = 3
	redialAfter = 20 * time.Millisecond
	redialLimit = 250 * time.Millisecond
	followEvery = 250 * time.Millisecond
)

// conn is a connection to a member.
type conn struct {
	*wire.Conn
	member    cluster.Member
	outbox    wire.Outbox
	ctx       context.Context // Ends with it.
	end       context.CancelFunc
	handshake time.Duration // The quickest of any to this member, which no lost packet has delayed.
	taken     chan struct{}
	lane      atomic.Pointer[lane]
	pace      atomic.Pointer[wire.Pace] // The last that the leader has set, or nil.
	news      wire.Leadership           // The pool's lock guards it.
}

// trip is somewhat over a round trip, since a handshake takes three.
func (c *conn) trip() time.Duration { return c.handshake / 2 }

func (c *conn) paced() wire.Pace { return *cmp.Or(c.pace.Load(), &wire.Pace{}) }

// overdue takes from a silence what the leader has announced.
func (c *conn) overdue(silence time.Duration) time.Duration {
	return silence - c.paced().Quiet - c.paced().Apart
}

// pool keeps the connections, and knows from them who leads.
type pool struct {
	root   *etcd.Client
	dialer *wire.Dialer
	tasks  *sync.WaitGroup

	mu      sync.Mutex
	conns   []*conn
	changed chan struct{} // Closed and replaced when a connection begins, ends or brings news.
	polled  cluster.Member
}

func newPool(root *etcd.Client, tasks *sync.WaitGroup) *pool {
	return &pool{root: root, dialer: wire.NewDialer(root.Self().Endpoint, root.TLS()), tasks: tasks, changed: make(chan struct{})}
}

// follow keeps spare connections to the root's members, and to the ledger's leader if that is not among them.
func (p *pool) follow(ctx context.Context) {
	kept := map[cluster.Member]context.CancelFunc{}
	for pause := time.Duration(0); clock.Pause(ctx, pause); pause = followEvery {
		wanted := p.root.Members()
		if known, _ := p.leadership(); known.Leader != (cluster.Member{}) {
			wanted = append(wanted, known.Leader)
		}
		for member, drop := range kept {
			if !slices.Contains(wanted, member) {
				drop()
				delete(kept, member)
			}
		}
		for _, member := range wanted {
			if kept[member] == nil {
				ctx, drop := context.WithCancel(ctx)
				kept[member] = drop
				for range spares {
					p.tasks.Go(func() { p.keepSpare(ctx, member) })
				}
			}
		}
	}
}

func (p *pool) keepSpare(ctx context.Context, member cluster.Member) {
	for pause := time.Duration(0); clock.Pause(ctx, pause); {
		began := time.Now()
		socket, err := p.dialer.Dial(ctx, member.Endpoint, wire.ClientPath)
		if pause = min(pause+redialAfter, redialLimit); err != nil {
			continue
		}
		c := &conn{Conn: socket, member: member, outbox: wire.NewOutbox(), handshake: time.Since(began), taken: make(chan struct{})}
		c.ctx, c.end = context.WithCancel(ctx)
		p.update(func() {
			for _, other := range p.conns {
				if other.member == member {
					c.handshake = min(c.handshake, other.handshake)
				}
			}
			p.conns = append(p.conns, c)
		})
		p.tasks.Go(func() { c.outbox.Drain(c.ctx, socket) })
		p.tasks.Go(func() { p.read(c) })
		select {
		case <-c.taken:
			pause = 0
		case <-c.ctx.Done():
			pause = redialAfter
		}
	}
}

func (p *pool) read(c *conn) {
	defer p.update(func() { p.conns = slices.DeleteFunc(p.conns, func(other *conn) bool { return other == c }) })
	defer c.end()
	for frame, err := c.Read(); err == nil; frame, err = c.Read() {
		if l := c.lane.Load(); frame.Kind == wire.Result && l != nil {
			l.answer(frame)
		} else if frame.Kind == wire.News {
			news, err := codec.Decode[wire.Leadership](frame.Body)
			if err != nil {
				return
			}
			p.update(func() { c.news = news })
		} else if frame.Kind == wire.Pacing {
			pace, err := codec.Decode[wire.Pace](frame.Body)
			if err != nil {
				return
			}
			c.pace.Store(&pace)
			c.outbox.KeepApart(pace.Apart)
		}
	}
}

func (p *pool) update(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
	close(p.changed)
	p.changed = make(chan struct{})
}

// leadership returns the leader of the latest term that any member names, and a channel that is closed when it is worth asking again.
func (p *pool) leadership() (latest wire.Leadership, changed <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.conns {
		if c.news.Leader != (cluster.Member{}) && c.news.Term > latest.Term {
			latest = c.news
		}
	}
	return latest, p.changed
}

// prompt reports whether a member answers the root's client in time.
func (p *pool) prompt(member cluster.Member) bool {
	return !slices.ContainsFunc(p.root.Status(), func(s etcd.MemberStatus) bool { return s.Member == member && !s.Prompt })
}

// take gives a lane a spare connection to a member that names this leader: the leader itself, or a prompt one to relay.
func (p *pool) take(l *lane, known wire.Leadership, relayed bool) *conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, i := range rand.Perm(len(p.conns)) {
		c := p.conns[i]
		if c.news == known && known.Term > 0 && (c.member != known.Leader) == relayed && (!relayed || p.prompt(c.member)) && c.lane.CompareAndSwap(nil, l) {
			close(c.taken)
			return c
		}
	}
	return nil
}

// pollTarget returns the member to poll. After one has failed it draws another, and spares the leader if it can.
func (p *pool) pollTarget(failed cluster.Member) (_ cluster.Member, found bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.polled != failed && p.polled != (cluster.Member{}) {
		return p.polled, true
	}
	p.polled = cluster.Member{}
	for _, i := range rand.Perm(len(p.conns)) {
		if c := p.conns[i]; c.member != failed && c.news.Leader != (cluster.Member{}) {
			if p.polled = c.member; c.member != c.news.Leader {
				break
			}
		}
	}
	return p.polled, p.polled != cluster.Member{}
}
