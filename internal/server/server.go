// Package server wires the parts of one incarnation together, the same for a real node and the simulation:
//
//	edge       takes messages from phones and carriers, and places new calls; admission decides which are let in
//	router     brings each message to its call's owner
//	owner      runs the calls that this server owns
//	dispatch   tells callers in queues which agents are free
//	callstore  is the one door to what is stored for each call
//	holder     holds service addresses, and carries out owners' orders on them
//	takeover   replaces a lost server, and drain empties this one; plan says who gets what
//	standby    carries a lost server's audio until the takeover
//	health     knows whether this server can send, write, serve its addresses and reach its ends
//
// All of it runs on one loop and reaches the world only through the ports in Config.
//
// Nothing here checks the lease. A server without one goes on thinking; the gate stops what it sends, the
// store refuses what it writes once it is fenced, and other servers refuse its orders.
package server

import (
	"net/netip"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/server/admission"
	"stayline/internal/server/callstore"
	"stayline/internal/server/dispatch"
	"stayline/internal/server/drain"
	"stayline/internal/server/edge"
	"stayline/internal/server/health"
	"stayline/internal/server/holder"
	"stayline/internal/server/owner"
	"stayline/internal/server/part"
	"stayline/internal/server/router"
	"stayline/internal/server/spool"
	"stayline/internal/server/standby"
	"stayline/internal/server/takeover"
	"stayline/internal/sip"
	"stayline/internal/sip/lamps"
	"stayline/internal/sip/txn"
)

// Server is one incarnation. Its methods, but for Screen, are called on its loop.
type Server struct {
	env     *part.Env
	granted bool // The lease has held at least once.

	outages   *health.Outages
	entry     *health.Entry
	heartbeat *health.Heartbeat
	reach     *health.Reach
	absence   *health.Absence
	witness   *health.Witness
	draws     *health.Draws
	removals  *health.Removals
	links     *health.Links
	serving   *health.Serving
	takeover  *takeover.Takeover
	copies    *standby.Holder
	keeper    *standby.Keeper
	spooled   *spool.Keeper
	addresses *holder.Addresses
	mover     *holder.Mover
	invites   *holder.Invitations
	orders    *holder.Orders
	routes    *router.Routes
	router    *router.Router
	owner     *owner.Owner
	edge      *edge.Edge
	admission *admission.Queue
	queues    *dispatch.Dispatcher
	drain     *drain.Drain
	trunks    Trunks
}

// New starts a server from a view that includes its incarnation. It holds nothing until Granted.
func New(cfg Config, view *cluster.View) *Server {
	s := &Server{admission: admission.New(), trunks: cfg.Trunks}
	s.env = &part.Env{
		Self: cfg.Self.Incarnation, Name: cfg.Self.Name, Lease: cfg.Lease, CallKey: cfg.CallKey,
		Loop: cfg.Loop, Rand: cfg.Rand, Log: cfg.Log, SendPeer: cfg.SendPeer, Reconcile: s.reconcile,
	}
	s.env.Root = part.NewRoot(s.env, cfg.Store)
	s.env.SetView(view)
	s.wire(cfg)
	s.takeover.NoteFences()
	s.reach.NoteView()
	s.router.Detour()

	loop.Every(cfg.Loop, callstore.HeartbeatEvery, s.heartbeat.Beat)
	loop.Every(cfg.Loop, takeover.AheadLifetime, s.takeover.ForgetListsAhead)
	loop.Every(cfg.Loop, health.WakeEvery, s.outages.NoticeStall)
	loop.Every(cfg.Loop, router.RouteLifetime, s.routes.ForgetIdle)
	loop.Every(cfg.Loop, router.DetourAfter, func() {
		s.router.Detour()
		s.owner.AcknowledgeOverdue()
	})
	loop.Every(cfg.Loop, holder.ForgetEvery, s.mover.ForgetInvites)
	if cfg.Move.Slow() {
		loop.Every(cfg.Loop, holder.InviteEvery, s.invites.Check)
	}
	loop.Every(cfg.Loop, drain.StepEvery, func() {
		if s.outages.Leased() {
			s.drain.Step()
		}
	})
	if cfg.Self.Place.Site != "" {
		loop.Every(cfg.Loop, health.WatchEvery, s.links.Watch)
	}
	loop.Every(cfg.Loop, health.ProbeEvery, s.reach.Probe)
	loop.Every(cfg.Loop, health.ProbeEvery, func() {
		s.heartbeat.AskIfStalled()
		s.links.Check()
		s.admission.SetSwamped(s.links.Swamped(), cfg.Loop.Now())
		s.absence.Check()
		s.draws.Check()
		s.removals.Check()
		s.serving.Check()
		s.entry.Publish()
		s.copies.Check()
	})
	loop.Every(cfg.Loop, dispatch.SweepEvery, s.queues.Sweep)
	loop.Every(cfg.Loop, admission.TickEvery, func() {
		s.admission.SetLedger(len(s.env.View.Servers), cfg.Ledger.Behind())
		s.admission.Tick(cfg.Loop.Now())
	})
	return s
}

// wire makes the parts, the lower ones first. A closure is a call upwards, to a part that is made later.
func (s *Server) wire(cfg Config) {
	env := s.env
	calls, accounts := callstore.New(env, cfg.Ledger, cfg.Secret), takeover.Accounts{Root: env.Root}
	s.routes = router.NewRoutes(env)
	s.outages = health.NewOutages(env, func(since time.Time) { s.owner.Resume(since) })
	s.entry = &health.Entry{Env: env, Outages: s.outages, SteadyAfter: cfg.SteadyAfter, Located: cfg.Self, Raise: cfg.Raise}
	s.entry.NoStandby = !cfg.Addresses.CanStandIn()
	service := waryService{cfg.Addresses, s.outages}
	s.spooled = spool.NewKeeper(spool.New(spool.Config{
		Env: env, Store: calls, Suspended: s.outages.Suspended, Disk: cfg.SpoolDisk,
		Alone:   func(id ident.CallID) bool { return s.owner.InvitedAlone(id) },
		Stored:  func(write callstore.Write, saved callstore.Saved) { s.owner.Stored(write, saved) },
		Refused: func(id ident.CallID, err error) { s.owner.NotStored(id, err) },
	}), func(bids []takeover.Bid) { s.owner.Claim(bids) }, s.routes.Learn)
	effects := takeover.Effects{
		List: calls.List, FenceRoot: calls.FenceRoot, FenceLedger: calls.FenceLedger, Record: accounts.Record, Remove: accounts.Remove,
		Reserve: cfg.Relay.Reserve,
		Fenced:  s.fenced,
		Order:   func(order peer.ToHolder) { s.orders.Submit(order) },
		Claim:   func(bids []takeover.Bid) { s.owner.Claim(bids) },
		Revise:  s.spooled.Revise,
	}
	if cfg.Undelivered != nil {
		effects.AskDelivery = func(to ident.Incarnation, question peer.Delivery) { s.tell(to, peer.Message{AskDelivery: &question}) }
	}
	s.takeover = takeover.New(env, effects)
	s.keeper = standby.NewKeeper(env, cfg.Addresses, cfg.Relay)
	s.copies = standby.NewHolder(standby.HolderConfig{Env: env, Relay: cfg.Relay, Enabled: !cfg.Move.Slow(), Leased: s.outages.Leased, Quiet: s.takeover.IsQuiet})
	s.addresses = holder.NewAddresses(holder.AddressesConfig{
		Env: env, Own: cfg.Own, Move: cfg.Move, Service: copiedService{service, s}, Takeover: s.takeover, Undelivered: cfg.Undelivered,
		AbsentUntil: func() time.Time { return s.absence.Until() }, Answering: func(ip netip.Addr) int { return s.reach.AnsweringPhones(ip) },
		OnHandover: func(ip netip.Addr, refused bool) {
			var unserved time.Time
			if refused {
				unserved = s.serving.UnheardSince(ip)
			}
			s.absence.Part(ip, unserved)
		},
	})
	s.mover = holder.NewMover(s.addresses, copiedConnections{cfg.Connections, s}, cfg.Flaps)
	s.invites = holder.NewInvitations(s.mover, cfg.Network)
	if cfg.Received == nil {
		cfg.Received = func() uint64 { return 0 }
	}
	s.serving = health.NewServing(health.ServingConfig{
		Env: env, Outages: s.outages, Addresses: s.addresses, Service: cfg.Addresses, GiveUp: s.mover.GiveUp, Raise: cfg.Raise,
		Arrived: s.addresses.Arrived, Silence: cfg.Silence, Move: cfg.Move,
		Entry: s.entry, ReachJudges: func(d time.Duration) bool { return s.reach.Judges(d) }, LostPhones: func(ip netip.Addr) int { return s.reach.LostPhones(ip) },
	})
	s.reach = health.NewReach(health.ReachConfig{
		Env: env, Outages: s.outages, Addresses: s.addresses, Trunks: cfg.Trunks, Drawn: cfg.Addresses.Drawn, Bridging: cfg.Relay.Bridging,
		Received: cfg.Received, SamplePhones: cfg.SamplePhones, SendSIP: cfg.SendSIP, Fence: calls.FenceRoot,
		Entry: s.entry, WasCutOff: cfg.WasCutOff, Hearing: cfg.Hearing, Unproven: s.serving.Unproven, OnProbe: s.serving.NoteProbe, OnAnswer: s.serving.NoteAnswer,
		Landmarks: cfg.Landmarks, Ping: cfg.Ping,
		TrunkHost: func(name string) string {
			trunk, _ := cfg.Directory().Trunk(name)
			return trunk.Host
		},
	})
	s.witness = health.NewWitness(s.outages, func(anchor netip.AddrPort) { cfg.Relay.Ask(anchor) })
	s.absence = health.NewAbsence(env, s.outages, s.reach, func(event call.Unreached) { s.owner.UnreachedAt(event) })
	s.draws = health.NewDraws(health.DrawsConfig{
		Env: env, InheritedAt: s.addresses.InheritedAt, Drawn: cfg.Addresses.Drawn, Tell: func(event call.Unreached) { s.owner.UnreachedAt(event) },
	})
	s.removals = health.NewRemovals(health.RemovalsConfig{
		Env: env, Outages: s.outages, Missing: cfg.Addresses.Missing, Tell: func(event call.Unreached) { s.owner.UnreachedAt(event) },
	})
	s.links = health.NewLinks(health.LinksConfig{
		Env: env, Outages: s.outages, Entry: s.entry, Vitals: cfg.Vitals, Patience: cfg.Move.Patience(), Reported: s.takeover.IsReported, Raise: cfg.Raise, SlowStore: func() bool { return s.heartbeat.SlowStore() },
		HalfEmpty: func() bool { return 2*s.Calls() <= cfg.MaxCalls },
	})
	s.heartbeat = health.NewHeartbeat(health.HeartbeatConfig{
		Env: env, Entry: s.entry, Outages: s.outages, Reach: s.reach, Store: calls.Heartbeat,
		AskReplacement: cfg.AskReplacement, OnQuick: func() { s.sendHome(s.serving.Faulty()) }, OnSlow: func() { s.sendHome(true) }, Raise: cfg.Raise,
		Waiting: func() time.Time { return txn.Earliest(s.owner.WaitingSince(), s.spooled.UnknownSince()) },
		Working: func() bool { return s.addresses.HoldsAny() || !s.owner.Empty() },
	})
	responses := holder.NewResponses()
	s.orders = holder.NewOrders(holder.OrdersConfig{
		Env: env, Addresses: s.addresses, Mover: s.mover, Routes: s.routes, Relay: copiedRelay{cfg.Relay, s.copies, s.keeper}, OnFarInvite: s.reach.NoteFarEnd, OnFull: s.serving.NoteFailure,
		OnInvite: func(id ident.CallID, flow sip.Flow) {
			s.reach.NoteInvite(id, flow)
			s.serving.NoteInvite(flow.Local.Addr())
		},
		SendSIP: func(packet sip.Packet) {
			cfg.SendSIP(responses.Settle(packet, env.Now()))
			s.edge.NoteSent(packet)
		},
		Tell: s.answerOwner,
	})
	s.router = router.New(router.Config{
		Env: env, Routes: s.routes, Store: spool.Owners{Keeper: s.spooled}, Outages: s.outages, Reply: s.orders.Reply, RemoveAnchor: s.orders.RemoveAnchor,
		Deliver:  func(message peer.ToOwner) bool { return s.owner.Deliver(message) },
		Admit:    func(invite peer.ToOwner) { s.edge.Admit(invite) },
		FailJoin: func(id ident.CallID) { s.owner.FailJoin(id) },
	})
	s.owner = owner.New(owner.Config{
		Env: env, SIPPort: cfg.SIPPort, TLSPort: cfg.TLSPort, Store: s.spooled, Outages: s.outages, Addresses: s.addresses, Orders: s.orders,
		Routes: s.routes, Router: s.router, Takeover: s.takeover, Copies: s.copies, AskReplacement: cfg.AskReplacement,
		Directory: cfg.Directory, Trunks: cfg.Trunks, Locate: cfg.Locate, Resolve: cfg.Resolve, Trace: cfg.Trace,
		Show: func(shown lamps.Call) { cfg.Office.Show(shown) }, Serve: services{s.routeSoon, cfg.Office, calls, cfg.Seal, s.dispatch, env}.serve,
	})
	s.edge = edge.New(edge.Config{
		Env: env, MaxCalls: cfg.MaxCalls, Outages: s.outages, Reach: s.reach, Addresses: s.addresses,
		Absence: s.absence, Draws: s.draws, Removals: s.removals, Mover: s.mover, Orders: s.orders, Routes: s.routes, Router: s.router, Owner: s.owner,
		Guard: cfg.Guard, Directory: cfg.Directory, Locate: cfg.Locate, ForTrunk: cfg.Trunks.Handle, SendSIP: cfg.SendSIP, Queue: s.admission,
		Lapses: s.takeover.Lapses,
	})
	s.queues = dispatch.New(dispatch.Config{
		Env: env, Store: calls, Directory: cfg.Directory, Route: s.router.Route, Working: s.outages.Leased,
		Place: func(id ident.CallID, first call.Event) bool { return s.edge.Begin(id, first) }, // A call-back that is refused keeps its turn.
	})
	s.drain = drain.New(env, s.owner, s.mover)
}

// waryService announces no address ahead of its write just after an outage. The store is slow then and the survivors'
// views differ, so no packet would be saved, and the server may never become the holder.
type waryService struct {
	holder.Service
	outages *health.Outages
}

func (w waryService) Expect(ip netip.Addr) {
	if !w.outages.Unsettled() {
		w.Service.Expect(ip)
	}
}

func (s *Server) dispatch(r call.Dispatch) { s.queues.Wake(r.Tenant, r.Queue) }

// tell sends a message to any server, this one included.
func (s *Server) tell(to ident.Incarnation, message peer.Message) {
	if to == s.env.Self {
		s.FromPeer(to, message)
	} else {
		s.env.SendPeer(to, message)
	}
}

func (s *Server) routeSoon(message peer.ToOwner) { s.env.Loop.Post(func() { s.router.Route(message) }) }

// fenced follows another server's fence. What it could not pass on to this one is lost with it.
func (s *Server) fenced(inc ident.Incarnation) {
	s.router.Gap(inc)
	if since := s.links.BlockedSince(inc); !since.IsZero() {
		s.owner.Unreached(inc, call.Outage{From: since, To: s.env.Now()}, call.AudioPassed)
	}
}

func (s *Server) reconcile() {
	if !s.granted || !s.env.View.Live(s.env.Self) {
		return
	}
	s.addresses.Claim()
	s.takeover.Sweep()
	s.addresses.Hold()
	s.orders.RetryParked()
	s.copies.Reconcile()
}

// sendHome gives inherited addresses back, unless a takeover is under way.
func (s *Server) sendHome(keepWorking bool) {
	if s.outages.Leased() && !s.takeover.Active() {
		s.mover.SendHome(keepWorking)
	}
}

// Serving reports whether the server has had its lease, and each address that it brings has a live holder.
func (s *Server) Serving() bool { return s.granted && s.addresses.Served() }

// Calls returns the number of calls that the server runs.
func (s *Server) Calls() int { return s.owner.Calls() }
