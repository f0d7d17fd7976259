package harness

import (
	"cmp"
	"context"
	"net/url"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/operation/admin/api"
)

// queueHolders ranks servers by how many calls to the busiest queue they own.
func (h *harness) queueHolders(ctx context.Context, servers []ident.NodeName) ([]ident.NodeName, error) {
	owned := map[ident.NodeName]int{}
	for call, err := range api.List[api.Call](ctx, h.ask(), "/v1/calls", url.Values{"q": {h.population.Queues[0].Number}}) {
		if err != nil {
			return nil, err
		}
		owned[call.Owner]++
	}
	return slices.SortedStableFunc(slices.Values(servers), func(a, b ident.NodeName) int { return cmp.Compare(owned[b], owned[a]) }), nil
}
