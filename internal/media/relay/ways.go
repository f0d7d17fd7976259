package relay

import (
	"slices"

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
func (w *worker) findWays() {
	p := &w.relay.prober
	var found ways
	var thirds []cluster.Server
	for inc, meter := range p.peers {
		if !meter.Silent(w.now) {
			continue
		}
		if found == nil {
			found, thirds = ways{}, slices.DeleteFunc(w.routes.view.SortedServers(), func(s cluster.Server) bool {
				return p.peers[s.Incarnation] == nil || p.peers[s.Incarnation].Silent(w.now)
			})
		}
		if round, is := w.wayRound(inc, thirds); is {
			found[inc] = round
		}
	}
	if last := p.ways.Load(); last == nil || len(*last)+len(found) > 0 {
		p.ways.Store(&found)
	}
}

// wayRound leaves the servers in this one's own site till last, since they may be cut off from the other site too.
func (w *worker) wayRound(to ident.Incarnation, thirds []cluster.Server) (_ way, found bool) {
	view, self := w.routes.view, w.routes.self
	here, near := view.Servers[self].Place, cluster.AsAnchor.Best(view.Servers[to].Place, thirds)
	if beyond := slices.DeleteFunc(slices.Clone(near), func(s cluster.Server) bool { return s.Place.Site == here.Site }); len(beyond) > 0 {
		near = beyond
	} else if members := view.Transits(self, to); len(members) > 0 {
		return way{via: w.servers.Through(members, len(view.Servers))}, true
	}
	if len(near) == 0 {
		return way{}, false
	}
	return way{third: w.routes.peer(near[int(self)%len(near)].Incarnation)}, true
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
