package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"stayline/bench/pair"
	"stayline/bench/sandbox"
	"stayline/internal/lab/network"
	"stayline/internal/lab/scenario"
)

// tuned is the rival at its fastest: a server on each core, among which the tenants are dealt as evenly as their calls allow.
type tuned struct{ servers *pair.Tuned }

func (t *tuned) start(_ context.Context, lan *network.Network, cores sandbox.Cores, population *scenario.Population) (servers [][]netip.Addr, err error) {
	if len(population.Trunks) > 0 {
		return nil, errors.New("it has no trunks, so the scenario may have none")
	}
	t.servers, err = pair.NewTuned(lan, cores.System.Count())
	for core := 0; err == nil && len(servers) < cores.System.Count(); core++ {
		if h := network.Host(len(servers)); cores.System.IsSet(core) {
			var own unix.CPUSet
			own.Set(core)
			servers, err = append(servers, []netip.Addr{t.servers.Address(h)}), errors.Join(sandbox.MoveTo(own), t.servers.Start(h, population))
		}
	}
	dealTenants(population, len(servers))
	return servers, err
}

// dealTenants gives each tenant, the busiest first, to the server that has the fewest calls so far.
func dealTenants(population *scenario.Population, servers int) {
	loads, homes := make([]float64, max(1, servers)), map[string]int{}
	for _, tenant := range slices.SortedFunc(slices.Values(population.Tenants), func(a, b scenario.Tenant) int { return cmp.Compare(b.CallWeight, a.CallWeight) }) {
		homes[tenant.Name] = slices.Index(loads, slices.Min(loads))
		loads[homes[tenant.Name]] += tenant.CallWeight
	}
	for i, phone := range population.Phones {
		population.Phones[i].Server = homes[population.Tenants[phone.Tenant].Name]
	}
}

// audit reports what it finds, and holds none of it against the rival.
func (t *tuned) audit(_ context.Context, made []outcome) (string, error) {
	all, err := t.servers.Records()
	counts, missing := make(map[pair.Record]int, len(all)), 0
	for _, record := range all {
		counts[record]++
	}
	for _, call := range made {
		if call.err == nil && counts[pair.Record{CallID: call.id, From: call.from, To: call.to}] != 1 {
			missing++
		}
	}
	return fmt.Sprintf("%d records checked, %d completed calls without exactly one", len(all), missing), err
}

func (t *tuned) stop() {
	if t.servers != nil {
		t.servers.Stop(*keep)
	}
}
