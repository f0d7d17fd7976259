package marks

import (
	"context"
	"errors"
	"io"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

// A keeper that was fenced with its group is beyond a cut. Some member reaches both sides, or the group would have lost
// its leases instead, so an heir asks by way of each.

// ask returns the first offer that any way to the keeper brings.
func (t *Tenure) ask(ctx context.Context, k keeper, greeting hello) offer {
	ways := t.service.waysTo(k.Endpoint)
	answers := make(chan offer, len(ways))
	for _, first := range ways {
		t.service.workers.Go(func() {
			o, greeting := offer{keeper: k, waits: greeting.Compares}, greeting
			if first != k.Endpoint {
				greeting.Onward = k.Endpoint.AddrPort
			}
			if o.from, o.err = t.service.dial(ctx, first, greeting); o.err == nil {
				o.first, o.err = o.from.nextBatch()
			}
			answers <- o
		})
	}
	failed := offer{keeper: k}
	for range ways {
		o := <-answers
		if o.err == nil {
			return o
		}
		failed.err = errors.Join(failed.err, o.err)
	}
	return failed
}

// waysTo returns the nodes to dial for a keeper.
func (s *Service) waysTo(to ident.Endpoint) []ident.Endpoint {
	view, ways := s.view(), []ident.Endpoint{to}
	if slices.ContainsFunc(view.SortedServers(), func(s cluster.Server) bool { return s.Endpoint == to && s.Standing == cluster.Parted }) {
		for _, member := range view.Members.List {
			if member.Endpoint != to && member.Endpoint != s.cfg.Self.Endpoint {
				ways = append(ways, member.Endpoint)
			}
		}
	}
	return ways
}

// passOn joins an heir to the keeper that its greeting names. Only a node of the cluster passes the handshake.
func (shelf *Shelf) passOn(heir channel, greeting hello) error {
	ctx, hangUp := context.WithCancel(shelf.ctx)
	defer hangUp()
	onward, err := shelf.dial(ctx, ident.Endpoint{AddrPort: greeting.Onward}, hello{Replica: greeting.Replica, Heir: true, Compares: greeting.Compares}, longestRoundTrip)
	if err != nil {
		return err
	}
	shelf.workers.Go(func() {
		defer hangUp()
		_, _ = io.Copy(onward.Conn, heir.Conn) // The heir says nothing before the first batch, so the decoder has read no more than the greeting.
	})
	_, err = io.Copy(heir.Conn, onward.Conn)
	return err
}
