package marks

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

// Two servers that have leases reach a majority of the members each, so some member reaches both, whatever is cut between
// them. Marks therefore go by way of a member when the direct way fails.

const (
	// headStart is how long the direct way is the only one tried. The round trip adds to it.
	headStart = 200 * time.Millisecond
	// detourTime is how long a link goes by way of a member before the direct way is tried again.
	detourTime = time.Minute
)

// byAnyWay returns the first success of try, which is given the node to dial for another: that one itself, or a member.
func byAnyWay[T any](ctx context.Context, s *Service, to ident.Endpoint, try func(ctx context.Context, first ident.Endpoint) (T, error)) (result T, err error) {
	type outcome struct {
		way    int
		result T
		err    error
	}
	view, ways := s.view(), []ident.Endpoint{to}
	for _, member := range view.Members.List {
		if member.Endpoint != to && member.Endpoint != s.cfg.Self.Endpoint {
			ways = append(ways, member.Endpoint)
		}
	}
	ahead, catchUp := context.WithCancel(ctx)
	defer catchUp()
	if slices.ContainsFunc(view.SortedServers(), func(s cluster.Server) bool { return s.Endpoint == to && s.Standing == cluster.Parted }) {
		catchUp()
	}
	outcomes, ends, won := make(chan outcome, len(ways)), make([]context.CancelFunc, len(ways)), -1
	for way, first := range ways {
		ctx, end := context.WithCancel(ctx)
		ends[way] = end
		s.workers.Go(func() {
			if first != to {
				clock.Pause(ahead, headStart+allowance(s.farthest()))
			}
			result, err := try(ctx, first)
			outcomes <- outcome{way, result, err}
		})
	}
	defer func() {
		for way, end := range ends {
			if way != won {
				end()
			}
		}
	}()
	for range ways {
		o := <-outcomes
		if o.err == nil {
			won = o.way
			return o.result, nil
		}
		err = errors.Join(err, o.err)
		catchUp()
	}
	return result, err
}

// ask returns a keeper's offer.
func (t *Tenure) ask(ctx context.Context, k keeper, greeting hello) offer {
	o, err := byAnyWay(ctx, t.service, k.Endpoint, func(ctx context.Context, first ident.Endpoint) (o offer, err error) {
		greeting := greeting
		if first != k.Endpoint {
			greeting.Onward = k.Endpoint.AddrPort
		}
		if o.from, err = t.service.dial(ctx, first, greeting); err == nil {
			o.first, err = o.from.nextBatch()
		}
		return o, err
	})
	o.keeper, o.waits, o.err = k, greeting.Compares, err
	return o
}

// dial greets the backup over one way only, since each greeting makes a replica. Only a far backup is worth a detour.
func (l *link) dial() (channel, error) {
	s, to, greeting := l.tenure.service, l.backup.Endpoint, hello{Replica: l.id}
	if !(placing{s.cfg.Self.Place, l.tenure.address}).far(l.backup) {
		return s.dial(l.ctx, to, greeting)
	}
	c, err := byAnyWay(l.ctx, s, to, func(ctx context.Context, first ident.Endpoint) (channel, error) {
		if first == to {
			return s.shelf.open(ctx, to, s.farthest())
		}
		tunnel, err := s.dial(ctx, first, hello{Onward: to.AddrPort})
		if err != nil {
			return channel{}, err
		}
		c, err := s.shelf.handshake(ctx, tunnel.Conn, to, s.farthest())
		c.detoured = true
		return c, err
	})
	if err != nil {
		return c, err
	}
	l.detoured.Store(c.detoured)
	return c, c.Encode(greeting)
}

// passOn joins a node to the one that its greeting names. An heir's greeting is passed on, and a holder shakes hands
// itself. Only a node of the cluster gets this far.
func (shelf *Shelf) passOn(from channel, greeting hello) (err error) {
	ctx, hangUp := context.WithCancel(shelf.ctx)
	defer hangUp()
	var onward net.Conn
	if to := (ident.Endpoint{AddrPort: greeting.Onward}); greeting.Heir {
		onward, err = shelf.dial(ctx, to, hello{Replica: greeting.Replica, Heir: true, Compares: greeting.Compares}, longestRoundTrip)
	} else {
		onward, err = shelf.connect(ctx, to)
	}
	if err != nil {
		return err
	}
	shelf.workers.Go(func() {
		defer hangUp()
		_, _ = io.Copy(onward, from.unread)
	})
	_, err = io.Copy(from.Conn, onward)
	return err
}
