package marks

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/cluster"
)

const (
	acceptRetry = 100 * time.Millisecond
	// keepTime is how long a replica outlasts its epoch, for the heir to fetch it.
	keepTime = 20 * time.Second
	// maxReplicas is for one address. The store names one, and its holder may have tried to fill others.
	maxReplicas = 8
)

var (
	errSealed    = errors.New("an heir has the marks")
	errNoReplica = errors.New("this server does not have those marks")
)

// backup keeps other servers' marks.
type backup struct {
	mu     sync.Mutex
	copies map[netip.Addr][]*replica // Oldest first.
}

type replica struct {
	id       replicaID
	outdated time.Time // Under the backup's lock: since when the view has shown another epoch.

	mu     sync.Mutex
	marks  table
	sealed bool
}

func (s *Service) accept(listener net.Listener) {
	for s.ctx.Err() == nil {
		conn, err := listener.Accept()
		if err != nil {
			clock.Pause(s.ctx, acceptRetry)
			continue
		}
		s.workers.Go(func() {
			ctx, hangUp := context.WithCancel(s.ctx)
			defer hangUp()
			err := s.serve(newChannel(ctx, tls.Server(conn, s.cfg.TLS)))
			s.cfg.Log.Debug("a connection for marks ended", "from", conn.RemoteAddr(), "error", err)
		})
	}
}

func (s *Service) serve(c channel) error {
	var greeting hello
	_ = c.SetDeadline(time.Now().Add(dialTime))
	if err := c.Decode(&greeting); err != nil {
		return err
	}
	_ = c.SetDeadline(time.Time{})
	switch {
	case greeting.Heir && greeting.Replica.Holder == s.cfg.Self.Incarnation:
		return s.bequeathOwn(c, greeting.Replica)
	case greeting.Replica.Backup != s.cfg.Self.Incarnation:
		return errNoReplica
	case greeting.Heir:
		return s.backup.bequeath(c, greeting.Replica)
	}
	return s.backup.follow(c, greeting.Replica)
}

// follow keeps what a holder sends. The replica outlasts the connection, which ends when the holder dies.
func (b *backup) follow(c channel, id replicaID) error {
	r := &replica{id: id, marks: table{}}
	b.mu.Lock()
	others := b.copies[id.IP]
	b.copies[id.IP] = append(slices.Clone(others[max(0, len(others)+1-maxReplicas):]), r)
	b.mu.Unlock()
	for {
		var next batch
		if err := c.Decode(&next); err != nil {
			return err
		}
		if next.Final {
			b.drop(func(other *replica) bool { return other == r })
			return nil
		}
		if !r.apply(next.Marks) {
			return errSealed
		}
		if err := c.Encode(next.Number); err != nil {
			return err
		}
	}
}

func (r *replica) apply(marks []Mark) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.sealed {
		return false
	}
	for _, mark := range marks {
		r.marks.put(mark)
	}
	return true
}

// seal returns the marks, which change no more.
func (r *replica) seal() []Mark {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sealed = true
	return r.marks.list()
}

// bequeathOwn gives an heir the marks that this server made as the holder.
func (s *Service) bequeathOwn(c channel, id replicaID) error {
	if t, kept := s.tenures.Load(tenureKey{id.IP, id.Epoch}); kept {
		return sendAll(c, t.(*Tenure).seal())
	}
	return errNoReplica
}

func (b *backup) bequeath(c channel, id replicaID) error {
	r := b.find(id)
	if r == nil {
		return errNoReplica
	}
	return sendAll(c, r.seal())
}

func sendAll(c channel, marks []Mark) error {
	slices.SortFunc(marks, func(a, b Mark) int { return cmp.Compare(b.Rank, a.Rank) })
	for part := range slices.Chunk(marks, batchSize) {
		if err := c.Encode(batch{Marks: part}); err != nil {
			return err
		}
	}
	return c.Encode(batch{Final: true})
}

func (b *backup) find(id replicaID) *replica {
	b.mu.Lock()
	defer b.mu.Unlock()
	if i := slices.IndexFunc(b.copies[id.IP], func(r *replica) bool { return r.id == id }); i >= 0 {
		return b.copies[id.IP][i]
	}
	return nil
}

func (b *backup) drop(unwanted func(*replica) bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for ip, replicas := range b.copies {
		if b.copies[ip] = slices.DeleteFunc(replicas, unwanted); len(b.copies[ip]) == 0 {
			delete(b.copies, ip)
		}
	}
}

// tidy drops the replicas of past epochs and of retired addresses.
func (b *backup) tidy(ctx context.Context, view func() *cluster.View) {
	for clock.Pause(ctx, time.Second) {
		addresses := view().Addresses
		b.drop(func(r *replica) bool {
			if address := addresses[r.id.IP]; address.Holder == r.id.Holder && address.Epoch == r.id.Epoch || r.outdated.IsZero() {
				r.outdated = time.Now()
			}
			return time.Since(r.outdated) > keepTime
		})
	}
}
