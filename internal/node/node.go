// Package node puts one node together: its way to the store, its member if it has one, the provisioning,
// the admin API and, if it is a server, one incarnation after another.
package node

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"stayline/internal/base/clock"
	"stayline/internal/base/config"
	"stayline/internal/base/durable"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/panics"
	"stayline/internal/base/rawconn"
	"stayline/internal/base/trouble"
	"stayline/internal/cluster"
	"stayline/internal/cluster/address"
	"stayline/internal/cluster/agree"
	peerlink "stayline/internal/cluster/peer/link"
	"stayline/internal/cluster/warden"
	"stayline/internal/ledger"
	medialink "stayline/internal/media/link"
	"stayline/internal/operation/admin"
	"stayline/internal/operation/capture"
	"stayline/internal/provision"
	"stayline/internal/provision/directory"
	"stayline/internal/records/archive"
	"stayline/internal/records/unsaved"
	"stayline/internal/server/health"
	"stayline/internal/server/holder"
	"stayline/internal/sip/marks"
	"stayline/internal/sip/push"
	"stayline/internal/sip/shaken"
	soundsclient "stayline/internal/sounds/client"
	"stayline/internal/sounds/spool"
	"stayline/internal/store/etcd"
	"stayline/internal/store/member"
	replicaclient "stayline/internal/store/replica/client"
	"stayline/internal/voicemail/delivery"
)

// errLeft ends a node that has drained on request.
var errLeft = errors.New("the node has left")

type node struct {
	cfg          config.Node
	secret       keys.Secret
	log          *slog.Logger
	store        *etcd.Client
	ledger       *replicaclient.Client
	sounds       *soundsclient.Client
	spool        atomic.Pointer[spool.Spool] // Nil unless the node is a server.
	delivery     *delivery.Config            // Nil unless the node is a member.
	reserve      ledger.Reserve
	unsaved      *unsaved.Folder
	member       atomic.Pointer[member.Member] // Nil unless the node is one.
	provisioning *provision.Provisioning
	capture      capture.Recorder
	time         *agree.Keeper
	routers      address.Routers // Nil unless addresses move by BGP.
	page         *warden.Page    // Nil unless the node is a server.
	shelf        *marks.Shelf
	shaken       *shaken.Service // Nil unless the node is a server.
	pushes       push.Sender

	joined    bool             // It has had an incarnation.
	gated     bool             // It began with the kernel's gate.
	landmarks health.Landmarks // On the loop of each incarnation in turn.
	flaps     holder.Flaps     // Likewise.

	// mu orders the views that the running incarnation is given.
	mu        sync.Mutex
	view      atomic.Pointer[cluster.View]
	changed   chan struct{} // Closed and replaced with each view.
	running   atomic.Pointer[incarnation]
	lastEntry atomic.Pointer[cluster.Server] // As its latest incarnation was last seen.
}

// Run runs the node until ctx ends, which stops it at once, or until leave is closed and it has handed over
// what it holds. It begins again whenever the store gives up the history that the node has followed.
func Run(ctx context.Context, cfg config.Node, leave <-chan struct{}, log *slog.Logger) error {
	rawconn.SetSignallingDSCP(*cfg.WithDefaults().DSCP)
	if err := rawconn.SetOwnAddress(cfg.Endpoint.Addr()); err != nil {
		return err
	}
	for {
		err := runOnce(ctx, cfg, leave, log)
		if !errors.Is(err, member.ErrParted) {
			return err
		}
		log.Warn("the node starts again", "because", err)
	}
}

func runOnce(ctx context.Context, cfg config.Node, leave <-chan struct{}, log *slog.Logger) error {
	secret, err := keys.Load(cfg.SecretFile)
	if err != nil {
		return err
	}
	if err := durable.MkdirAll(cfg.DataDir, 0o700); err != nil {
		return err
	}
	n := &node{cfg: cfg, secret: secret, log: log, changed: make(chan struct{})}
	n.view.Store(&cluster.View{})
	n.openUnsaved()
	if cfg.Server {
		if err := n.checkGate(); err != nil {
			return err
		}
		if n.shaken, err = shaken.Open(cfg.Shaken); err != nil {
			return err
		}
		if n.page, err = warden.NewPage(); err != nil {
			return err
		}
	}

	group, ctx := errgroup.WithContext(ctx)
	if cfg.Server {
		group.Go(func() error { return n.page.Tick(ctx) })
		group.Go(func() error { n.tryKernel(ctx); return nil })
	}
	group.Go(func() error { return n.run(ctx, group) })
	group.Go(func() error {
		select {
		case <-ctx.Done():
			return nil
		case <-leave:
			n.leave(ctx)
			return errLeft
		}
	})
	if err := group.Wait(); !errors.Is(err, errLeft) && !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func (n *node) run(ctx context.Context, group *errgroup.Group) (err error) {
	writable := make(chan struct{})
	client, err := etcd.Dial(ctx, etcd.Config{
		Name: n.cfg.Name, Endpoint: n.cfg.Endpoint, Secret: n.secret, Members: n.founders(), DataDir: n.cfg.DataDir, Writable: writable, Log: n.log,
	})
	if err != nil {
		return err
	}
	defer client.Close()
	n.store, n.ledger = client, replicaclient.Dial(ctx, client)
	defer n.ledger.Close()
	n.sounds = n.dialSounds(ctx)
	if err := n.refuseOldMembers(ctx); err != nil {
		return err
	}
	group.Go(func() error { return n.awaitOwnFormat(ctx, writable) })
	group.Go(func() error { return member.AwaitParting(ctx, client) })
	n.time = &agree.Keeper{
		Calendar: clock.Node, Wall: time.Now, Probe: client.Probe(), Log: n.log,
		Members: func() []cluster.Member { return n.view.Load().Members.List },
	}
	if n.cfg.Member {
		stop, err := n.startMember(ctx, group)
		if err != nil {
			return err
		}
		defer stop()
	}
	defer panics.Exit()
	group.Go(func() error { return n.mirror(ctx) })

	n.provisioning = provision.New(provision.Config{Store: n.store, Secret: n.secret, Log: n.log, Changed: func(directory.Directory) {
		if running := n.running.Load(); running != nil {
			running.loop.Post(running.updateTrunks)
		}
	}})
	api := admin.Config{
		Node: n.cfg, Secret: n.secret, Store: n.store, Ledger: n.ledger, View: n.view.Load, Provisioning: n.provisioning,
		Mailboxes: n.mailboxes(), Records: archive.NewReader(n.store, n.ledger), Members: member.Operator{Client: n.store}, Capture: &n.capture, Leader: n.leader, Troubles: &trouble.Node, Log: n.log,
	}
	if voter := n.member.Load(); voter != nil {
		api.Waiting, api.LacksRecords = voter.Waiting, voter.LacksRecords
	}
	if n.cfg.Server {
		api.Local, api.Lease = n, n.page.Lease
	}
	group.Go(func() error { return admin.Serve(ctx, api) })
	group.Go(func() error { return n.paceCollector(ctx) })
	group.Go(func() error { return n.watchDisk(ctx) })
	group.Go(func() error { return n.watchPorts(ctx) })
	if err := n.provisioning.Follow(ctx); err != nil {
		return err
	}
	if err := n.keepTime(ctx, group); err != nil {
		return err
	}
	if err := n.view.Load().AddressClash(n.cfg); err != nil {
		return mistake{err}
	}
	group.Go(func() error {
		n.provisioning.Reseal(ctx)
		return nil
	})
	if _, err := ledger.AwaitOpen(ctx, n.ledger); err != nil {
		return err
	}
	if err := n.awaitOldestLevel(ctx); err != nil {
		return err
	}
	n.keepUnsaved(ctx, group)
	group.Go(func() error { return n.deliver(ctx) })
	group.Go(func() error { return n.readQueues(ctx) })
	if n.shelf, err = marks.Listen(ctx, n.cfg.Endpoint, n.store.TLS(), n.log); err != nil {
		return err
	}
	defer n.shelf.Close()
	if n.cfg.Server {
		group.Go(func() error {
			n.reserve.Watch(ctx, n.ledger)
			return nil
		})
		group.Go(func() error { return n.relight(ctx) })
		n.spool.Store(n.startSpool())
		defer n.spool.Load().Close()
		return n.serve(ctx)
	}
	group.Go(func() error { return peerlink.PassOn(ctx, n.cfg.Endpoint, n.store.TLS(), n.view.Load) })
	return medialink.PassOn(ctx, n.cfg.Endpoint, n.secret, n.view.Load)
}

// keepTime returns once the node has asked the members for the time, which must come before its first call.
func (n *node) keepTime(ctx context.Context, group *errgroup.Group) (err error) {
	for view := new(cluster.View); len(view.Members.List) == 0; {
		if view, err = n.awaitView(ctx, view.Rev); err != nil {
			return err
		}
	}
	asked := make(chan struct{})
	group.Go(func() error {
		n.time.Run(ctx, func() { close(asked) })
		return nil
	})
	<-asked
	return nil
}

func (n *node) founders() []cluster.Member {
	founders := make([]cluster.Member, len(n.cfg.Members))
	for i, founder := range n.cfg.Members {
		founders[i] = cluster.Member(founder)
	}
	return founders
}

func (n *node) leader(context.Context) ident.NodeName {
	for _, status := range n.store.Status() {
		if status.Leader {
			return status.Name
		}
	}
	return ""
}
