package node

import (
	"cmp"
	"context"
	"fmt"

	"stayline/internal/cluster"
	"stayline/internal/store"
)

// mirror keeps the view current, and passes it to the running incarnation.
func (n *node) mirror(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	pace := newViewPace(&n.mu, func(view *cluster.View) {
		if running := n.running.Load(); running != nil {
			running.setView(view)
		}
	})
	n.store.Mirror(ctx, cluster.Prefix, func(rev store.Revision, changes []store.Entry) {
		view, err := n.view.Load().With(rev, changes)
		if err != nil {
			fail(fmt.Errorf("the cluster's state is unreadable: %w", err))
			return
		}
		if err := n.checkListing(view.Members); err != nil {
			fail(err)
			return
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		n.noteAilments(ctx, view)
		n.view.Store(view)
		n.store.NoteLevel(view.Level)
		if voter := n.member.Load(); voter != nil {
			voter.SetLeaderRank(view.LeaderRank(n.place()))
			voter.SetLeaving(view.DrainsSite(n.place()))
		}
		n.store.ShareWith(len(view.Servers))
		close(n.changed)
		n.changed = make(chan struct{})
		pace.offer(view)
	})
	return context.Cause(ctx)
}

// noteAilments keeps them for the next incarnation, since a fenced one's entry is soon removed. A node that
// limps must not lead the store either.
func (n *node) noteAilments(ctx context.Context, view *cluster.View) {
	latest, found := view.Latest(n.cfg.Name)
	if !found || latest.Endpoint != n.cfg.Endpoint {
		return
	}
	if before := n.lastEntry.Swap(&latest); latest.Standing.SetAside() && (before == nil || !before.Standing.SetAside()) {
		go n.resign(ctx)
	}
}

// latest returns the node's last entry, even if that has been removed.
func (n *node) latest() cluster.Server { return *cmp.Or(n.lastEntry.Load(), &cluster.Server{}) }

// awaitView returns the first view that is newer than rev.
func (n *node) awaitView(ctx context.Context, rev store.Revision) (*cluster.View, error) {
	for {
		n.mu.Lock()
		view, changed := n.view.Load(), n.changed
		n.mu.Unlock()
		if view.Rev > rev {
			return view, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
