package relay

import (
	"cmp"
	"net/netip"

	"stayline/internal/cluster"
	"stayline/internal/ident"
	"stayline/internal/media/link"
)

// place is where a service address is.
type place struct {
	tenure
	holder  link.Peer // Another live server, or unset.
	epoch   ident.Epoch
	planned bool
	// confirmed says that the view names this server as the holder, so that epoch is this tenure's.
	confirmed bool
	handover  handover
}

// routes is what packets need to know of the cluster. It is never changed once published.
type routes struct {
	config *Config
	view   *cluster.View
	places map[[4]byte]*place
	public map[netip.Addr]bool
}

func (r *Relay) publishRoutes() {
	next := &routes{config: &r.config, view: r.view, places: map[[4]byte]*place{}, public: map[netip.Addr]bool{}}
	before, now := cmp.Or(r.routes.Load(), &routes{}), r.now()
	for ip, address := range r.view.Addresses {
		if !ip.Is4() {
			continue
		}
		p := &place{epoch: address.Epoch, planned: address.Planned, confirmed: address.Holder == r.config.Incarnation}
		p.holder = next.peer(address.Holder)
		p.follow(before.place(ip), next, now)
		next.places[ip.As4()], next.public[address.Public] = p, true
	}
	for ip, t := range r.tenures {
		if next.places[ip.As4()] == nil {
			next.places[ip.As4()] = &place{}
		}
		next.places[ip.As4()].tenure = t
	}
	r.routes.Store(next)
	r.changes.Add(1)
}

// peer is unset for this server, and for one that is not live.
func (r *routes) peer(inc ident.Incarnation) link.Peer {
	if inc == r.config.Incarnation || !r.view.Live(inc) {
		return link.Peer{}
	}
	return link.Peer{Incarnation: inc, Port: r.view.Servers[inc].Endpoint.For(ident.MediaLink)}
}

// place returns nil for any IP but a service address.
func (r *routes) place(ip netip.Addr) *place {
	if !ip.Is4() {
		return nil
	}
	return r.places[ip.As4()]
}

// ownEpoch returns the epoch under which this server holds an address, or 0 if the view does not say yet.
func (r *routes) ownEpoch(ip netip.Addr) ident.Epoch {
	if p := r.place(ip); p != nil && p.confirmed {
		return p.epoch
	}
	return 0
}

// isOurs reports whether the cluster itself listens there. Audio sent to such a port could loop, or
// pose as a message from a server.
func (r *routes) isOurs(to netip.AddrPort) bool {
	port, c := to.Port(), r.config
	if r.place(to.Addr()) != nil || r.public[to.Addr()] {
		if overlaps(c.Media, port, 1) || port == c.SIP.Port || port == c.SIP.TLSPort {
			return true
		}
	}
	serves := func(node ident.Endpoint) bool {
		return node.Addr() == to.Addr() && port-node.Port() < uint16(ident.PortCount)
	}
	for _, server := range r.view.Servers {
		if serves(server.Endpoint) {
			return true
		}
	}
	for _, member := range r.view.Members.List {
		if serves(member.Endpoint) {
			return true
		}
	}
	return serves(c.Endpoint)
}

// older reports whether an epoch is over. After a handover, the one before may still be in flight.
func older(epoch, current ident.Epoch, planned bool) bool {
	return epoch < current && (!planned || epoch+1 < current)
}
