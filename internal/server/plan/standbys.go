package plan

import (
	"cmp"
	"net/netip"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

// A deal changes for every address when one server comes or goes, and every node reads each change. So among more than
// mostDealt servers the first standby is chosen by hashing. The far one is still dealt, since a site's loss must spread evenly.
const mostDealt = 24

// Standbys returns the servers that should keep a copy of an address's anchors: one that suits as its heir and, if that
// is in the holder's site, one in another.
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
	// A site's addresses are dealt in turn, so that those of one server go to several, and those of all spread evenly.
	turn := 0
	for _, other := range p.view.Addresses {
		if p.view.Servers[other.Holder].Place.Site == holder.Place.Site && cmp.Or(cmp.Compare(other.Home, address.Home), other.IP.Compare(ip)) < 0 {
			turn++
		}
	}
	best := p.best(cluster.AsHeir, holder.Place, servers)
	first := best[turn%len(best)]
	if len(best) > mostDealt {
		first = rendezvous(ip, best)
	}
	far := slices.DeleteFunc(servers, func(s cluster.Server) bool { return s.Place.Site == holder.Place.Site })
	if first.Place.Site != holder.Place.Site || len(far) == 0 {
		return []ident.Incarnation{first.Incarnation}
	}
	return []ident.Incarnation{first.Incarnation, far[turn%len(far)].Incarnation}
}

func rendezvous(ip netip.Addr, servers []cluster.Server) (chosen cluster.Server) {
	var highest uint64
	for _, server := range servers {
		if affinity := server.Affinity(ip); affinity >= highest {
			chosen, highest = server, affinity
		}
	}
	return chosen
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
