package lease

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/priority"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

// GrantorConfig configures a member's grantor.
type GrantorConfig struct {
	Name     ident.NodeName
	Endpoint ident.Endpoint
	Secret   keys.Secret
	Store    store.Client
	// OnLapsed, if set, is called when a server has been silent for half its lease, and again when its grant
	// has run out. It has a goroutine of its own; names that pile up behind it are dropped.
	OnLapsed func(ident.NodeName)
	Log      *slog.Logger
}

type grantor struct {
	GrantorConfig
	socket    *socket[Renewal, Status]
	view      atomic.Pointer[cluster.View] // The newest that the core has not seen.
	silent    chan ident.NodeName
	installed chan uint64 // Holds the newest version only.
}

// RunGrantor grants leases until ctx ends, and then returns nil.
func RunGrantor(ctx context.Context, config GrantorConfig) error {
	socket, err := listen[Renewal, Status](config.Endpoint.For(ident.Grantor), config.Secret)
	if err != nil {
		return err
	}
	defer socket.close()
	// Having the port shows that the last run is over, so the assumed lease is counted from here.
	core := NewGrantorCore(config.Name, newRun(), clock.BootNow())
	g := &grantor{GrantorConfig: config, socket: socket, silent: make(chan ident.NodeName, 256), installed: make(chan uint64, 1)}

	group, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, socket.wake)()
	group.Go(func() error { return g.mirror(ctx) })
	group.Go(func() error { return each(ctx, g.installed, func(version uint64) { g.install(ctx, version) }) })
	if config.OnLapsed != nil {
		group.Go(func() error { return each(ctx, g.silent, config.OnLapsed) })
	}
	group.Go(func() error {
		g.serve(ctx, core)
		return nil
	})
	return group.Wait()
}

func (g *grantor) serve(ctx context.Context, core *GrantorCore) {
	priority.Raise()
	for ctx.Err() == nil {
		g.socket.wait(core.Deadline())
		if view := g.view.Swap(nil); view != nil {
			g.carryOut(core.SetView(clock.BootNow(), view))
		}
		g.socket.receive(func(from netip.AddrPort, r Renewal) { g.carryOut(core.Receive(clock.BootNow(), from, r)) })
		g.carryOut(core.Tick(clock.BootNow()))
	}
}

func (g *grantor) carryOut(effects GrantorEffects) {
	g.socket.send(effects.Send)
	for _, name := range effects.Silent {
		select {
		case g.silent <- name:
		default:
		}
	}
	if effects.Installed != 0 {
		select {
		case <-g.installed:
		default:
		}
		g.installed <- effects.Installed
	}
}

// mirror fails on an entry that it cannot read, since that might be a fence.
func (g *grantor) mirror(ctx context.Context) error {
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
		g.view.Store(view)
		g.socket.wake()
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
