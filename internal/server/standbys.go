package server

import (
	"net/netip"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/cluster/lease"
	"stayline/internal/cluster/peer"
	"stayline/internal/media"
	"stayline/internal/server/holder"
	"stayline/internal/server/standby"
	"stayline/internal/sip"
)

// Loan takes the grantors' verdicts Lent, LoanOver and StandbysKnown.
func (s *Server) Loan(verdict lease.Verdict) {
	switch s.env.NoteLoan(verdict); verdict.Kind {
	case lease.Lent:
		s.keeper.Lent(verdict)
	case lease.LoanOver:
		s.keeper.LoanOver(verdict)
	default:
		s.copies.Known(verdict.Rev)
	}
}

// answerOwner keeps a holder's answer back while a standby could undo the order.
func (s *Server) answerOwner(owner ident.Incarnation, message peer.ToOwner) {
	if message.Answer == nil || !message.Answer.Anchor.IsValid() {
		s.router.Tell(owner, message)
		return
	}
	s.copies.AfterCopies(message.Answer.Anchor, func() { s.router.Tell(owner, message) })
}

// copiedService tells both sides of package standby which addresses are held.
type copiedService struct {
	holder.Service
	server *Server
}

func (c copiedService) Hold(address cluster.Address) {
	c.server.keeper.Holding(address)
	c.server.copies.Held(address)
	c.Service.Hold(address)
}

func (c copiedService) Release(ip netip.Addr, heir ident.Incarnation) {
	c.server.copies.Released(ip)
	c.Service.Release(ip, heir)
}

// copiedConnections lets an address leave only when its standbys have dropped their copies too.
type copiedConnections struct {
	connections holder.Connections // Nil where there are no sockets.
	server      *Server
}

func (c copiedConnections) Movable(flow sip.Flow) bool {
	return c.connections != nil && c.connections.Movable(flow)
}

func (c copiedConnections) HeldUpSince(flow sip.Flow, callID string, at time.Time) time.Time {
	if c.connections == nil {
		return time.Time{}
	}
	return c.connections.HeldUpSince(flow, callID, at)
}

func (c copiedConnections) Count(ip netip.Addr) int {
	if c.connections == nil {
		return 0
	}
	return c.connections.Count(ip)
}

func (c copiedConnections) Leave(ip netip.Addr, done func()) {
	leave := func() { c.server.copies.Leave(ip, done) }
	if c.connections == nil || c.server.env.View.Leaving(ip) { // Connections that no heir can adopt stay, to be reset.
		leave()
		return
	}
	c.server.copies.Leave(ip, func() {})
	c.connections.Leave(ip, func() { c.server.env.Loop.Post(leave) })
}

// copiedRelay is the relay as owners' orders reach it.
type copiedRelay struct {
	holder.Relay
	copies *standby.Holder
	keeper *standby.Keeper
}

func (c copiedRelay) Install(spec media.Spec) error {
	c.keeper.MakeWay(spec)
	return c.copies.Install(spec)
}

func (c copiedRelay) Remove(at netip.AddrPort, call ident.CallID, epoch ident.Epoch) {
	c.copies.Remove(at, call, epoch)
}
