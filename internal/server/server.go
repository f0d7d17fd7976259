// Package server is the core of one incarnation: it holds service addresses, owns calls, and takes both over
// from servers that are lost or draining. All of it runs on one loop and reaches the world only through the
// ports in Config, so that a simulation can drive it.
//
// Nothing here checks the lease. A server without one goes on thinking; the gate stops what it sends, the
// store refuses what it writes once it is fenced, and other servers refuse its orders.
package server

import (
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/auth"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/directory"
	"stayline/internal/ident"
	"stayline/internal/loop"
	"stayline/internal/media"
	"stayline/internal/peer"
	"stayline/internal/registrar"
	"stayline/internal/sip"
	"stayline/internal/store"
	"stayline/internal/takeover"
)

// Config is a server's settings and ports. Callbacks given to ports may be called from any goroutine.
type Config struct {
	Self cluster.Server
	// Own are the addresses that this node brings: their IP, Fixed and Public.
	Own      []cluster.Address
	SIPPort  uint16
	MaxCalls int
	Lease    time.Duration
	// SteadyAfter is how long the lease must have held before the server asks for work back.
	SteadyAfter time.Duration
	CallKey     []byte

	Loop        loop.Loop
	Rand        *rand.Rand
	Log         *slog.Logger
	Store       store.Session
	Directory   func() directory.Directory
	Guard       Guard
	Relay       media.Relay
	Addresses   Addresses
	Trunks      Trunks
	Connections Connections // Nil where there are no sockets.
	SendSIP     func(sip.Packet)
	SendPeer    func(to ident.Incarnation, message peer.Message)
	Locate      func(phone call.Phone, done func([]registrar.Contact, error))
	// SamplePhones finds the flows of up to n phones that are registered on the server's addresses.
	SamplePhones func(n int, done func([]sip.Flow))
	Resolve      func(host string, done func([]netip.AddrPort))
	// AskReplacement asks the grantors to report this server, for the next second.
	AskReplacement func()
	// Trace sees each message of a call that this server owns. It may be nil.
	Trace func(id ident.CallID, epoch ident.Epoch, flow sip.Flow, sent bool, message []byte)
}

// Guard authenticates a first INVITE, or returns its challenge or refusal.
type Guard interface {
	Check(now time.Time, dir directory.Directory, request *sipgo.Request, flow sip.Flow) (auth.Caller, *sip.Packet)
}

// Addresses starts and stops everything else that serves a service address: the IP itself, the SIP sockets,
// the relay, the registrations and the trunks.
type Addresses interface {
	// Expect draws a lost server's floating address here ahead of Hold. Nothing is served, and nothing needs undoing.
	Expect(ip netip.Addr)
	Hold(address cluster.Address)
	// Drawn reports whether the network has been told to deliver a held address here.
	Drawn(ip netip.Addr) bool
	// Release has no heir for an address that is retired.
	Release(ip netip.Addr, heir ident.Incarnation)
}

// Trunks is the trunk manager.
type Trunks interface {
	call.Trunks
	// Handle takes the response if it answers a trunk's REGISTER or probe.
	Handle(response *sipgo.Response) bool
}

// Server is one incarnation. Its methods are called on its loop.
type Server struct {
	cfg  Config
	self ident.Incarnation
	view *cluster.View
	plan *takeover.Plan

	standing   // fencing.go
	holding    // addresses.go
	relaying   // holder.go
	routing    // routes.go
	replaying  // replay.go
	suspension // suspension.go
	adopting   // losses.go
	pacing     // pacing.go
	handing    // handover.go
	moving     // moving.go
	reach      // reach.go
	ringing    // ringing.go

	calls map[ident.CallID]*hosted
	// joins lists, for a call that an attended transfer needs, the call that waits for it.
	joins   map[ident.CallID]*hosted
	tickets uint64
}

// New starts a server from a view that includes its incarnation. It holds nothing until Granted.
func New(cfg Config, view *cluster.View) *Server {
	s := &Server{
		cfg: cfg, self: cfg.Self.Incarnation, view: view, plan: takeover.NewPlan(view),
		standing: standing{reported: map[ident.Incarnation]report{}},
		holding:  holding{held: map[netip.Addr]heldAddress{}, given: map[netip.Addr]ident.Epoch{}, writing: map[string]store.Revision{}},
		routing:  routing{routes: map[ident.CallID]*route{}, lookups: map[ident.CallID]*lookup{}},
		adopting: adopting{lost: map[ident.Incarnation]*loss{}, claiming: map[ident.CallID]bool{}, ahead: map[ident.Incarnation]*listAhead{}},
		ringing:  ringing{invites: map[connectedCall]time.Time{}, wantedSince: map[netip.Addr]time.Time{}},
		reach:    reach{travelling: map[netip.Addr]time.Time{}},
		calls:    map[ident.CallID]*hosted{},
		joins:    map[ident.CallID]*hosted{},
	}
	s.noteFences()
	s.every(heartbeatEvery, s.heartbeat)
	s.every(aheadLifetime, s.forgetListsAhead)
	s.every(wakeEvery, s.noticeStall)
	s.every(routeLifetime, s.forgetRoutes)
	s.every(patienceStep, s.forgetInvites)
	s.every(drainEvery, s.drain)
	s.every(probeEvery, s.probe)
	s.every(probeEvery, s.askIfStalled)
	return s
}

// SetView gives the server a newer view.
func (s *Server) SetView(view *cluster.View) {
	before := s.view
	s.view, s.plan = view, takeover.NewPlan(view)
	maps.DeleteFunc(s.writing, func(_ string, shown store.Revision) bool { return shown <= view.Rev })
	s.noteFences()
	s.reconcile()
	s.repairCalls(before)
}

// reconcile does whatever the view and the grantors' verdicts call for. It is safe to call at any time.
func (s *Server) reconcile() {
	if !s.granted || !s.view.Live(s.self) {
		return
	}
	s.claimAddresses()
	s.sweepLosses()
	s.holdAddresses()
	s.retryParked()
}

// FromPeer handles another server's message.
func (s *Server) FromPeer(from ident.Incarnation, message peer.Message) {
	switch {
	case s.view.Fenced(from):
		staleRefused.WithLabelValues("fenced").Inc()
	case message.ToHolder != nil:
		s.toHolder(*message.ToHolder)
	case message.ToOwner != nil:
		s.forwarded(*message.ToOwner)
	case message.Offer != nil:
		s.offered(*message.Offer)
	case message.Shipment != nil:
		s.shipped(from, *message.Shipment)
	}
}

// Calls returns the number of calls that the server runs.
func (s *Server) Calls() int { return len(s.calls) }

// submit runs done on the loop. It does not once the session has ended, since the incarnation ends with it.
func (s *Server) submit(txn store.Txn, done func(store.Result)) {
	s.cfg.Store.Submit(txn, func(result store.Result) {
		if !sessionEnded(result.Err) {
			s.cfg.Loop.Post(func() { done(result) })
		}
	})
}

// write submits a change to one of the view's keys, unless the view has yet to show the outcome of an earlier one.
// reconcile tries again if it must.
func (s *Server) write(txn store.Txn) { s.writeThen(txn, func(store.Result) {}) }

// writes reports whether the view has yet to show the outcome of a write to the key.
func (s *Server) writes(key string) bool { return s.writing[key] > s.view.Rev }

func (s *Server) writeThen(txn store.Txn, done func(store.Result)) {
	key, seen := txn.Then[0].Key, s.view.Rev
	if s.writes(key) {
		return
	}
	s.writing[key] = math.MaxInt64
	s.submit(txn, func(result store.Result) {
		if delete(s.writing, key); result.OK && result.Rev > s.view.Rev {
			s.writing[key] = result.Rev
		}
		done(result)
		if result.Err != nil || s.view.Rev != seen {
			s.reconcile()
		}
	})
}

func (s *Server) every(period time.Duration, f func()) {
	s.cfg.Loop.After(period, func() {
		f()
		s.every(period, f)
	})
}

func (s *Server) now() time.Time { return s.cfg.Loop.Now() }
