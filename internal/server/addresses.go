package server

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/sip/registrar"
	"stayline/internal/store"
)

// quickWrite is how long audio can wait for the write that moves its address. One goes home only just after such a write.
const quickWrite = 80 * time.Millisecond

// holding is the server's side of the service addresses.
type holding struct {
	held map[netip.Addr]heldAddress
	// given is the last epoch given up at each address. It is never held again, whatever becomes of the write.
	given map[netip.Addr]ident.Epoch
	// home is homeAddress under homeView, which is nil once the held addresses have changed.
	home     netip.Addr
	homeView *cluster.View
}

type heldAddress struct {
	epoch ident.Epoch
	// inherited is when it came from another holder; zero for the first.
	inherited time.Time
}

// claimAddresses writes this server in as the holder of what is new, orphaned or no longer as configured.
func (s *Server) claimAddresses() {
	for _, own := range s.cfg.Own {
		stored, known := s.view.Addresses[own.IP]
		switch {
		case !known:
			own.Home = s.cfg.Self.Name
			s.passAddress(own, s.self, false)
		case s.holds(own.IP) && (stored.Home != s.cfg.Self.Name || stored.Fixed != own.Fixed || stored.Public != own.Public):
			stored.Home, stored.Fixed, stored.Public = s.cfg.Self.Name, own.Fixed, own.Public
			s.giveAddress(stored, s.self)
		}
	}
	for _, address := range s.view.SortedAddresses() {
		switch {
		case s.quiet(address.Holder) && s.plan.Holder(address.IP) == s.self:
			s.inheritAddress(address)
		case address.Holder != s.self:
		case s.retired(address):
			s.release(address.IP, 0)
			s.write(store.Txn{If: []store.Cond{{Key: address.Key(), Rev: address.Rev}}, Then: []store.Op{{Key: address.Key(), Delete: true}, registrar.Retire(address.IP)}})
		case address.Epoch <= s.given[address.IP]:
			// Either the write that gave it away is on its way, or its heir died first.
			s.passAddress(address, s.plan.Holder(address.IP), true)
		}
	}
}

// inheritAddress writes this server in for a holder that is quiet.
func (s *Server) inheritAddress(address cluster.Address) {
	switch account := s.lost[address.Holder].account; {
	case s.writes(address.Key()):
	case address.Fixed: // No audio waits for it, so it goes behind the claims.
		s.cfg.Loop.Post(func() { s.passAddress(address, s.self, false) })
	default:
		s.passAddress(address, s.self, false)
		// The ends' next packets come while the write is under way. They would not keep until a slow one is done.
		if s.now().Sub(account.ReportedAt) < quickWrite {
			s.cfg.Addresses.Expect(address.IP)
		}
	}
}

// retired reports whether this node brought the address and no longer lists it.
func (s *Server) retired(address cluster.Address) bool {
	return address.Home == s.cfg.Self.Name && !slices.ContainsFunc(s.cfg.Own, func(own cluster.Address) bool { return own.IP == address.IP })
}

// passAddress raises the address's epoch, unless it or the heir has changed in the store.
func (s *Server) passAddress(address cluster.Address, to ident.Incarnation, planned bool) {
	heir := s.view.Servers[to]
	conditions := []store.Cond{{Key: address.Key(), Rev: address.Rev}, {Key: heir.Key(), Rev: heir.Rev}}
	address.Holder, address.Planned = to, planned
	address.Epoch = max(address.Epoch, s.given[address.IP]) + 1
	s.write(store.Txn{If: conditions, Then: []store.Op{{Key: address.Key(), Value: codec.Encode(address)}}, Urgent: true})
}

// giveAddress stops using the address before the write is sent, since the write may commit at any later time.
func (s *Server) giveAddress(address cluster.Address, to ident.Incarnation) {
	s.release(address.IP, to)
	s.passAddress(address, to, true)
}

func (s *Server) release(ip netip.Addr, heir ident.Incarnation) {
	if held, holds := s.held[ip]; holds {
		s.given[ip] = held.epoch
		delete(s.held, ip)
		s.homeView = nil
		delete(s.wantedSince, ip)
		s.cfg.Addresses.Release(ip, heir)
		s.cfg.Log.Info("address released", "address", ip, "epoch", held.epoch)
	}
}

func (s *Server) holdAddresses() {
	for _, address := range s.view.SortedAddresses() {
		if address.Holder != s.self || s.holds(address.IP) || address.Epoch <= s.given[address.IP] || s.retired(address) {
			continue
		}
		held := heldAddress{epoch: address.Epoch}
		if address.Epoch > 1 {
			held.inherited = s.now()
		}
		s.held[address.IP], s.homeView = held, nil
		s.cfg.Addresses.Hold(address)
		s.noteInherited(address.IP)
		s.cfg.Log.Info("address held", "address", address.IP, "epoch", address.Epoch)
	}
}

// Serving reports whether the server has had its lease, and each address that it brings has a live holder.
func (s *Server) Serving() bool {
	return s.granted && !slices.ContainsFunc(s.cfg.Own, func(own cluster.Address) bool {
		holder := s.view.Addresses[own.IP].Holder
		return !s.view.Live(holder) || holder == s.self && !s.holds(own.IP)
	})
}

func (s *Server) holds(ip netip.Addr) bool {
	_, holds := s.held[ip]
	return holds
}

func (s *Server) heldAddresses() []netip.Addr {
	return slices.SortedFunc(maps.Keys(s.held), netip.Addr.Compare)
}
