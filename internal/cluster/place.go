package cluster

import (
	"net/netip"
	"slices"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/inet"
)

// Place says what a node can be lost together with. Nodes that name no site, or no rack, share one.
type Place struct {
	Site string `cbor:"1,keyasint,omitempty"`
	Rack string `cbor:"2,keyasint,omitempty"`
}

// Role is what a server is chosen for. It ranks the three distances from a place, and the lowest rank is the best.
type Role struct{ sameRack, otherRack, otherSite int }

// The roles.
var (
	// AsAnchor keeps a call and its audio in one site.
	AsAnchor = Role{otherSite: 1}
	// AsHeir does so too, and avoids the rack, which may be what is failing. It also suits a backup that an heir can read quickly.
	AsHeir = Role{sameRack: 1, otherSite: 2}
	// AsFarBackup outlives as large a loss as it can.
	AsFarBackup = Role{sameRack: 2, otherRack: 1}
)

// Rank says how well a place suits the role, for work that is at another.
func (r Role) Rank(from, to Place) int {
	switch {
	case from.Site != to.Site:
		return r.otherSite
	case from.Rack != to.Rack:
		return r.otherRack
	}
	return r.sameRack
}

// Best returns those of the servers that have the lowest rank, in their order.
func (r Role) Best(from Place, servers []Server) (best []Server) {
	lowest := 0
	for _, server := range servers {
		switch rank := r.Rank(from, server.Place); {
		case len(best) == 0 || rank < lowest:
			best, lowest = append(best[:0], server), rank
		case rank == lowest:
			best = append(best, server)
		}
	}
	return best
}

// Draws reports whether the ends' packets reach an address while the server holds it.
func (s Server) Draws(address Address) bool {
	return s.Name == address.Home || !address.Fixed && s.Mode != config.ModeFixed && s.OnSegment(address.IP)
}

// CanServe reports whether an address would work if the server were given it now. Every choice of a holder or a standby asks here.
func (s Server) CanServe(address Address) bool {
	return s.Draws(address) && s.Unrouted != inet.FamilyName(address.IP)
}

// Confined reports whether a loss could leave an address with servers that cannot draw it.
func (v *View) Confined(address Address) bool {
	for _, server := range v.Servers {
		if !server.Fenced && !server.Draws(address) {
			return true
		}
	}
	return address.Fixed
}

// CanMove reports whether any live server but its holder could serve an address.
func (v *View) CanMove(address Address) bool {
	for _, server := range v.Servers {
		if !server.Fenced && server.Incarnation != address.Holder && server.CanServe(address) {
			return true
		}
	}
	return false
}

// OnSegment reports whether the server's announcement of an address would be heard by the router that delivers it.
func (s Server) OnSegment(ip netip.Addr) bool {
	return len(s.Segments) == 0 || slices.ContainsFunc(s.Segments, func(segment netip.Prefix) bool { return segment.Contains(ip) })
}

// Apart reports whether two servers are in places between which no address can move: on different subnets, or with fixed
// addresses in different sites.
func (s Server) Apart(other Server) bool {
	if s.Mode == config.ModeFixed || other.Mode == config.ModeFixed {
		return s.Place.Site != other.Place.Site
	}
	return len(s.Segments) > 0 && len(other.Segments) > 0 && !slices.ContainsFunc(s.Segments, func(segment netip.Prefix) bool {
		return slices.ContainsFunc(other.Segments, segment.Overlaps)
	})
}

// LeaderRank says how well a member at the place suits to lead the store; the lowest is the best. One that is far from
// all work, as a tie-breaker is, adds a round trip to every write. But it still reaches both sides of a cut, and
// outlasts a site that has been drained.
func (v *View) LeaderRank(place Place) int {
	const nearWork, alone, amongIdle = 0, 1, 2
	near := slices.DeleteFunc(v.SortedServers(), func(s Server) bool { return s.Fenced || AsAnchor.Rank(place, s.Place) > 0 })
	works := func(s Server) bool {
		return s.Sound() || slices.ContainsFunc(v.SortedAddresses(), func(a Address) bool { return a.Holder == s.Incarnation })
	}
	switch {
	case v.DrainsSite(place):
		return amongIdle
	case place.Site == "" || slices.ContainsFunc(near, works):
		return nearWork
	case len(near) == 0:
		return alone
	}
	return amongIdle
}

// DrainsSite reports whether all the servers of the place's site are being drained, and one elsewhere can take their work.
func (v *View) DrainsSite(place Place) bool {
	var drains, relieved bool
	for _, s := range v.Servers {
		switch {
		case s.Fenced:
		case AsAnchor.Rank(place, s.Place) > 0:
			relieved = relieved || s.Sound()
		case !s.Draining:
			return false
		default:
			drains = true
		}
	}
	return place.Site != "" && drains && relieved
}

// Transits returns the members that may carry the traffic between two servers while their sites are cut apart. That is
// only for servers that are Apart, or for a site's drain, since others take each other's addresses over. A view does not
// say where a member is, so these are all that run no server.
func (v *View) Transits(from, to ident.Incarnation) (members []ident.Endpoint) {
	if !v.outlastCut(v.Servers[from], v.Servers[to]) {
		return nil
	}
	servers := v.SortedServers()
	for _, member := range v.Members.List {
		if !slices.ContainsFunc(servers, func(s Server) bool { return s.Name == member.Name }) {
			members = append(members, member.Endpoint)
		}
	}
	return members
}

// SignallingTransits adds a few servers of third sites to the Transits. Audio has its own way through those.
func (v *View) SignallingTransits(from, to ident.Incarnation) []ident.Endpoint {
	const mostThirds = 3
	a, b, transits := v.Servers[from], v.Servers[to], v.Transits(from, to)
	if !v.outlastCut(a, b) {
		return transits
	}
	thirds := slices.DeleteFunc(v.Thirds(from, to), func(s Server) bool { return s.Place.Site == a.Place.Site || s.Place.Site == b.Place.Site })
	for _, third := range thirds[:min(len(thirds), mostThirds)] {
		transits = append(transits, third.Endpoint)
	}
	return transits
}

func (v *View) outlastCut(a, b Server) bool {
	if a.Place.Site == b.Place.Site { // Subnets need no names.
		return a.Apart(b)
	}
	return a.Apart(b) || v.SiteDrains(a) || v.SiteDrains(b)
}

// SiteDrains reports whether an operator drains a server whose work can only go to another site.
func (v *View) SiteDrains(server Server) (drains bool) {
	if !server.Draining || server.Standing == Unanswered {
		return false
	}
	for _, other := range v.Servers {
		if other.Relieves() {
			if drains = other.Place.Site != server.Place.Site; !drains {
				break
			}
		}
	}
	return drains
}
