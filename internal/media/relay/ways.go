package relay

import (
	"maps"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/media/link"
)

// Audio for a server whose link has fallen silent goes by way of a third. That costs nothing to undo, so it is done long
// before the link counts as bad, and it hides a cut between two servers until one of them is replaced.

// ways has the third server for each silent link. It is never changed once published.
type ways map[ident.Incarnation]link.Peer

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
		if near := cluster.AsAnchor.Best(w.routes.view.Servers[inc].Place, thirds); len(near) > 0 {
			found[inc] = w.routes.peer(near[int(w.routes.self)%len(near)].Incarnation)
		}
	}
	if last := p.ways.Load(); last == nil || !maps.Equal(*last, found) {
		p.ways.Store(&found)
	}
}

// goRound sends a packet that has had no detour by way of a third server, if the link to its holder is silent.
func (w *worker) goRound(e *link.Entry, holder link.Peer) (settled bool) {
	known := w.relay.prober.ways.Load()
	if known == nil || len(*known) == 0 || e.ToEpoch != 0 || e.Detour != link.Unknown {
		return false
	}
	third, silent := (*known)[holder.Incarnation]
	if silent {
		e.Detour = link.Spent
		w.servers.Send(third, e)
	}
	return silent
}
