package warden

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

// GrantorConfig configures a member's grantor.
type GrantorConfig struct {
	Name     ident.NodeName
	Endpoint ident.Endpoint
	Secret   keys.Secret
	Store    store.Client
	// OnLapsed is called when a server has been silent for half its lease, and again when its grant has run out.
	// It has a goroutine of its own; names that pile up behind it are dropped.
	OnLapsed func(ident.NodeName)
	Log      *slog.Logger
}

// grantor is the member's side of the grantor's process, and its way to the store.
type grantor struct {
	GrantorConfig
	child     *child
	silent    chan ident.NodeName
	installed chan uint64 // Holds the newest version only.
}

// RunGrantor grants leases until ctx ends, and then returns nil.
func RunGrantor(ctx context.Context, config GrantorConfig) error {
	g := &grantor{GrantorConfig: config, silent: make(chan ident.NodeName, 256), installed: make(chan uint64, 1)}
	g.child = &child{
		program: grantorProgram, setup: setup{Name: config.Name, Endpoint: config.Endpoint, Secret: config.Secret.Reveal()},
		log: config.Log, lookEvery: 250 * time.Millisecond,
		onReport: g.heed, onLook: func() {}, onEnd: func() {}, ready: make(chan struct{}),
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return g.child.supervise(ctx) })
	group.Go(func() error { return g.mirror(ctx) })
	group.Go(func() error { return each(ctx, g.installed, func(version uint64) { g.install(ctx, version) }) })
	group.Go(func() error { return each(ctx, g.silent, config.OnLapsed) })
	return group.Wait()
}

func (g *grantor) heed(r report) {
	for _, name := range r.Silent {
		select {
		case g.silent <- name:
		default:
		}
	}
	if r.Installed != 0 {
		select {
		case <-g.installed:
		default:
		}
		g.installed <- r.Installed
	}
	for _, length := range r.Given {
		logLength(g.Log, "lease given", length)
	}
	for _, loan := range r.Loans {
		wall, now := time.Now(), clock.BootNow()
		g.Log.Info("address lent", "address", loan.IP, "standby", loan.Standby, "since", wall.Add(loan.Since.Sub(now)), "until", wall.Add(loan.Until.Sub(now)))
	}
}

// mirror fails on an entry that it cannot read, since that might be a fence.
func (g *grantor) mirror(ctx context.Context) error {
	// Once the grantor has its port, every earlier run is over, and no view of theirs is newer than the first here.
	select {
	case <-g.child.ready:
	case <-ctx.Done():
		return nil
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	view := &cluster.View{}
	var failure error
	g.Store.Mirror(ctx, cluster.Prefix, func(rev store.Revision, changes []store.Entry) {
		if failure != nil {
			return
		}
		if view, failure = view.With(rev, changes); failure != nil {
			stop()
			return
		}
		g.child.order(ordersFor(0, view))
	})
	if failure != nil {
		return fmt.Errorf("grantor: %w", failure)
	}
	return nil
}

// install writes conditionally, so that a write which commits late cannot lower the version.
func (g *grantor) install(ctx context.Context, version uint64) {
	key := cluster.InstalledKey(g.Name)
	txn := store.Txn{Reads: []store.Query{{Key: key}}}
	for {
		result, err := g.Store.Do(ctx, txn)
		if err != nil {
			if ctx.Err() == nil {
				g.Log.Error("cannot record the installed member list", "version", version, "error", err)
			}
			return
		}
		var rev store.Revision
		for _, entry := range result.Pages[0].Entries {
			if stored, err := codec.Decode[uint64](entry.Value); err == nil && stored >= version {
				return
			}
			rev = entry.Rev
		}
		txn.If, txn.Then = []store.Cond{{Key: key, Rev: rev}}, []store.Op{{Key: key, Value: codec.Encode(version)}}
	}
}

func each[T any](ctx context.Context, values <-chan T, handle func(T)) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case value := <-values:
			handle(value)
		}
	}
}
