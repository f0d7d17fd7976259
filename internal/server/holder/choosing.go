package holder

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/inet"
)

// settleTime keeps new calls off an inherited address until its old anchors have been reopened.
const settleTime = 2 * time.Second

// Usable lists the addresses on which this server can open anchors, in near's family if that is set, the best first:
// settled before freshly inherited, and near before the others.
func (a *Addresses) Usable(near netip.Addr) []netip.Addr {
	rank := func(ip netip.Addr) (rank int) {
		if a.Now().Sub(a.held[ip].inherited) < settleTime {
			rank += 2
		}
		if ip != near {
			rank++
		}
		return rank
	}
	ips := slices.DeleteFunc(a.sorted(), func(ip netip.Addr) bool { return !a.View.Reachable(ip) || near.IsValid() && !inet.SameFamily(ip, near) })
	slices.SortStableFunc(ips, func(x, y netip.Addr) int { return cmp.Compare(rank(x), rank(y)) })
	return ips
}

// Home returns an address of this server for ends that have none, in the family if the cluster has it. A server that has
// just rejoined may hold none yet, and borrows another's.
func (a *Addresses) Home(ipv6 bool) netip.Addr {
	if a.homeView != a.View { // Every step of a call asks, and a last server holds all addresses.
		a.home4, a.home6, a.homeView = a.chooseHome(false), a.chooseHome(true), a.View
	}
	if ipv6 {
		return cmp.Or(a.home6, a.home4)
	}
	return cmp.Or(a.home4, a.home6)
}

func (a *Addresses) chooseHome(ipv6 bool) netip.Addr {
	var home netip.Addr
	for ip := range a.held {
		if ip.Is6() == ipv6 && a.Lasting(ip) && (!home.IsValid() || a.held[ip].inherited.Before(a.held[home].inherited) ||
			a.held[ip].inherited.Equal(a.held[home].inherited) && ip.Less(home)) {
			home = ip
		}
	}
	if home.IsValid() {
		return home
	}
	for _, own := range a.Own { // If no address works just now, this one is about to.
		if own.IP.Is6() == ipv6 {
			home = cmp.Or(home, own.IP)
		}
	}
	for _, address := range a.View.SortedAddresses() {
		switch {
		case address.IP.Is6() != ipv6:
		case a.Lasting(address.IP):
			return address.IP
		case a.View.Reachable(address.IP) || !home.IsValid():
			home = address.IP
		}
	}
	return home
}

// Lasting reports whether an address works, and is not about to stop.
func (a *Addresses) Lasting(ip netip.Addr) bool { return a.View.Reachable(ip) && !a.View.Leaving(ip) }
