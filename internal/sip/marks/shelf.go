package marks

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
)

const (
	acceptRetry = 100 * time.Millisecond
	tidyEvery   = 250 * time.Millisecond
	// keepTime is how long a replica outlasts its epoch, for the heir to fetch it.
	keepTime = 20 * time.Second
	// maxReplicas is for one address. The store names one, and its holder may have tried to fill others.
	maxReplicas = 8
)

var (
	errSealed     = errors.New("an heir has the marks")
	errSuperseded = errors.New("the address has a later holder")
	errNoReplica  = errors.New("this server does not have those marks")
)

// Shelf is a node's memory of marks, and the port at which others reach it. It outlasts the node's incarnations,
// since a pause or an outage of the store can have a holder fenced together with all its backups.
type Shelf struct {
	own     netip.Addr
	tls     *tls.Config
	log     *slog.Logger
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
	service atomic.Pointer[Service] // The latest incarnation's; nil before the first.
	// tenures has each of the node's own *Tenure, by its replicaID, until keepTime after its end.
	tenures sync.Map
	// roundTrips has the time.Duration that the last link to each ident.Endpoint measured.
	roundTrips sync.Map

	mu     sync.Mutex
	copies map[netip.Addr][]*replica // Other servers' marks, oldest first.
}

type replica struct {
	id       replicaID
	outdated time.Time // Under the shelf's lock: since when the view has shown another epoch.

	mu     sync.Mutex
	marks  table
	number uint64 // Of the last batch.
	sealed bool
	// leasedAt is when its server last had a lease, before any long lapse.
	leasedAt clock.Boot
}

// Listen opens the node's Marks port.
func Listen(ctx context.Context, at ident.Endpoint, secure *tls.Config, log *slog.Logger) (*Shelf, error) {
	listener, err := (&net.ListenConfig{Control: allowForLoss}).Listen(ctx, "tcp4", at.For(ident.Marks).String())
	if err != nil {
		return nil, err
	}
	shelf := &Shelf{own: at.Addr(), tls: secure, log: log, copies: map[netip.Addr][]*replica{}}
	shelf.ctx, shelf.cancel = context.WithCancel(ctx)
	shelf.workers.Go(func() {
		<-shelf.ctx.Done()
		_ = listener.Close()
	})
	shelf.workers.Go(func() { shelf.accept(listener) })
	shelf.workers.Go(shelf.tidy)
	return shelf, nil
}

// Close returns when the port is free.
func (shelf *Shelf) Close() {
	shelf.cancel()
	shelf.workers.Wait()
}

func (shelf *Shelf) accept(listener net.Listener) {
	for shelf.ctx.Err() == nil {
		conn, err := listener.Accept()
		if err != nil {
			clock.Pause(shelf.ctx, acceptRetry)
			continue
		}
		shelf.workers.Go(func() {
			ctx, hangUp := context.WithCancel(shelf.ctx)
			defer hangUp()
			context.AfterFunc(ctx, func() { _ = conn.Close() })
			err := shelf.serve(newChannel(tls.Server(conn, shelf.tls)))
			shelf.log.Debug("a connection for marks ended", "from", conn.RemoteAddr(), "error", err)
		})
	}
}

func (shelf *Shelf) serve(c channel) error {
	var greeting hello
	_ = c.SetDeadline(time.Now().Add(dialTime + allowance(longestRoundTrip)))
	if err := c.Decode(&greeting); err != nil {
		return err
	}
	_ = c.SetDeadline(time.Time{})
	if greeting.Onward.IsValid() {
		return shelf.passOn(c, greeting)
	}
	if greeting.Heir {
		return shelf.bequeath(c, greeting)
	}
	if s := shelf.service.Load(); s == nil || greeting.Replica.Backup != s.cfg.Self.Incarnation {
		return errNoReplica
	}
	return shelf.follow(c, greeting.Replica)
}

// follow keeps what a holder sends. The replica outlasts the connection, which ends when the holder dies.
func (shelf *Shelf) follow(c channel, id replicaID) error {
	r := &replica{id: id, marks: table{}, leasedAt: clock.BootNow()}
	shelf.mu.Lock()
	others := shelf.copies[id.IP]
	shelf.copies[id.IP] = append(slices.Clone(others[max(0, len(others)+1-maxReplicas):]), r)
	shelf.mu.Unlock()
	for {
		var next batch
		if err := c.Decode(&next); err != nil {
			return err
		}
		if next.Final {
			shelf.drop(func(other *replica) bool { return other == r })
			return nil
		}
		if !r.apply(next) {
			return errSealed
		}
		if err := c.Encode(next.Number); err != nil {
			return err
		}
	}
}

func (r *replica) apply(next batch) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.sealed {
		return false
	}
	for _, mark := range next.Marks {
		r.marks.put(mark)
	}
	r.number = next.Number
	return true
}

// seal returns the marks, which change no more, and the number of their last change.
func (r *replica) seal() ([]Mark, uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sealed = true
	return r.marks.list(), r.number
}

// bequeath gives an heir a replica, or the marks that this node made as the holder.
func (shelf *Shelf) bequeath(c channel, greeting hello) error {
	var marks []Mark
	var number uint64
	lapsed := false
	if t, own := shelf.tenures.Load(greeting.Replica); own {
		marks, number = t.(*Tenure).seal()
	} else if r := shelf.find(greeting.Replica); r != nil {
		marks, number = r.seal()
		lapsed = r.noteLease(false)
	} else {
		return errNoReplica
	}
	// The heir waits for every backup's offer, and a new connection would take several round trips over a full batch.
	if err := c.Encode(batch{Number: number, Lapsed: lapsed}); err != nil {
		return err
	}
	if greeting.Compares && number != 0 {
		if err := c.Decode(&number); err != nil {
			return err
		}
	}
	slices.SortFunc(marks, func(a, b Mark) int { return cmp.Compare(b.Rank, a.Rank) })
	for part := range slices.Chunk(marks, batchSize) {
		if err := c.Encode(batch{Number: number, Marks: part}); err != nil {
			return err
		}
	}
	return c.Encode(batch{Number: number, Final: true})
}

func (shelf *Shelf) find(id replicaID) *replica {
	shelf.mu.Lock()
	defer shelf.mu.Unlock()
	if i := slices.IndexFunc(shelf.copies[id.IP], func(r *replica) bool { return r.id == id }); i >= 0 {
		return shelf.copies[id.IP][i]
	}
	return nil
}

func (shelf *Shelf) drop(unwanted func(*replica) bool) {
	shelf.mu.Lock()
	defer shelf.mu.Unlock()
	for ip, replicas := range shelf.copies {
		if shelf.copies[ip] = slices.DeleteFunc(replicas, unwanted); len(shelf.copies[ip]) == 0 {
			delete(shelf.copies, ip)
		}
	}
}

// tidy drops the replicas of past epochs and of retired addresses, and tells the others of the lease.
func (shelf *Shelf) tidy() {
	for clock.Pause(shelf.ctx, tidyEvery) {
		s := shelf.service.Load()
		if s == nil {
			continue
		}
		addresses, leased := s.view().Addresses, s.noteLease()
		shelf.drop(func(r *replica) bool {
			r.noteLease(leased && r.id.Backup == s.cfg.Self.Incarnation)
			if address := addresses[r.id.IP]; address.Holder == r.id.Holder && address.Epoch == r.id.Epoch || r.outdated.IsZero() {
				r.outdated = time.Now()
			}
			return time.Since(r.outdated) > keepTime
		})
	}
}
