package relay

import (
	"cmp"
	"maps"
	"net/netip"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/media/engine"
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
	// inherited says that its heir has yet to write itself in, and may still be relaying as a standby, under the epoch before.
	inherited bool
	// foreign says that this server cannot draw it, so its mixes have a substitute once it is here.
	foreign   bool
	handover  handover
	witnesses witnesses
}

// routes is what packets need to know of the cluster. It is never changed once published.
type routes struct {
	self     ident.Incarnation
	view     *cluster.View
	places   engine.ByIP[place]
	own      ownPorts
	made     time.Duration
	standsIn bool // Some address is held on loan.
	// roundTrip is the longest to any server. permitTime is 0 where no permits are used.
	roundTrip, permitTime time.Duration
}

func (r *Relay) publishRoutes() {
	next, places := &routes{self: r.config.Incarnation, view: r.view}, make(map[netip.Addr]*place, len(r.view.Addresses))
	before, now := cmp.Or(r.routes.Load(), &routes{}), r.now()
	next.roundTrip, next.permitTime = time.Duration(r.prober.longest.Load()), r.permitTime()
	for ip := range r.view.Addresses {
		places[ip] = r.placeOf(ip, before.place(ip), next, now)
	}
	for ip := range r.tenures {
		if places[ip] == nil {
			places[ip] = r.placeOf(ip, before.place(ip), next, now)
		}
	}
	if next.places, next.own = engine.NewByIP(places), before.own; !before.listensAsIn(r.view, places) {
		next.own = ownPortsOf(&r.config, r.view, maps.Keys(places))
	}
	r.publish(next, now)
}

// publishPlaces is publishRoutes after a change of some addresses' tenures or loans alone. The loss of a site brings one
// for each of its addresses, while their calls are silent.
func (r *Relay) publishPlaces(ips ...netip.Addr) {
	next, now := *r.routes.Load(), r.now()
	next.roundTrip, next.permitTime = time.Duration(r.prober.longest.Load()), r.permitTime()
	for _, ip := range ips {
		before := next.place(ip)
		if before == nil {
			r.publishRoutes()
			return
		}
		next.places = next.places.With(ip, r.placeOf(ip, before, &next, now))
	}
	r.publish(&next, now)
}

func (r *Relay) placeOf(ip netip.Addr, before *place, next *routes, now time.Duration) *place {
	p := &place{tenure: r.tenures[ip]}
	if address, listed := r.view.Addresses[ip]; listed {
		p.epoch, p.planned, p.confirmed, p.holder = address.Epoch, address.Planned, address.Holder == next.self, next.peer(r.relayer(address))
		p.inherited, p.foreign = address.From != 0, !r.view.Servers[next.self].Draws(address)
		p.follow(before, next, address, now)
	}
	if p.released != 0 && before != nil && before.held {
		r.leaveKeys(ip)
	}
	if _, known := r.tenures[ip]; known && r.witnesses[ip] != (pair{}) {
		p.witnesses = next.witnesses(pair{cmp.Or(p.heir, r.witnesses[ip][0]), r.witnesses[ip][1]})
	}
	return p
}

func (r *Relay) publish(next *routes, now time.Duration) {
	next.made, next.standsIn = now, false
	for _, t := range r.tenures {
		next.standsIn = next.standsIn || t.until != 0
	}
	r.routes.Store(next)
	r.changes.Add(1)
}

// peer is unset for this server, and for one that is not live.
func (r *routes) peer(inc ident.Incarnation) link.Peer {
	if inc == r.self || !r.view.Live(inc) {
		return link.Peer{}
	}
	return link.Peer{Incarnation: inc, Port: r.view.Servers[inc].Endpoint.For(ident.MediaLink)}
}

// place returns nil for any IP but a service address.
func (r *routes) place(ip netip.Addr) *place { return r.places.Get(ip) }

// ownEpoch returns the epoch under which this server holds an address, or 0 if the view does not say yet.
func (r *routes) ownEpoch(ip netip.Addr) ident.Epoch {
	if p := r.place(ip); p != nil && p.confirmed {
		return p.epoch
	}
	return 0
}

// older reports whether an epoch is over. After a handover, the one before may still be in flight.
func older(epoch, current ident.Epoch, planned bool) bool {
	return epoch < current && (!planned || epoch+1 < current)
}
