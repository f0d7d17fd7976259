package site

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"stayline/internal/ident"
	"stayline/internal/lab/endpoint"
	"stayline/internal/lab/judge"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

// Injected is a fault of the scenario that the operator causes, on a cluster that the lab does not run.
type Injected struct {
	Plan  scenario.Fault
	Nodes []ident.NodeName
	At    time.Time
}

// ParseInjected reads ID=NODE[+NODE...][@TIME]. Without a time, the fault is at its at_s after the warm-up.
func ParseInjected(s *scenario.Scenario, start time.Time, specs []string) ([]Injected, error) {
	var faults []Injected
	for _, spec := range specs {
		id, rest, _ := strings.Cut(spec, "=")
		nodes, when, timed := strings.Cut(rest, "@")
		i := slices.IndexFunc(s.Faults, func(f scenario.Fault) bool { return f.ID == id })
		if i < 0 || nodes == "" {
			return nil, fmt.Errorf("--fault %s: write ID=NODE[+NODE...][@TIME], with the id of one of the scenario's faults", spec)
		}
		fault := Injected{Plan: s.Faults[i], At: start.Add((s.Warmup + s.Faults[i].At).Duration())}
		for name := range strings.SplitSeq(nodes, "+") {
			fault.Nodes = append(fault.Nodes, ident.NodeName(name))
		}
		if timed {
			var err error
			if fault.At, err = time.Parse(time.RFC3339, when); err != nil {
				return nil, fmt.Errorf("--fault %s: %w", spec, err)
			}
		}
		faults = append(faults, fault)
	}
	slices.SortStableFunc(faults, func(a, b Injected) int { return a.At.Compare(b.At) })
	return faults, nil
}

func (l *Layout) addressesOf(nodes []ident.NodeName) (addresses []netip.Addr) {
	for _, server := range l.Servers {
		if slices.Contains(nodes, server.Name) {
			addresses = append(addresses, server.Addresses...)
		}
	}
	return addresses
}

// OrderProbes orders one share's calls to the phones that began on each fault's victims, each at its time.
func (l *Layout) OrderProbes(ctx context.Context, faults []Injected, share int, orders chan<- endpoint.Order) {
	for _, fault := range faults {
		if !Probes(fault.Plan) {
			continue
		}
		select {
		case <-time.After(time.Until(fault.At.Add(ProbeAfter))):
		case <-ctx.Done():
			return
		}
		select {
		case orders <- l.ProbeOrder(fault.Plan, l.addressesOf(fault.Nodes), share):
		case <-ctx.Done():
			return
		}
	}
}

// AddFaults tells the judge of the operator's faults, and of what the lab could not watch during them.
func (l *Layout) AddFaults(s *scenario.Scenario, faults []Injected, observed *judge.Observed) {
	population := scenario.Populate(s)
	for _, injected := range faults {
		plan, length := injected.Plan, injected.Plan.Length(s.Lease)
		fault := judge.Fault{ID: plan.ID, Nodes: injected.Nodes, At: trace.At(injected.At), End: trace.At(injected.At.Add(length))}
		if length > 0 || plan.Kind == scenario.Restart {
			fault.Repaired = fault.End
		}
		if Probes(plan) {
			fault.Probed = l.PhonesAt(population, l.addressesOf(injected.Nodes))
		}
		observed.Faults = append(observed.Faults, fault)
		outlivesLease := slices.Contains([]scenario.FaultKind{scenario.Pause, scenario.Partition, scenario.OneWayPartition}, plan.Kind)
		if _, limited := s.Pass[scenario.ActionsAfterLease]; limited && outlivesLease {
			observed.NotRun = append(observed.NotRun, fmt.Sprintf("actions_after_lease: the lab does not see the links of %s's victims", plan.ID))
		}
	}
}
