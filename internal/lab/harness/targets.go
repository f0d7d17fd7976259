package harness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/lab/network"
	"stayline/internal/lab/scenario"
	"stayline/internal/operation/admin/api"
)

const (
	// statusLead is how long before a fault the lab asks who leads the store, so that the fault is on time.
	statusLead = 700 * time.Millisecond
	// statusPatience covers an election, during which no node leads.
	statusPatience = 10 * time.Second
)

func needsStatus(target scenario.Target) bool {
	return slices.Contains([]scenario.Target{
		scenario.MostRegistrations, scenario.StoreLeader, scenario.StoreFollower, scenario.StoreMajority, scenario.StoreLeaderSite,
	}, target)
}

// status returns a status that names a leader, if the target depends on one.
func (h *harness) status(ctx context.Context, target scenario.Target) ([]api.Node, error) {
	if !needsStatus(target) {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	for {
		status, err := h.ask().Status(ctx)
		if status.Majority && slices.ContainsFunc(status.Nodes, func(n api.Node) bool { return n.StoreLeader }) {
			return status.Nodes, nil
		}
		if !sleepUntil(ctx, time.Now().Add(100*time.Millisecond)) {
			return nil, errors.Join(errors.New("the store has no leader"), err)
		}
	}
}

// resolve returns the nodes that a fault hits.
func (h *harness) resolve(ctx context.Context, plan scenario.Fault, status []api.Node) ([]*node, error) {
	kind, id := plan.Target.Split()
	var ranked []ident.NodeName
	count := max(1, plan.Count)
	switch kind {
	case scenario.SameAs:
		earlier, err := h.fired(ctx, id)
		if err != nil {
			return nil, err
		}
		return earlier.nodes[:min(cmp.Or(plan.Count, len(earlier.nodes)), len(earlier.nodes))], nil
	case scenario.AdopterOf:
		var err error
		if ranked, err = h.adopters(ctx, id); err != nil {
			return nil, err
		}
	case scenario.LargestRoomHolder:
		holder, err := h.roomHolder(ctx)
		if err != nil {
			return nil, err
		}
		ranked, _ = h.rank(plan, status)
		ranked = slices.Insert(ranked, 0, holder)
	case scenario.BusiestQueueHolder:
		servers, _ := h.rank(plan, status)
		var err error
		if ranked, err = h.queueHolders(ctx, servers); err != nil {
			return nil, err
		}
	default:
		ranked, count = h.rank(plan, status)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	var nodes []*node
	for _, name := range ranked {
		if n := h.node(name); n != nil && n.live() && !slices.Contains(nodes, n) {
			nodes = append(nodes, n)
		}
	}
	if count = cmp.Or(count, max(1, len(nodes))); len(nodes) < count {
		return nil, fmt.Errorf("it needs %d live nodes as %s, and there are %d", count, plan.Target, len(nodes))
	}
	return nodes[:count], nil
}

func (h *harness) node(name ident.NodeName) *node {
	if i := slices.IndexFunc(h.nodes, func(n *node) bool { return n.Name == name }); i >= 0 {
		return h.nodes[i]
	}
	return nil
}

func (h *harness) adopters(ctx context.Context, id string) ([]ident.NodeName, error) {
	earlier, err := h.fired(ctx, id)
	if err != nil {
		return nil, err
	}
	return h.observer.Adopters(ctx, names(earlier.nodes), earlier.at)
}

// busiest returns the group of nodes that owns most calls, among those with a live server.
func (h *harness) busiest(calls map[ident.NodeName]int, together func(a, b *node) bool) (busiest []ident.NodeName) {
	h.mu.Lock()
	defer h.mu.Unlock()
	most := -1
	for _, first := range h.nodes {
		group, owned := names(slices.DeleteFunc(slices.Clone(h.nodes), func(n *node) bool { return !together(first, n) })), 0
		for _, name := range group {
			owned += calls[name]
		}
		if first.Server && first.live() && owned > most {
			busiest, most = group, owned
		}
	}
	return busiest
}

// rank lists candidates, best first, and says how many of the live ones to take; 0 for all.
func (h *harness) rank(plan scenario.Fault, status []api.Node) (ranked []ident.NodeName, count int) {
	where := func(keep func(*node) bool) []ident.NodeName {
		return names(slices.DeleteFunc(slices.Clone(h.nodes), func(n *node) bool { return !keep(n) }))
	}
	by := func(list []ident.NodeName, weights map[ident.NodeName]int) []ident.NodeName {
		return slices.SortedStableFunc(slices.Values(list), func(a, b ident.NodeName) int { return cmp.Compare(weights[b], weights[a]) })
	}
	var leader *node
	registrations := map[ident.NodeName]int{}
	for _, n := range status {
		if registrations[n.Name] = n.Registrations; n.StoreLeader {
			leader = h.node(n.Name)
		}
	}
	calls, holders, addresses := h.observer.Calls(), h.observer.Holders(), h.layout.Addresses()
	servers := by(where(func(n *node) bool { return n.Server }), calls)
	followers := by(where(func(n *node) bool { return n.Member && n != leader }), calls)
	holderOf := func(trunk int) ident.NodeName { return holders[h.population.Trunks[trunk].Address(addresses)] }

	count = max(1, plan.Count)
	switch plan.Target {
	case scenario.BusiestTrunkHolder:
		for trunk := range h.population.Trunks {
			ranked = append(ranked, holderOf(trunk))
		}
		return ranked, count
	case scenario.BusiestNumberHolder:
		for _, number := range h.population.Numbers {
			ranked = append(ranked, holderOf(number.Trunk))
		}
		return ranked, count
	case scenario.MostRegistrations:
		return by(servers, registrations), count
	case scenario.StoreLeader:
		return append([]ident.NodeName{leader.Name}, followers...), count
	case scenario.StoreFollower:
		return followers, count
	case scenario.StoreMajority:
		return append([]ident.NodeName{leader.Name}, followers...), max(count, h.Scenario.StoreMembers/2+1)
	case scenario.StoreLeaderSite:
		return where(func(n *node) bool { return n.site == leader.site }), 0
	case scenario.BusiestSite:
		return h.busiest(calls, func(a, b *node) bool { return a.site == b.site }), 0
	case scenario.BusiestRack:
		return h.busiest(calls, func(a, b *node) bool { return a.site == b.site && a.Rack == b.Rack }), 0
	case scenario.Tiebreaker:
		return where(func(n *node) bool { return n.site == network.TiebreakerSite }), 1
	case scenario.OldestServer:
		ages := map[ident.NodeName]int{}
		h.mu.Lock()
		defer h.mu.Unlock()
		for _, n := range h.nodes {
			ages[n.Name] = int(time.Since(n.process.started))
		}
		return by(servers, ages), count
	case scenario.RandomServer:
		hash := fnv.New64()
		hash.Write([]byte(plan.ID))
		ranked = where(func(n *node) bool { return n.Server })
		rand.New(rand.NewPCG(h.Scenario.Seed, hash.Sum64())).Shuffle(len(ranked), func(i, j int) { ranked[i], ranked[j] = ranked[j], ranked[i] })
		return ranked, count
	}
	return servers, count
}
