package server

import (
	"cmp"
	"net/netip"
	"slices"
	"time"
)

// settleTime keeps new calls off an inherited address until its old anchors have been reopened.
const settleTime = 2 * time.Second

// usableAddresses lists the addresses on which this server can open anchors, the best first:
// settled before freshly inherited, and near before the others.
func (s *Server) usableAddresses(near netip.Addr) []netip.Addr {
	rank := func(ip netip.Addr) (rank int) {
		if s.now().Sub(s.held[ip].inherited) < settleTime {
			rank += 2
		}
		if ip != near {
			rank++
		}
		return rank
	}
	ips := slices.DeleteFunc(s.heldAddresses(), func(ip netip.Addr) bool { return !s.view.Reachable(ip) })
	slices.SortStableFunc(ips, func(a, b netip.Addr) int { return cmp.Compare(rank(a), rank(b)) })
	return ips
}

// homeAddress returns an address of this server for ends that have none. One that has just rejoined may hold
// none yet, and borrows another's.
func (s *Server) homeAddress() netip.Addr {
	if s.homeView != s.view { // Every step of a call asks, and a last server holds all addresses.
		s.home, s.homeView = s.chooseHome(), s.view
	}
	return s.home
}

func (s *Server) chooseHome() netip.Addr {
	var home netip.Addr
	for ip := range s.held {
		if s.lasting(ip) && (!home.IsValid() || s.held[ip].inherited.Before(s.held[home].inherited) ||
			s.held[ip].inherited.Equal(s.held[home].inherited) && ip.Less(home)) {
			home = ip
		}
	}
	if home.IsValid() {
		return home
	}
	home = s.cfg.Own[0].IP // If no address works just now, this one is about to.
	for _, address := range s.view.SortedAddresses() {
		if s.lasting(address.IP) {
			return address.IP
		}
		if s.view.Reachable(address.IP) {
			home = address.IP
		}
	}
	return home
}

func (s *Server) lasting(ip netip.Addr) bool { return s.view.Reachable(ip) && !s.view.Leaving(ip) }
