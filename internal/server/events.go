package server

import (
	"net/netip"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/call/order"
	"stayline/internal/cluster"
	"stayline/internal/cluster/lease"
	"stayline/internal/cluster/peer"
	"stayline/internal/media"
	"stayline/internal/server/part"
	"stayline/internal/sip"
	"stayline/internal/sip/txn"
)

// SetView gives the server a newer view.
func (s *Server) SetView(view *cluster.View) {
	before := s.env.View
	s.env.SetView(view)
	s.env.Root.ForgetShown()
	s.takeover.NoteFences()
	for _, server := range before.SortedServers() {
		if _, listed := view.Servers[server.Incarnation]; !listed && !server.Fenced { // No view here showed its fence.
			s.fenced(server.Incarnation)
		}
	}
	s.keeper.NoteView()
	s.reach.NoteView()
	s.links.NoteView()
	s.mover.NoteView()
	s.router.NoteView(before)
	s.reconcile()
	s.owner.Repair(before)
	s.spooled.NoteView()
	s.edge.NoteView(before)
}

// RecoverRecord stores a record that an earlier incarnation left on the disk, and that no archive has.
func (s *Server) RecoverRecord(id ident.CallID, file []byte) error {
	return s.spooled.Recover(id, file)
}

// SetSegments says in which subnets the server can announce addresses from now on.
func (s *Server) SetSegments(segments []netip.Prefix) { s.entry.Located.Segments = segments }

// Screen sees each request other than REGISTER before the loop does, on any goroutine. What it does not take is for Receive.
func (s *Server) Screen(request *sipgo.Request, flow sip.Flow, at time.Time) (taken bool) {
	return s.edge.Screen(request, flow, at)
}

// Proved reports whether a message has a tag that a server has given out. It may be called from any goroutine.
func (s *Server) Proved(message sipgo.Message) bool { return call.Proved(s.env.CallKey, message) }

// Receive handles a message that arrived at one of the server's addresses at the given time. REGISTER goes to the registrar instead.
func (s *Server) Receive(message sipgo.Message, flow sip.Flow, at time.Time) {
	if s.serving.NoteMessage(flow, message); !s.reach.AnsweredOnWay(message, flow) {
		s.edge.Receive(message, flow, at)
	}
}

// FromPeer handles another server's message.
func (s *Server) FromPeer(from ident.Incarnation, message peer.Message) {
	switch {
	case s.env.View.Fenced(from):
		part.StaleRefused.WithLabelValues("fenced").Inc()
	case message.ToHolder != nil:
		s.orders.Submit(*message.ToHolder)
	case message.ToOwner != nil:
		s.router.Forwarded(*message.ToOwner)
	case message.Unreached != nil:
		s.owner.Unreached(from, *message.Unreached, call.AudioInDoubt)
	case message.Undrawn != nil:
		s.owner.UnreachedAt(*message.Undrawn)
	case message.Refusals != nil:
		s.admission.Inherit(message.Refusals.Calls, s.env.Now())
	case message.AskDelivery != nil:
		s.addresses.AnswerDelivery(*message.AskDelivery, func(answer peer.Delivery) { s.tell(from, peer.Message{Delivered: &answer}) })
	case message.Delivered != nil:
		s.takeover.Delivered(*message.Delivered)
	case message.Copy != nil:
		s.keeper.Take(from, *message.Copy)
	case message.Copied != nil:
		s.copies.Copied(from, *message.Copied)
	case message.Withdraw != nil:
		s.copies.Withdraw(*message.Withdraw)
	case message.Spooled != nil:
		s.spooled.Take(from, *message.Spooled)
	case message.Kept != nil:
		s.spooled.Kept(*message.Kept)
	case message.Offer != nil:
		s.owner.Offered(*message.Offer)
	case message.Invitation != nil:
		s.invites.Receive(from, *message.Invitation)
	case message.Turns != nil:
		s.trunks.TakeTurns(from, *message.Turns)
	case message.Shipment != nil:
		s.mover.Shipped(from, *message.Shipment)
	}
}

// Gap says that recent messages to a server may not have arrived.
func (s *Server) Gap(to ident.Incarnation) {
	s.router.Gap(to)
	s.copies.Gap(to)
}

// Report passes an anchor's report to the call's owner.
func (s *Server) Report(report media.Report) {
	ip := report.Anchor.Addr()
	s.draws.NoteReport(&report)
	s.reach.NoteAnchor(report.Trunk, ip)
	since := txn.Latest(s.absence.ListeningSince(), s.witness.Since(&report), s.addresses.InheritedAt(ip), s.draws.Until(ip), s.removals.Until(ip))
	report.Listened = max(0, report.At.Sub(since))
	s.router.Report(report)
}

// FlowFailed tells a call that one of its messages found no connection.
func (s *Server) FlowFailed(packet sip.Packet) { s.router.FlowFailed(packet) }

// HangUp ends a call, wherever it runs.
func (s *Server) HangUp(id ident.CallID) { s.router.Route(peer.ToOwner{Call: id, HangUp: true}) }

// Order is the owner's. One that places a call is answered as soon as that has begun, and the ledger shows whether it was saved.
func (s *Server) Order(id ident.CallID, given order.Order, done func(refusal order.Refusal, answered bool)) {
	if given.Action == order.Place {
		done("", s.edge.Place(id, given))
	} else {
		s.owner.Order(id, given, done)
	}
}

// Wake is the owner's.
func (s *Server) Wake(id ident.CallID) bool { return s.owner.Wake(id) }

// HangingUp is the owner's.
func (s *Server) HangingUp(id ident.CallID) (runs, unsaved bool) { return s.owner.HangingUp(id) }

// Drain marks the server as draining. It reports whether the server has nothing left, or nobody to give it to.
func (s *Server) Drain() bool {
	return s.drain.Begin() && s.router.Settled() && s.invites.Pending() == 0
}

// Needed returns for how long a drain has still to wait for carriers' turns, or may have to for the network.
func (s *Server) Needed() time.Duration { return max(s.mover.Needed(), s.invites.Pending()) }

// Arrived says that the first packet has come for an address that this server has asked the network for.
func (s *Server) Arrived(ip netip.Addr) { s.invites.Report(ip) }

// Suspected says that a majority of grantors have not heard the incarnation for half its lease.
func (s *Server) Suspected(inc ident.Incarnation) { s.takeover.Suspected(inc) }

// Reported says that a majority of grantors report the incarnation. They repeat it until it is fenced.
func (s *Server) Reported(verdict lease.Verdict) {
	if !verdict.Asked || !s.heartbeat.SharesStall() {
		s.takeover.Reported(verdict)
		s.owner.Reported(verdict)
	}
}

// Quiet says that a majority of grantors have applied the incarnation's fence and that their grants have run out.
func (s *Server) Quiet(inc ident.Incarnation) { s.takeover.Quiet(inc) }

// Granted says that the lease holds, for the first time or again.
func (s *Server) Granted() {
	s.granted = true
	s.outages.SetLeased(true)
	s.resume()
	s.heartbeat.Beat()
	s.reconcile()
}

// Suspended says that the lease lapsed at the given time, so long after its last renewal. The server keeps its state, in case
// nobody fences it.
func (s *Server) Suspended(at time.Time, lasted time.Duration) {
	s.outages.SetLeased(false)
	s.suspend(at)
	s.outages.Unrenewed(at.Add(-lasted))
}

// Interrupted says that the gate has been shut since the given time and is open again, whatever the lease did.
func (s *Server) Interrupted(since time.Time) {
	s.outages.NoticeStall()
	lapsed := s.outages.Suspended()
	if s.suspend(since); !lapsed {
		s.resume()
		s.reconcile()
	}
}

func (s *Server) suspend(at time.Time) {
	s.outages.Suspend(at)
	s.router.Suspend(s.outages.SuspendedAt())
	s.trunks.SetPaused(true)
	s.admission.SetPaused(true, s.env.Now())
}

func (s *Server) resume() {
	if since := s.outages.SuspendedAt(); !since.IsZero() {
		s.outages.Resume()
		s.router.Resume(since)
		s.trunks.SetPaused(false)
		s.takeover.Resweep()
		s.admission.SetPaused(false, s.env.Now())
	}
}
