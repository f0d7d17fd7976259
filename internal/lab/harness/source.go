package harness

import (
	"context"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/operation/admin/api"
)

// chooseSource needs harness.mu. It prefers the last nodes, which carry the fewest calls.
func (h *harness) chooseSource(victims []*node) *node {
	best, bestRank := h.nodes[0], -1
	for _, n := range h.nodes {
		rank := 0
		for _, good := range []bool{n.running(), !slices.Contains(victims, n), n.live(), n == h.source, !n.Server} {
			if rank *= 2; good {
				rank++
			}
		}
		if rank >= bestRank {
			best, bestRank = n, rank
		}
	}
	return best
}

// avoid moves the lab's questions and the history's stream away from nodes that a fault is about to hit, or
// has left without a majority.
func (h *harness) avoid(ctx context.Context, victims []*node) {
	h.mu.Lock()
	before := h.source
	h.source = h.chooseSource(victims)
	moved := h.source != before
	h.mu.Unlock()
	if moved {
		h.observer.Follow(ctx, h.ask())
	}
}

// ask returns a client for a node that no fault has hit.
func (h *harness) ask() *api.Client {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.client.At(h.source.Endpoint.For(ident.Admin).String())
}
