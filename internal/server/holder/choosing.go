package holder

import (
	"cmp"
	"net/netip"
	"slices"
	"time"
)

// settleTime keeps new calls off an inherited address until its old anchors have been reopened.
const settleTime = 2 * time.Second

// Usable lists the addresses on which this server can open anchors, the best first:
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
	ips := slices.DeleteFunc(a.sorted(), func(ip netip.Addr) bool { return !a.View.Reachable(ip) })
	slices.SortStableFunc(ips, func(x, y netip.Addr) int { return cmp.Compare(rank(x), rank(y)) })
	return ips
}

// Home returns an address of this server for ends that have none. One that has just rejoined may hold
// none yet, and borrows another's.
func (a *Addresses) Home() netip.Addr {
	if a.homeView != a.View { // Every step of a call asks, and a last server holds all addresses.
		a.home, a.homeView = a.chooseHome(), a.View
	}
	return a.home
}

func (a *Addresses) chooseHome() netip.Addr {
	var home netip.Addr
	for ip := range a.held {
		if a.Lasting(ip) && (!home.IsValid() || a.held[ip].inherited.Before(a.held[home].inherited) ||
			a.held[ip].inherited.Equal(a.held[home].inherited) && ip.Less(home)) {
			home = ip
		}
	}
	if home.IsValid() {
		return home
	}
	home = a.Own[0].IP // If no address works just now, this one is about to.
	for _, address := range a.View.SortedAddresses() {
		if a.Lasting(address.IP) {
			return address.IP
		}
		if a.View.Reachable(address.IP) {
			home = address.IP
		}
	}
	return home
}

// Lasting reports whether an address works, and is not about to stop.
func (a *Addresses) Lasting(ip netip.Addr) bool { return a.View.Reachable(ip) && !a.View.Leaving(ip) }
