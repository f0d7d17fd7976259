package admin

import (
	"context"
	"sync"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/operation/admin/api"
)

const placesPeriod = 5 * time.Second

// places remembers where each node last ran, which the store forgets once the node is down.
type places struct {
	mu   sync.Mutex
	last map[ident.NodeName]cluster.Place
}

// watch learns the servers' places even if nobody asks for the status before they are lost.
func (p *places) watch(ctx context.Context, view func() *cluster.View) {
	for clock.Beat(ctx, placesPeriod) {
		p.fill(roster(view()))
	}
}

// fill gives the nodes that are down their last places, and forgets every node that is not listed.
func (p *places) fill(nodes []api.Node) {
	p.mu.Lock()
	defer p.mu.Unlock()
	known := make(map[ident.NodeName]cluster.Place, len(nodes))
	for i := range nodes {
		node := &nodes[i]
		if node.Self == nil && node.Site+node.Rack == "" {
			node.Site, node.Rack = p.last[node.Name].Site, p.last[node.Name].Rack
		}
		known[node.Name] = cluster.Place{Site: node.Site, Rack: node.Rack}
	}
	p.last = known
}
