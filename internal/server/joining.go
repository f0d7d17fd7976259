package server

import (
	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster/peer"
)

// startJoining brings the other call of an attended transfer to this server. It asks for as long as the call waits.
func (s *Server) startJoining(c *hosted, other ident.CallID) {
	s.stopJoining(c)
	if other == c.id || s.joins[other] != nil {
		c.queue = append(c.queue, call.JoinFailed{})
		return
	}
	c.joining, s.joins[other] = other, c
	until := s.now().Add(call.JoinTime)
	var ask func()
	ask = func() {
		if s.now().After(until) {
			s.stopJoining(c)
			return
		}
		s.start(&c.joinWait, answerTime, ask)
		s.toOwner(peer.ToOwner{Call: other, YieldTo: s.self})
	}
	ask()
}

func (s *Server) stopJoining(c *hosted) {
	delete(s.joins, c.joining)
	c.joining = ""
	c.joinWait.stop()
}

// failJoin tells the call that waits for another, if any does, that the other is over.
func (s *Server) failJoin(other ident.CallID) {
	if c := s.joins[other]; c != nil {
		s.stopJoining(c)
		s.feed(c, call.JoinFailed{})
	}
}

// tryJoin is called for an idle call, which may be either of the two.
func (s *Server) tryJoin(idle *hosted) {
	c := idle
	if waiting := s.joins[idle.id]; waiting != nil {
		c = waiting
	}
	other := s.calls[c.joining]
	if other == nil || !c.joinable() || !other.joinable() {
		return
	}
	s.stopJoining(c)
	own, others := c.machine.Join(s.env(c), other.machine)
	// The other call goes first: it must let go of the leg's anchor before this one can install it.
	s.save(step{other, others}, step{c, own})
}

func (c *hosted) joinable() bool { return !c.busy && len(c.queue) == 0 && c.rev != 0 }
