package harness

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/lab/scenario"
	"stayline/internal/operation/admin/api"
)

// roomHolder returns the server that mixes the room with most parties.
func (h *harness) roomHolder(ctx context.Context) (ident.NodeName, error) {
	client, tenants, parties := h.ask(), map[string]string{}, map[string]int{}
	for i, tenant := range h.population.Tenants {
		tenants[scenario.RoomNumber(i)] = tenant.Name
	}
	calls, err := client.Calls(ctx)
	for _, call := range calls {
		if tenant, isRoom := tenants[call.To]; isRoom {
			parties[tenant]++
		}
	}
	if len(parties) == 0 {
		return "", cmp.Or(err, errors.New("no room has a party"))
	}
	largest := slices.MaxFunc(slices.Sorted(maps.Keys(parties)), func(a, b string) int { return cmp.Compare(parties[a], parties[b]) })
	var meeting api.Meeting
	err = client.Do(ctx, api.Request{Path: "/v1/tenants/" + largest + "/rooms/" + scenario.Room + "/meeting"}, &meeting)
	return meeting.Mixer, err
}
