package node

import (
	"context"
	cryptorand "crypto/rand"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/base/panics"
	"stayline/internal/base/trouble"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/address"
	"stayline/internal/cluster/gate"
	"stayline/internal/cluster/lease"
	"stayline/internal/cluster/peer"
	"stayline/internal/cluster/peer/link"
	"stayline/internal/cluster/warden"
	"stayline/internal/ledger"
	"stayline/internal/media/relay"
	"stayline/internal/operation/capture"
	"stayline/internal/provision/directory"
	"stayline/internal/server"
	"stayline/internal/server/health"
	"stayline/internal/server/plan"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/lamps"
	"stayline/internal/sip/marks"
	"stayline/internal/sip/registrar"
	"stayline/internal/sip/transport"
	"stayline/internal/sip/trunk"
	"stayline/internal/store"
)

// incarnation is everything that lives and dies with one lease. Nothing of it is reused by the next.
type incarnation struct {
	node      *node
	self      cluster.Server
	wasCutOff bool // The last one was.
	log       *slog.Logger
	ctx       context.Context
	// end drops everything in silence: no BYE, no unREGISTER and no record.
	end context.CancelFunc

	gate      *gate.Keeper
	warden    *warden.Warden
	device    *address.Link
	mover     address.Mover
	relay     *relay.Relay
	borrower  *borrower
	link      *link.Link
	transport *transport.Transport
	marks     *marks.Service
	session   store.Session
	guard     *auth.Guard

	loop       *loop.Real // Runs server and trunks.
	turns      *loop.Turns
	server     *server.Server
	trunks     *trunk.Manager
	view       *cluster.View                  // The server's.
	unseen     atomic.Pointer[cluster.View]   // The newest that the server has not had.
	unopened   map[netip.Addr]cluster.Address // The held addresses for which a socket could not be opened.
	succession cluster.Succession             // Under the node's lock.
	// The registrar has a loop of its own, so that a crowd of phones delays no call.
	registrarLoop *loop.Real
	registrar     *registrar.Registrar
	// So have the lamps.
	lampLoop *loop.Real
	lamps    *lamps.Service
	// What each source has waiting on the three loops.
	registering, calling, watching, straying transport.Backlog

	received atomic.Uint64 // SIP messages.
	serving  atomic.Bool
	draining atomic.Bool
	linkGone atomic.Bool // Its interface has been deleted.
	stalled  atomic.Bool // It has asked to be replaced because its writes hung.
}

// incarnate runs one incarnation until it is fenced or ctx ends, and returns when nothing of it is left.
// Its entry begins as the given one.
func (n *node) incarnate(ctx context.Context, steadyAfter time.Duration, entry cluster.Server) (*incarnation, error) {
	in := &incarnation{node: n, unopened: map[netip.Addr]cluster.Address{}}
	in.loop, in.turns = loop.NewInTurns()
	in.registrarLoop, in.lampLoop = loop.NewFollower(in.turns), loop.NewFollower(in.turns)
	in.borrower = newBorrower(in.limitLoan)
	in.draining.Store(entry.Draining)
	in.wasCutOff = n.latest().Ends.Silent()
	in.ctx, in.end = context.WithCancel(ctx)
	var closers []func()
	defer func() {
		in.end()
		_ = in.gate.Close() // It shuts at once. If the kernel fails, the warden surrenders nothing.
		n.running.Store(nil)
		for _, closer := range closers {
			closer()
		}
	}()
	defer panics.Exit()

	if in.gate = n.awaitGate(ctx); ctx.Err() != nil {
		return in, nil
	}
	err := in.openMover()
	if err != nil {
		return nil, err
	}
	closers = append(closers, in.mover.Close)
	in.warden, err = warden.Start(in.ctx, warden.Config{
		Name: n.cfg.Name, Endpoint: n.cfg.Endpoint, Secret: n.secret, Lease: n.cfg.Lease, Page: n.page, Gate: in.gate.Key(),
		Interface: n.cfg.Addresses.Interface, Floating: n.cfg.Addresses.Mode != config.ModeFixed, Patience: n.cfg.Addresses.Move().Patience(),
		OnVerdict: in.onVerdict, OnReopen: in.onGateReopen, OnRemade: in.onGateRemade, OnUnanswered: n.watchGrantors(), Log: n.log,
	})
	if err != nil {
		return in.unlessLinkGone(err)
	}
	closers = append(closers, in.warden.Wait)
	n.catchUp(ctx) // The bulk of it, while nobody waits for a renewal.
	entry.Name, entry.Endpoint, entry.Lease = n.cfg.Name, n.cfg.Endpoint, n.cfg.Lease
	entry.Mode, entry.KernelGate = n.cfg.Addresses.Mode, in.gate.Unavailable() == nil
	entry.Place, entry.Segments = n.place(), n.segments()
	if in.self, err = n.join(ctx, entry); err != nil {
		return nil, err
	}
	n.catchUp(ctx)
	in.log = n.log.With("incarnation", in.self.Incarnation)
	if err := in.open(&closers); err != nil {
		return in.unlessLinkGone(err)
	}

	n.mu.Lock()
	in.view = n.view.Load()
	in.wire(steadyAfter)
	n.running.Store(in)
	in.setView(in.view)
	n.mu.Unlock()
	var watchers sync.WaitGroup
	watchers.Go(func() { followSegments(in.ctx, entry.Segments, n.segments, in.setSegments) })
	watchers.Go(func() { in.borrower.run(in.ctx, in.log) })
	closers = append(closers, watchers.Wait)
	if err := runWatched(in.ctx, in.node.page.Hung, in.log, in.loop, in.registrarLoop, in.lampLoop); err != nil {
		closers = []func(){in.mover.Close} // The loop may hold the other parts' locks, and they end with the process.
		return nil, err
	}
	return in, nil
}

// unlessLinkGone forgives a start that failed because the interface went meanwhile.
func (in *incarnation) unlessLinkGone(err error) (*incarnation, error) {
	if in.linkGone.Load() {
		return in, nil
	}
	return nil, err
}

// open starts the parts that have sockets. None of them sends before the first lease.
func (in *incarnation) open(closers *[]func()) error {
	cfg, secret := in.node.cfg, in.node.secret
	var err error
	in.relay, err = relay.Start(in.ctx, relay.Config{
		Incarnation: in.self.Incarnation, Endpoint: cfg.Endpoint, Secret: secret, Gate: in.gate, Media: cfg.Media, SIP: cfg.SIP,
		Interface: cfg.Addresses.Interface, OnReport: in.onReport, Pulse: in.node.page.Pulse, Log: in.log,
		Heirs: func(view *cluster.View) []cluster.Heir { return plan.New(view).Heirs(in.self.Incarnation) },
		Music: func(name string) []int16 { return in.directory().Music(name) }, Files: in.node.sounds, Spool: in.node.spool.Load(),
		Replacement: func(tenant, prompt string) string {
			t, _ := in.directory().Tenant(tenant)
			return t.Prompts[prompt]
		},
	})
	if err != nil {
		return err
	}
	*closers = append(*closers, in.relay.Close)

	in.link, err = link.Start(in.ctx, link.Config{Self: in.self, TLS: in.node.store.TLS(), Gate: in.gate, Turns: in.turns, OnMessage: in.onPeer, OnGap: in.onGap, Log: in.log})
	if err != nil {
		return err
	}
	*closers = append(*closers, in.link.Close)

	in.session = in.node.store.Session(in.ctx, in.self.Incarnation)
	return in.openSIP(closers)
}

// wire makes the parts that run on the loops.
func (in *incarnation) wire(steadyAfter time.Duration) {
	cfg := in.node.cfg
	root, began := in.session, time.Now()
	session := ledger.NewSession(in.ctx, ledger.SessionConfig{
		Log: in.node.ledger, Self: in.self.Incarnation, Run: rand.Uint64() | 1, Uptime: func() time.Duration { return time.Since(began) }, OnFenced: in.end,
		Reserve: &in.node.reserve, Behind: in.node.ledger.Behind, Turns: in.turns,
	})
	guard := auth.NewGuard(in.node.secret, in.self.Incarnation)
	guard.Log, in.guard = in.log, guard
	guard.Sources = func(phone auth.Caller, done func([]netip.AddrPort)) {
		registrar.Sources(session, in.directory(), phone, done)
	}
	dns := trunk.NewDNS(in.ctx, net.DefaultResolver)
	dns.IPv6 = func() bool { return in.node.view.Load().HasFamily(netip.IPv6Unspecified()) }

	in.registrar = registrar.New(registrar.Config{
		Loop: in.registrarLoop, Ledger: session, Store: root, Directory: in.directory, Guard: guard, Send: in.transport.Send, Flows: in.transport,
		Seated: in.onSeated, Vacated: in.onVacated, Push: office{in}.Push, Rand: newRand(), Log: in.log,
	})
	in.wireLamps(session, guard)
	in.trunks = trunk.New(trunk.Config{
		Loop: in.loop, Store: root, Self: in.self.Incarnation, SIP: cfg.SIP, Guard: guard, Send: in.transport.Send, Resolver: dns,
		Wake:      func(id ident.CallID) bool { return in.server.Wake(id) },
		SendTurns: func(to ident.Incarnation, turns trunk.Turns) { in.link.Send(to, peer.Message{Turns: &turns}) },
		Rand:      newRand(), Log: in.log,
	})
	own := make([]cluster.Address, len(cfg.Addresses.Own))
	for i, ip := range cfg.Addresses.Own {
		own[i] = cluster.Address{IP: ip, Fixed: cfg.Addresses.Mode == config.ModeFixed, Public: cfg.Addresses.Public[ip]}
	}
	in.server = server.New(server.Config{
		Self: in.self, Own: own, SIPPort: cfg.SIP.Port, TLSPort: cfg.SIP.TLSPort, MaxCalls: int(cfg.MaxCalls), Lease: max(cfg.Lease, lease.Cautious), SteadyAfter: steadyAfter,
		CallKey: in.node.secret.Founding().Derive("call id"), Loop: in.loop, Rand: newRand(), Log: in.log, Store: root, Ledger: session,
		Directory: in.directory, Guard: guard, Relay: in.relay, Addresses: in, Trunks: in.trunks, Connections: in.transport,
		Undelivered: in.undelivered, SpoolDisk: in.node.unsaved, SendSIP: in.transport.Send, SendPeer: in.link.Send, Raise: trouble.Node.Raise, Hearing: in.relay.Hearing, Silence: in.relay.Silence,
		AskReplacement: func() {
			in.stalled.Store(true)
			in.node.page.AskReplacement()
		},
		Vitals: func() health.Vitals {
			return health.Vitals{Vitals: in.relay.Vitals(), Unconnected: in.link.Unconnected(), Slack: in.node.page.Slack()}
		},
		WasCutOff: in.wasCutOff, Secret: in.node.secret, Office: office{in}, Seal: in.node.sounds.Sealer,
		Trace: func(id ident.CallID, epoch ident.Epoch, at time.Time, flow sip.Flow, sent bool, message []byte) {
			in.node.capture.Record(capture.Message{Call: id, Epoch: epoch, At: at, Sent: sent, Flow: flow, Data: message})
		},
		Locate: func(phone call.Phone, done func([]registrar.Contact, error)) {
			registrar.Lookup(session, in.directory(), phone.Tenant, phone.Extension, done)
		},
		Move: cfg.Addresses.Move(), Network: in.network(),
		Received: in.received.Load, Flaps: &in.node.flaps, Landmarks: &in.node.landmarks, Ping: in.node.ping,
		SamplePhones: func(n int, done func([]sip.Flow)) {
			in.registrarLoop.Post(func() { done(in.registrar.Sample(n)) })
		},
		Resolve: dns.ResolveURI,
	}, in.view)
}

func (in *incarnation) directory() directory.Directory { return in.node.provisioning.Current() }

// drain asks the server to drain, and reports whether it has, and for how long carriers' turns still need it.
func (in *incarnation) drain(ctx context.Context) (bool, time.Duration) {
	var drained bool
	var needed time.Duration
	if !in.ask(ctx, func() { drained, needed = in.server.Drain(), in.server.Needed() }) {
		return false, 0
	}
	return drained, needed
}

// ask runs a function on the server's loop, and reports whether it has. If not, it still may.
func (in *incarnation) ask(ctx context.Context, f func()) bool {
	done := make(chan struct{})
	in.loop.Post(func() {
		f()
		close(done)
	})
	select {
	case <-done:
		return true
	case <-in.ctx.Done():
	case <-ctx.Done():
	}
	return false
}

func newRand() *rand.Rand {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // Documented never to fail.
	return rand.New(rand.NewChaCha8(seed))
}
