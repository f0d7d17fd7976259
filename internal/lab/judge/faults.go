package judge

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

const (
	// recovery is how long after its end a fault may still be felt.
	recovery = 5 * time.Second
	// safetyOnlyRecovery is the same for `expect: safety_only`, from the repair.
	safetyOnlyRecovery = 10 * time.Second
	// historyLag is the most by which the lab is taken to hear of a change after it happened.
	historyLag = 250 * time.Millisecond
)

// fault is a fault of the scenario that fired.
type fault struct {
	Fault
	plan     scenario.Fault
	affected []ident.NodeName
	report   *FaultReport
	// silences holds the worst silence of each end that the fault touched.
	silences map[*end]time.Duration
}

func (j *judge) readFaults() {
	for _, plan := range j.scenario.Faults {
		i := slices.IndexFunc(j.observed.Faults, func(f Fault) bool { return f.ID == plan.ID })
		if i < 0 {
			j.unfired = append(j.unfired, plan.ID)
			continue
		}
		fired := j.observed.Faults[i]
		j.faults = append(j.faults, &fault{
			Fault: fired, plan: plan, affected: slices.Concat(fired.Nodes, fired.Across, fired.Stopped), silences: map[*end]time.Duration{},
			report: &FaultReport{ID: plan.ID, Kind: plan.Kind, Expect: plan.Expect, Nodes: fired.Nodes, At: j.second(fired.At)},
		})
	}
	slices.SortStableFunc(j.faults, func(a, b *fault) int { return cmp.Compare(a.At, b.At) })
}

// felt reports whether the stretch overlaps the fault or the recovery from it.
func (f *fault) felt(from, to trace.Time) bool { return to >= f.At && from <= f.End.Add(recovery) }

// planned reports whether the fault is held to the gap of a drain.
func (f *fault) planned() bool {
	return f.plan.Kind == scenario.Drain || f.plan.Expect == scenario.ExpectDrain
}

// losers returns the nodes whose phones the fault may disturb. In a cut between sites that fenced only one side, the other is a bystander.
func (j *judge) losers(f *fault) []ident.NodeName {
	var near, far bool
	for incarnation, at := range j.history.fenced {
		if name := j.history.names[incarnation]; f.felt(at, at) {
			near, far = near || slices.Contains(f.Nodes, name), far || slices.Contains(f.Across, name)
		}
	}
	switch {
	case near == far:
		return f.affected
	case near:
		return slices.Concat(f.Nodes, f.Stopped)
	}
	return slices.Concat(f.Across, f.Stopped)
}

func (f *fault) hadAddress(j *judge, ip netip.Addr, at trace.Time) bool {
	return j.history.addresses[ip].during(at, at).anyOn(f.affected)
}

// unlimitedUntil returns the end of the stretch in which the fault lifts the limits on service; zero if it does not.
func (f *fault) unlimitedUntil() trace.Time {
	if f.plan.Expect != scenario.SafetyOnly {
		return 0
	}
	return cmp.Or(f.Repaired, forever).Add(safetyOnlyRecovery)
}

// unlimited reports whether the limits on service were lifted at some time in the stretch.
func (j *judge) unlimited(from, to trace.Time) bool {
	return slices.ContainsFunc(j.faults, func(f *fault) bool { return to >= f.At && from <= f.unlimitedUntil() })
}

// blame returns the latest fault that stopped the node by the given time, or nil.
func (j *judge) blame(node ident.NodeName, at trace.Time) *fault {
	for _, f := range slices.Backward(j.faults) {
		if f.felt(at, at) && slices.Contains(f.affected, node) {
			return f
		}
	}
	return nil
}

// judgeFaults counts the calls that each fault hit, and times its takeover.
func (j *judge) judgeFaults() {
	for _, c := range j.calls {
		for _, f := range c.faults {
			if c.up(f.At) {
				f.report.CallsHit++
				if callee := c.firstCallee(); c.Kind == trace.Menu && (callee == nil || callee.Invited > f.At) {
					f.report.CallsInMenus++
				}
				if c.owners.during(f.At, f.At).anyOn(f.Nodes) {
					f.report.CallsOwned++
				}
			}
		}
	}
	if len(j.faults) > 0 {
		j.measured[scenario.MinCallsHit] = float64(j.faults[0].report.CallsHit)
	}
	for _, takeover := range j.observed.Takeovers {
		f := j.blame(takeover.LostName, j.history.fenced[takeover.Lost])
		if f == nil {
			continue
		}
		if f.report.Phases == nil {
			f.report.Phases = map[string]float64{}
		}
		for phase, at := range map[string]time.Time{
			"reported": takeover.ReportedAt, "fenced": takeover.FencedAt, "quiet": takeover.QuietAt,
			"lent": takeover.LentAt, "addresses": takeover.AddressesAt, "listed": takeover.ListedAt, "claimed": takeover.ClaimedAt,
		} {
			if at.Unix() > 0 {
				f.report.Phases[phase] = max(f.report.Phases[phase], millis(trace.At(at).Sub(f.At)))
			}
		}
	}
	// Once the endpoints have gone, a server that hears none of them is right to think itself cut off.
	var gone trace.Time
	if len(j.events) > 0 {
		gone = j.events[len(j.events)-1].At
	}
	for _, incarnation := range slices.Sorted(maps.Keys(j.history.fenced)) {
		if node, at := j.history.names[incarnation], j.history.fenced[incarnation]; at > j.observed.Start && at < gone && j.blame(node, at) == nil {
			j.count(scenario.FalseTakeovers, "%s was fenced at %v", node, at)
		}
	}
}
