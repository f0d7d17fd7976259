package site

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"stayline/internal/base/ident"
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
func (l *Layout) OrderProbes(ctx context.Context, s *scenario.Scenario, faults []Injected, share int, orders chan<- endpoint.Order) {
	for _, fault := range faults {
		if !Probes(fault.Plan) {
			continue
		}
		select {
		case <-time.After(time.Until(fault.At.Add(ProbeAfter(s)))):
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

// AddFaults tells the judge of the operator's faults, of what their victims' links carried, and of what nobody watched.
func (l *Layout) AddFaults(s *scenario.Scenario, faults []Injected, links []Link, observed *judge.Observed) {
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
		for _, node := range injected.Nodes {
			if _, limited := s.Pass[scenario.ActionsAfterLease]; limited && injected.isolates() {
				addIsolation(fault, node, links, observed)
			}
		}
	}
	for _, link := range links {
		observed.Emissions = append(observed.Emissions, link.Emissions...)
	}
}

// isolates reports whether the victims live on, and cannot renew their leases.
func (f Injected) isolates() bool {
	cut := f.Plan.Kind == scenario.Partition || f.Plan.Kind == scenario.OneWayPartition
	return f.Plan.Kind == scenario.Pause || cut && f.Plan.Peer != scenario.Endpoints && f.Plan.Peer != scenario.OtherSites
}

// addIsolation trusts a watch only if it covered the fault and saw the server send, as one on the wrong link does not.
func addIsolation(fault judge.Fault, node ident.NodeName, links []Link, observed *judge.Observed) {
	i := slices.IndexFunc(links, func(link Link) bool {
		return link.Node == node && link.From < fault.At && link.To >= fault.End.Add(Afterglow) && len(link.Emissions) > 0
	})
	if i < 0 {
		observed.NotRun = append(observed.NotRun, fmt.Sprintf("actions_after_lease: no `lab watch` saw the link of %s throughout %s", node, fault.ID))
		return
	}
	observed.Isolations = append(observed.Isolations, judge.Isolation{
		Node: node, From: fault.At, To: fault.End, Lengthened: links[i].Lengthenings.At(fault.At),
	})
}
