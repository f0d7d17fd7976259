// Package server is the core of one incarnation: it holds service addresses, owns calls, and takes both over
// from servers that are lost or draining. All of it runs on one loop and reaches the world only through the
// ports in Config, so that a simulation can drive it.
//
// Nothing here checks the lease. A server without one goes on thinking; the gate stops what it sends, the
// store refuses what it writes once it is fenced, and other servers refuse its orders.
package server

import (
	"maps"
	"net/netip"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/server/takeover"
	"stayline/internal/store"
)

// Server is one incarnation. Its methods are called on its loop.
type Server struct {
	cfg  Config
	self ident.Incarnation
	view *cluster.View
	plan *takeover.Plan

	standing   // standing.go
	fencing    // fencing.go
	holding    // addresses.go
	relaying   // holder.go
	routing    // routes.go
	replaying  // replay.go
	suspension // suspension.go
	adopting   // losses.go
	pacing     // pacing.go
	congestion // congestion.go
	handing    // handover.go
	moving     // moving.go
	reach      // reach.go
	ringing    // ringing.go

	// writing has, for each key of the view that is being written, the revision from which the view shows the outcome.
	writing map[string]store.Revision

	calls map[ident.CallID]*hosted
	// joins lists, for a call that an attended transfer needs, the call that waits for it.
	joins   map[ident.CallID]*hosted
	tickets uint64
}

// New starts a server from a view that includes its incarnation. It holds nothing until Granted.
func New(cfg Config, view *cluster.View) *Server {
	s := &Server{
		cfg: cfg, self: cfg.Self.Incarnation, view: view, plan: takeover.NewPlan(view),
		fencing:  fencing{reported: map[ident.Incarnation]report{}},
		holding:  holding{held: map[netip.Addr]heldAddress{}, given: map[netip.Addr]ident.Epoch{}},
		routing:  routing{routes: map[ident.CallID]*route{}, lookups: map[ident.CallID]*lookup{}},
		adopting: adopting{lost: map[ident.Incarnation]*loss{}, claiming: map[ident.CallID]bool{}, ahead: map[ident.Incarnation]*listAhead{}},
		ringing:  ringing{invites: map[connectedCall]time.Time{}, wantedSince: map[netip.Addr]time.Time{}},
		reach:    reach{travelling: map[netip.Addr]time.Time{}},
		writing:  map[string]store.Revision{},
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

func (s *Server) every(period time.Duration, f func()) {
	s.cfg.Loop.After(period, func() {
		f()
		s.every(period, f)
	})
}

func (s *Server) now() time.Time { return s.cfg.Loop.Now() }
