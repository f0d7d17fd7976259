package plan

import (
	"cmp"
	"net/netip"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

// Standbys are dealt in turn, so that the addresses of a lost server or site spread evenly. But a deal among the servers
// that are there changes for nearly every address when one goes, and each change costs a new copy and a write that every
// node reads. So the deal is among a site's seats, which outlast their servers, and an address whose turn falls on an
// empty or unsuitable seat takes another by rendezvous hashing. See journal/fixed-partners.md.

// fewSeats is the most among which a plain deal is better: it has little to change, and hashing would be far from even.
const fewSeats = 4

// seats are the names of some sites' servers in order, with those of lost servers whose addresses are still held there.
type seats []ident.NodeName

// Standbys returns the servers that should keep a copy of an address's anchors: one that suits as its heir and, if that
// is in the holder's site, one in another. Only the holder asks, and it records its choice, so servers need not agree.
func (p *Plan) Standbys(ip netip.Addr) (standbys []ident.Incarnation) {
	address := p.view.Addresses[ip]
	holder := p.view.Servers[address.Holder]
	servers := slices.DeleteFunc(slices.Clone(p.movers), func(s cluster.Server) bool {
		return s.Incarnation == holder.Incarnation || s.Standing != cluster.Steady || s.Mode != holder.Mode || !s.CanServe(address) ||
			s.NoStandby || s.CutOff() || p.view.Blocked(holder.Incarnation, s.Incarnation)
	})
	if len(servers) == 0 || !p.view.Reachable(ip) {
		return nil
	}
	isNear := func(s cluster.Server) bool { return s.Place.Site == holder.Place.Site }
	isFar := func(s cluster.Server) bool { return !isNear(s) }
	turn := p.turnOf(address)
	best := p.best(cluster.AsHeir, holder.Place, servers)
	first := best[turn.inSite%len(best)]
	if near := p.seats(isNear); near != nil && !slices.ContainsFunc(best, isFar) {
		// A server's addresses take the seats after its own, and leave those to each other if they can.
		home, _ := slices.BinarySearch(near, address.Home)
		after := slices.Concat(near[min(home+1, len(near)):], near[:home])
		first = choose(ip, best, after[turn.atHome%len(after)], after[:min(turn.ofHome, len(after))])
	}
	if servers = slices.DeleteFunc(servers, isNear); isFar(first) || len(servers) == 0 {
		return []ident.Incarnation{first.Incarnation}
	}
	second := servers[turn.inSite%len(servers)]
	if far := p.seats(isFar); far != nil {
		second = choose(ip, servers, far[turn.inSite%len(far)], nil)
	}
	return []ident.Incarnation{first.Incarnation, second.Incarnation}
}

// turn is an address's place among those that are held in its site, and among the ofHome that one server brought.
type turn struct{ inSite, atHome, ofHome int }

func (p *Plan) turnOf(address cluster.Address) (t turn) {
	site := p.view.Servers[address.Holder].Place.Site
	for i := range p.addresses {
		other := &p.addresses[i]
		before := cmp.Or(cmp.Compare(other.Home, address.Home), other.IP.Compare(address.IP)) < 0
		if before && p.view.Servers[other.Holder].Place.Site == site {
			t.inSite++
		}
		if other.Home == address.Home {
			if t.ofHome++; before {
				t.atHome++
			}
		}
	}
	return t
}

// seats returns those of the sites whose servers are within. It returns nil if they are few, or a third are empty.
func (p *Plan) seats(within func(cluster.Server) bool) (names seats) {
	listed, taken := map[ident.NodeName]bool{}, 0
	for inc, server := range p.view.Servers {
		if listed[server.Name] = true; within(server) {
			if names = append(names, server.Name); p.staying(inc) {
				taken++
			}
		}
	}
	for i := range p.addresses {
		if address := &p.addresses[i]; !listed[address.Home] && within(p.view.Servers[address.Holder]) {
			names = append(names, address.Home)
		}
	}
	slices.Sort(names)
	if names = slices.Compact(names); len(names) <= fewSeats || 3*taken <= 2*len(names) {
		return nil
	}
	return names
}

// choose returns the server in the dealt seat, or else the one that the address hashes to, outside the avoided seats if it can.
func choose(ip netip.Addr, servers []cluster.Server, dealt ident.NodeName, avoided seats) cluster.Server {
	servers = prefer(slices.Clone(servers), func(s cluster.Server) bool { return s.Name == dealt })
	servers = prefer(servers, func(s cluster.Server) bool { return !slices.Contains(avoided, s.Name) })
	return slices.MaxFunc(servers, func(a, b cluster.Server) int { return cmp.Compare(a.Affinity(ip), b.Affinity(ip)) })
}

// standby returns the first of a fenced holder's standbys that may be given work, or 0. It is likely to have the audio already.
func (p *Plan) standby(address cluster.Address) ident.Incarnation {
	if holder := p.view.Servers[address.Holder]; !holder.Fenced || holder.CutOff() {
		return 0
	}
	for _, inc := range p.view.StandbysFor(address) {
		if server := p.view.Servers[inc]; p.staying(inc) && server.Sound() && p.asSteady(server) && server.CanServe(address) {
			return inc
		}
	}
	return 0
}
