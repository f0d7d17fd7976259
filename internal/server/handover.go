package server

import (
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
)

const (
	// A drain hands over drainBatch calls, or one address, every drainEvery.
	drainEvery = 50 * time.Millisecond
	drainBatch = 50
	// offerTime is how long an offered call may stay unclaimed before its last owner claims it back.
	offerTime = 500 * time.Millisecond
	// leaveTime is how long a fixed address goes on carrying audio while its ends answer their re-INVITEs.
	leaveTime = 4 * time.Second
)

// handing is the planned passing of calls to other servers.
type handing struct {
	offers     int // Calls that are offered and not known to be claimed.
	emptySince time.Time
}

func (s *Server) draining() bool { return s.view.Servers[s.self].Draining }

// Drain marks the server as draining, as an operator can from any node. It reports whether the server has
// nothing left, or nobody to give it to.
func (s *Server) Drain() bool {
	if self := s.view.Servers[s.self]; !self.Draining {
		self.Draining = true
		s.write(cluster.Update(self))
		return false
	}
	holds := slices.ContainsFunc(s.view.SortedAddresses(), func(a cluster.Address) bool { return a.Holder == s.self })
	return s.alone() || !holds && len(s.calls)+s.offers == 0
}

// alone reports whether every live server is draining.
func (s *Server) alone() bool {
	for _, server := range s.view.Servers {
		if !server.Fenced && !server.Draining {
			return false
		}
	}
	return true
}

// drain moves the calls before the addresses, so that their re-INVITEs still find the phones' connections.
func (s *Server) drain() {
	if !s.draining() || s.leaseSince.IsZero() || s.alone() {
		return
	}
	calls := s.sortedCalls()
	for _, c := range calls[:min(len(calls), drainBatch)] {
		if c.rev != 0 {
			s.yield(c, s.plan.Adopter(s.owned(c)))
		}
	}
	if len(calls)+s.offers > 0 || s.emptySince.IsZero() {
		s.emptySince = s.now()
		return
	}
	s.moveOne(func(address cluster.Address) ident.Incarnation { return s.plan.Holder(address.IP) }, func(ip netip.Addr) bool {
		return s.lull(ip) && (!s.view.Leaving(ip) || s.now().Sub(s.emptySince) > leaveTime)
	})
}

func (s *Server) yield(c *hosted, heir ident.Incarnation) {
	s.tellMoves(c)
	// Of two calls that each ask for the other, one has to stay.
	if heir != s.self && (c.joining == "" || s.draining() || heir < s.self) {
		c.heir = heir
		s.run(c)
	}
}

// handOver saves the call and stops running it. From there it is a takeover with the anchors still open:
// the heir claims the call, and whoever claims first wins.
func (s *Server) handOver(c *hosted) {
	began := s.now()
	s.commit([]step{{c, call.Effects{Save: true}}}, func(part saved) {
		s.drop(c)
		s.offers++
		part.owned.LastAlive = began
		offer := peer.Offer{Call: part.owned, Rev: part.owned.Rev}
		s.cfg.SendPeer(c.heir, peer.Message{Offer: &offer})
		s.cfg.Loop.After(offerTime, func() {
			s.claim(bid{part.owned, call.Adopted{Planned: true, LastAlive: began}, func(bool) { s.offers-- }})
		})
	})
}

func (s *Server) offered(offer peer.Offer) {
	offer.Call.Rev = offer.Rev
	s.claim(bid{offer.Call, call.Adopted{Planned: true, LastAlive: offer.Call.LastAlive}, func(bool) {}})
}
