package relay

import (
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/media/link"
)

// Audio for a server whose link has fallen silent goes by way of a third. That costs nothing to undo, so it is done long
// before the link counts as bad, and it hides a cut between two servers until one of them is replaced.

// ways has the way round each silent link. It is never changed once published.
type ways map[ident.Incarnation]way

// way is a third server, or else members.
type way struct {
	third link.Peer
	via   *link.Transit
}

// findWays runs in each round of probes, under the prober's lock.
func (w *worker) findWays() (found ways) {
	p := &w.relay.prober
	var answering []cluster.Server
	servers, byPlace := w.routes.view.Servers, map[cluster.Place]thirds{}
	for inc, meter := range p.peers {
		if !meter.Silent(w.now) {
			continue
		}
		if found == nil {
			found, answering = ways{}, slices.DeleteFunc(w.routes.view.SortedServers(), func(s cluster.Server) bool {
				return p.peers[s.Incarnation] == nil || p.peers[s.Incarnation].Silent(w.now)
			})
		}
		place := servers[inc].Place
		if _, known := byPlace[place]; !known {
			byPlace[place] = thirdsTo(place, servers[w.routes.self].Place, answering)
		}
		if round, is := w.wayRound(inc, byPlace[place]); is {
			found[inc] = round
		}
	}
	if last := p.ways.Load(); last == nil || len(*last)+len(found) > 0 {
		p.ways.Store(new(found))
	}
	return found
}

const (
	// goesRound is the Epoch of a probe or echo that goes by way of members. Its Call is the time at which it was sent.
	goesRound       = 1
	longestWayRound = 400 * time.Millisecond
)

// timeWays measures the ways through members, since a handover's permits last for a round trip.
func (w *worker) timeWays(found ways) {
	for inc, meter := range w.relay.prober.peers {
		if via := found[inc].via; via == nil {
			meter.wayRound = 0
		} else {
			probe := w.newProbe(link.Probe, uint32(w.now.Microseconds()), echoSize)
			probe.Epoch = goesRound
			w.servers.SendVia(w.routes.peer(inc), via, &probe)
		}
	}
}

// thirds are the servers by which to reach a place.
type thirds struct {
	servers []cluster.Server
	// beyond says that they are not in this server's site, whose servers may be cut off from the other site too.
	beyond bool
}

func thirdsTo(place, here cluster.Place, answering []cluster.Server) thirds {
	near := cluster.AsAnchor.Best(place, answering)
	if beyond := slices.DeleteFunc(slices.Clone(near), func(s cluster.Server) bool { return s.Place.Site == here.Site }); len(beyond) > 0 {
		return thirds{beyond, true}
	}
	return thirds{servers: near}
}

func (w *worker) wayRound(to ident.Incarnation, by thirds) (_ way, found bool) {
	view, self := w.routes.view, w.routes.self
	if !by.beyond {
		if members := view.Transits(self, to); len(members) > 0 {
			return way{via: w.servers.Through(members, len(view.Servers))}, true
		}
	}
	if len(by.servers) == 0 {
		return way{}, false
	}
	return way{third: w.routes.peer(by.servers[int(self)%len(by.servers)].Incarnation)}, true
}

// goRound sends a packet that has had no detour another way, if the link to its holder is silent.
func (w *worker) goRound(e *link.Entry, place *place) (settled bool) {
	known := w.relay.prober.ways.Load()
	if known == nil || len(*known) == 0 || e.ToEpoch != 0 || e.Detour != link.Unknown {
		return false
	}
	round, silent := (*known)[place.holder.Incarnation]
	if round.via != nil {
		e.ToEpoch = place.epoch
		w.servers.SendVia(place.holder, round.via, e)
	} else if silent {
		e.Detour = link.Spent
		w.servers.Send(round.third, e)
	}
	return silent
}

// toServer is the way for all but probes. Members pass bundles on unchanged, so they carry a handover's packets too.
func (w *worker) toServer(to link.Peer, e *link.Entry) {
	var via *link.Transit
	if known := w.relay.prober.ways.Load(); known != nil {
		via = (*known)[to.Incarnation].via
	}
	w.servers.SendVia(to, via, e)
}
