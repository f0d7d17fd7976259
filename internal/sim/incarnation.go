package sim

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/clock"
	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/lease"
	"stayline/internal/cluster/peer"
	"stayline/internal/ledger"
	"stayline/internal/server"
	"stayline/internal/server/holder"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/lamps"
	"stayline/internal/sip/registrar"
	"stayline/internal/sip/trunk"
	"stayline/internal/sip/txn"
)

const (
	sipPort      = 5060
	steadyAfter  = time.Second
	writeTimeout = 10 * time.Second // The transport's.
	// retransmit is how soon a connection between servers tries again.
	retransmit = 200 * time.Millisecond
	// stuckTime is when it gives up what it could not deliver.
	stuckTime = time.Second
)

var secret keys.Secret

// incarnation wires the real parts as package node does, with models for those that have sockets.
type incarnation struct {
	world  *world
	node   *node
	self   cluster.Server
	ledger *ledger.Session

	renewer   *thread
	holder    *lease.HolderCore
	alarm     alarm
	until     clock.Boot    // The gate's deadline.
	shutUntil time.Duration // Of a gate that is slow to take its deadline.
	longest   time.Duration // The longest lease that it has asked for.

	loop           *thread
	view           *cluster.View
	server         *server.Server
	registrar      *registrar.Registrar
	trunks         *trunk.Manager
	lamps          *lamps.Service // Nil unless the plan is an office's.
	relay          *relay
	held           map[netip.Addr]bool
	heldAt         map[netip.Addr]time.Duration
	missing        map[netip.Addr]span // When a story has an address off the interface.
	overhearsUntil map[netip.Addr]time.Duration
	askedAhead     map[netip.Addr]time.Duration // When it asked for each address that it was invited to draw.
	reclaimedUntil time.Duration
	// obeying is the owner whose order the loop is handling, if any.
	obeying     ident.Incarnation
	links       map[ident.Incarnation]*link
	connections map[sip.Flow]*connection
	succession  cluster.Succession
	loans                     // loans.go
	readAt      time.Time     // No two messages are read at one time.
	beatAt      time.Duration // When it sent a heartbeat that has had no answer; else 0.
	lastSeenAt  time.Duration // When the judge last found it alive and not fenced.
	lookups     int           // Of phones.
	stalled     bool          // It has asked to be replaced.

	// fenceAnsweredAt is when the ledger last confirmed another's fence to it.
	fenceAnsweredAt time.Time
}

func (in *incarnation) String() string {
	return fmt.Sprintf("%s#%d", in.node.name, in.self.Incarnation)
}

func (n *node) incarnate(self cluster.Server, view *cluster.View) *incarnation {
	w := n.world
	in := &incarnation{
		world: w, node: n, self: self, renewer: w.newThread(), loop: w.newThread(), view: view,
		holder: lease.NewHolderCore(self.Incarnation, lease.Run(w.rand.Uint64()|1), w.plan.Lease),
		held:   map[netip.Addr]bool{}, links: map[ident.Incarnation]*link{}, connections: map[sip.Flow]*connection{},
	}
	w.incarnations[self.Incarnation], in.loans = in, loans{map[netip.Addr]clock.Boot{}, map[netip.Addr]lease.Verdict{}}
	in.overhearsUntil = map[netip.Addr]time.Duration{}
	in.relay, in.askedAhead, in.holder.Patience = newRelay(in), map[netip.Addr]time.Duration{}, w.plan.Move.Patience()
	log := slog.New(logHandler{w, in.String()})
	in.ledger = in.ledgerSession()
	store, book, guard := &session{incarnation: in}, in.ledger, auth.NewGuard(secret, self.Incarnation)
	in.registrar = registrar.New(registrar.Config{
		Loop: in.loop, Store: store, Ledger: book, Directory: w.directory, Guard: guard, Send: in.send, Rand: w.newRand(), Log: log, Push: in.Push,
	})
	in.trunks = trunk.New(trunk.Config{
		Loop: in.loop, Store: store, Self: self.Incarnation, SIP: config.SIP{Port: sipPort}, Guard: guard, Send: in.send,
		Wake:      func(id ident.CallID) bool { return in.server.Wake(id) },
		SendTurns: func(to ident.Incarnation, turns trunk.Turns) { in.sendPeer(to, peer.Message{Turns: &turns}) },
		Rand:      w.newRand(), Log: log,
	})
	in.wireLamps(book, guard, log)
	in.server = server.New(server.Config{
		Self: self, Own: n.own, SIPPort: sipPort, MaxCalls: cmp.Or(w.plan.MaxCalls, 100), Lease: w.plan.Lease, SteadyAfter: steadyAfter,
		CallKey: []byte("call id"), Loop: in.loop, Rand: w.newRand(), Log: log, Store: store, Ledger: book, Directory: w.directory,
		Guard: guard, Relay: in.relay, Addresses: in, Network: in, Move: w.plan.Move, Trunks: in.trunks, SendSIP: in.send, SendPeer: in.sendPeer,
		Office: in, Seal: in.seal, Secret: secret, Vitals: in.vitals, Raise: n.raise, Connections: in.movingConnections(),
		AskReplacement: func() { in.stalled = true; in.holder.AskReplacement(n.boot()) },
		Flaps:          &n.flaps, Landmarks: &n.landmarks, Ping: n.ping,
		Hearing: in.relay.hearing, Silence: in.relay.silence, Undelivered: w.undelivered(), SpoolDisk: n,
		SamplePhones: func(n int, done func([]sip.Flow)) { done(in.registrar.Sample(n)) },
		Locate: func(phone call.Phone, done func([]registrar.Contact, error)) {
			in.lookups++
			registrar.Lookup(book, w.directory(), phone.Tenant, phone.Extension, done)
		},
	}, view)
	in.setView(view)
	w.store.mirror(n, in.renewer, in.setView)
	return in
}

func (w *world) undelivered() holder.Undelivered {
	if !w.plan.AsksHolders {
		return nil
	}
	return func(_ netip.Addr, _ []ident.CallID, _ bool, done func(map[ident.CallID]bool)) { done(nil) }
}

func (in *incarnation) setView(view *cluster.View) {
	in.node.noteLimping(view)
	if view.Fenced(in.self.Incarnation) {
		in.end()
		return
	}
	in.actOn(in.succession.SetView(view))
	in.renew(in.holder.SetView(in.node.boot(), view))
}

func (in *incarnation) actOn(view *cluster.View) {
	in.relay.SetView(view)
	in.loop.Hurry(func() {
		in.view = view
		in.server.SetView(view)
		in.trunks.Update(view, in.world.directory())
	})
	in.toLamps(func(s *lamps.Service) { s.SetView(view) })
}

// leave closes the gate for good and surrenders the lease.
func (in *incarnation) leave() {
	in.until, in.loop.ended, in.renewer.ended = 0, true, true
	in.renew(lease.HolderEffects{Send: in.holder.Surrender()})
}

func (in *incarnation) end() {
	if !in.renewer.ended {
		in.world.note("%s learns that it is fenced", in)
		in.leave()
		in.node.main.later(rejoinPause, in.node.join)
	}
}

// stoppedBy reports whether it had died, or had been fenced, by the given time.
func (in *incarnation) stoppedBy(at time.Duration) bool { return in.lastSeenAt < at }

func (in *incarnation) open() bool { return in.node.boot() < in.until && in.world.now >= in.shutUntil }

func (in *incarnation) renew(effects lease.HolderEffects) {
	w, n := in.world, in.node
	if effects.Extend != 0 {
		in.until = effects.Extend
		w.judge.extended(in)
	}
	from := netip.AddrPortFrom(n.endpoint.Addr(), uint16(in.self.Incarnation))
	for _, renewal := range effects.Send {
		in.longest = max(in.longest, renewal.Message.Lease)
		to := w.nodeAt(renewal.To.Addr())
		n.datagram(to, to.main, func() { to.grant(to.grantor.Receive(to.boot(), lease.Received{From: from, Renewal: renewal.Message})) })
	}
	for _, verdict := range effects.Verdicts {
		in.obey(verdict)
	}
	n.wake(&in.alarm, in.renewer, in.holder.Deadline(), func() { in.renew(in.holder.Tick(n.boot())) })
}

func (in *incarnation) obey(verdict lease.Verdict) {
	in.world.note("%s: verdict %v %d", in, verdict.Kind, verdict.Incarnation)
	switch verdict.Kind {
	case lease.Fenced:
		in.end()
	case lease.Granted, lease.Resumed:
		for _, ip := range slices.SortedFunc(maps.Keys(in.held), netip.Addr.Compare) {
			in.announce(ip)
		}
		in.loop.Post(in.server.Granted)
	case lease.Suspended:
		at := in.loop.Now().Add(time.Duration(float64(verdict.At.Sub(in.node.boot())) / in.node.rate))
		in.loop.Post(func() { in.server.Suspended(at, verdict.Lasted) })
	case lease.Suspected:
		in.loop.Hurry(func() { in.server.Suspected(verdict.Incarnation) })
	case lease.Reported:
		given := in.node.boot()
		in.loop.Hurry(func() { in.server.Reported(verdict.Aged(in.node.boot().Sub(given))) })
	case lease.Lent, lease.LoanOver, lease.StandbysKnown:
		in.noteLoan(verdict)
	case lease.Quiet:
		in.world.judge.calledQuiet(verdict.Incarnation)
		in.actOn(in.succession.Quiet(verdict.Incarnation))
		in.loop.Hurry(func() { in.server.Quiet(verdict.Incarnation) })
	}
}

// act is the moment at which the server does something that others can see. A fault may strike just before it,
// in the middle of a handler: then f and the handler's later acts wait for the thaw, or never happen.
func (in *incarnation) act(forCall bool, f func()) {
	if forCall && in.loop.running() {
		in.world.faults.step(in.node)
	}
	in.loop.finish(f)
}

// Expect implements holder.Service.
func (in *incarnation) Expect(ip netip.Addr) {
	w := in.world
	in.renewer.later(w.delay(20*time.Millisecond), func() {
		if !in.open() || in.held[ip] || !in.node.draws(ip) || in.node.drawTime > 0 {
			return
		}
		in.attract(ip)
	})
}

// attract announces an address that it does not hold. If another server does, its next announcement undoes this one.
func (in *incarnation) attract(ip netip.Addr) {
	if last := in.world.routes[ip]; last != nil && last.held[ip] && last.open() {
		// The pauses between them double, up to a second.
		last.renewer.later(min(time.Second, in.world.now-last.heldAt[ip]+packetTime), func() { last.announce(ip) })
	}
	in.world.routes[ip] = in
}

// Hold implements holder.Service.
func (in *incarnation) Hold(address cluster.Address) {
	reachable := in.view.Reachable(address.IP)
	if reachable {
		in.held[address.IP] = true
		put(&in.heldAt, address.IP, in.world.now)
		delete(in.standingUntil, address.IP)
		in.world.judge.extended(in)
		in.announce(address.IP)
	}
	in.loop.Post(func() { in.registrar.Hold(address, reachable) })
	in.toLamps(func(s *lamps.Service) { s.Hold(address) })
	in.adopt(address.IP)
}

// Confirm implements holder.Service.
func (in *incarnation) Confirm(address cluster.Address) {
	in.trunks.Hold(address)
}

// Drawn implements health.Service.
func (in *incarnation) Drawn(ip netip.Addr) bool {
	return in.world.routes[ip] == in || in.node.drawing == drawsInVain
}

// Missing implements server.Addresses.
func (in *incarnation) Missing(ip netip.Addr) (from, to time.Time) {
	gone, ever := in.missing[ip]
	switch {
	case !ever:
		return from, to
	case in.lacks(ip):
		return epoch.Add(gone.from), to
	}
	return epoch.Add(gone.from), epoch.Add(gone.to)
}

func (in *incarnation) lacks(ip netip.Addr) bool { return in.world.now < in.missing[ip].to }

// Mend implements health.Service.
func (in *incarnation) Mend(ip netip.Addr) error {
	if in.node.drawing == drawFails && !in.Drawn(ip) {
		return errDraw
	}
	return in.Unfit()
}

// Unfit implements health.Service.
func (in *incarnation) Unfit() error {
	if in.node.drawing == cannotDraw {
		return errDraw
	}
	return nil
}

// Routed implements health.Service.
func (*incarnation) Routed(netip.Addr) bool { return true }

// silence is known only where a story has blocked the audio ports.
func (r *relay) silence(ip netip.Addr) (length time.Duration, ends int) {
	for at := range r.anchors {
		if at.Addr() == ip && r.in.node.audioBlockedAt != 0 {
			length, ends = r.in.world.now-r.in.node.audioBlockedAt, ends+3 // Each stands for a few.
		}
	}
	return length, ends
}

func (r *relay) hearing() bool {
	w := r.in.world
	return !slices.Contains(w.faults.unhearing, r.in.node) &&
		slices.ContainsFunc(slices.Collect(maps.Values(r.anchors)), func(a *anchor) bool { return a.heard && w.now-a.heardAt < time.Second })
}

func (r *relay) Bridging() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(r.anchors)), func(a *anchor) bool { return a.Bridges() })
}

// Release implements holder.Service.
func (in *incarnation) Overhear(ip netip.Addr) {
	in.overhearsUntil[ip] = in.world.now + 400*time.Millisecond
}

func (in *incarnation) Release(ip netip.Addr, heir ident.Incarnation) {
	in.trunks.Release(ip)
	delete(in.held, ip)
	delete(in.askedAhead, ip)
	in.world.judge.noteUnserved(ip)
	in.world.moves[ip] = append(in.world.moves[ip], in.world.now)
	maps.DeleteFunc(in.connections, func(flow sip.Flow, _ *connection) bool { return flow.Local.Addr() == ip })
	in.relay.Release(ip, heir)
	in.loop.Post(func() { in.registrar.Release(ip) })
	in.toLamps(func(s *lamps.Service) { s.Release(ip) })
}

func (in *incarnation) announce(ip netip.Addr) {
	in.renewer.later(in.drawTime(ip)+in.world.delay(20*time.Millisecond), func() {
		if in.held[ip] && in.open() && in.node.draws(ip) {
			in.world.routes[ip] = in
			in.world.judge.noteServed(ip, in)
			in.resetInherited(ip)
		}
	})
}

func (in *incarnation) send(packet sip.Packet) {
	in.world.judge.obeyed(in)
	in.act(packet.Call != "", func() {
		in.world.judge.sending(packet)
		switch c := in.connections[packet.Flow]; {
		case !in.held[packet.Flow.Local.Addr()]:
		case packet.Flow.Transport.Reliable() && c == nil:
			in.loop.Post(func() { in.server.FlowFailed(packet) })
		case c != nil && in.world.now < in.shutUntil: // A connection keeps it until the gate opens.
			in.world.after(in.shutUntil-in.world.now, func() { c.deliver(packet.Data) })
		case c != nil && !in.open() && packet.Call == "":
			in.sendOnceOpen(c, packet.Data, in.world.now+writeTimeout)
		case !in.open() || slices.Contains(in.world.faults.unheard, in.node):
		case in.world.faults.hostCut.loses(sipOut, in.node, packet.Flow.Remote):
		case in.world.faults.unplugged != nil && in.world.faults.unplugged.address == packet.Flow.Remote:
		case c != nil:
			in.world.judge.sent(in, packet)
			c.deliver(packet.Data)
		default:
			in.world.judge.sent(in, packet)
			in.world.street.carry(packet)
		}
	})
}

// receive dates a message as it is read, which goes on while only the loop is stalled.
// sendOnceOpen waits at a shut gate, as the transport does. A call's messages are dropped there all the same, since
// a call must not rely on it. Nothing repeats the answer to a REGISTER.
func (in *incarnation) sendOnceOpen(c *connection, data []byte, giveUp time.Duration) {
	if in.open() && in.connections[c.flow] == c {
		c.deliver(data)
	} else if in.world.now < giveUp {
		in.renewer.later(packetTime, func() { in.sendOnceOpen(c, data, giveUp) })
	}
}

func (in *incarnation) receive(data []byte, flow sip.Flow) {
	in.renewer.do(func() {
		at := txn.Latest(in.renewer.Now(), in.readAt.Add(time.Nanosecond))
		in.readAt = at
		message, err := sip.Parse(data)
		request, _ := message.(*sipgo.Request)
		switch {
		case !in.hears(flow):
		case err != nil:
			in.world.fail("an endpoint's message does not parse: %v", err)
		case request == nil || request.Method == sipgo.REGISTER || !in.server.Screen(request, flow, at):
			in.world.judge.read(in, message)
			in.loop.do(func() { in.handle(message, flow, at) })
		}
	})
}

func (in *incarnation) hears(flow sip.Flow) bool {
	ip := flow.Local.Addr()
	listens := in.held[ip] || flow.Transport == sip.UDP && in.world.now < in.overhearsUntil[ip]
	return listens && !in.world.faults.hostCut.loses(sipIn, in.node, flow.Remote) && !slices.Contains(in.world.faults.unhearing, in.node)
}

// handle takes what has been read even if its address has been released since, as a real node does.
func (in *incarnation) handle(message sipgo.Message, flow sip.Flow, at time.Time) {
	if slices.Contains(in.world.faults.unhearing, in.node) {
		return
	}
	if request, ok := message.(*sipgo.Request); ok && request.Method == sipgo.REGISTER {
		in.registrar.Handle(request, flow)
	} else if lamps.Takes(message) {
		in.toLamps(func(s *lamps.Service) { s.Receive(message, flow) })
	} else {
		if ok && request.Method == sipgo.BYE {
			in.world.judge.byes[request.CallID().Value()] = bye{in, in.world.store.hasMajority()}
		}
		in.server.Receive(message, flow, at)
	}
}
