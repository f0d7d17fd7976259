package harness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"stayline/internal/lab/judge"
	"stayline/internal/lab/network"
	"stayline/internal/lab/scenario"
)

// injection is a fault that has begun.
type injection struct {
	// during, if set, is work that belongs to the fault. Without for_s, the fault ends when it returns.
	during func(ctx context.Context) error
	// undo ends the fault, under harness.mu. It is nil for a crash that has no length.
	undo func() error
}

// inject needs harness.mu.
func (h *harness) inject(plan scenario.Fault, nodes []*node) (injection, error) {
	if plan.Kind != scenario.Restart && plan.Kind != scenario.FirewallFlush && slices.ContainsFunc(nodes, func(n *node) bool { return !n.running() }) {
		return injection{}, fmt.Errorf("not all of %v are running", names(nodes))
	}
	switch plan.Kind {
	case scenario.MachineLoss:
		if err := h.powerOff(nodes); err != nil {
			return injection{}, err
		}
		return h.crash(plan, nodes), nil
	case scenario.ProcessKill, scenario.Restart:
		return h.crash(plan, nodes), nil
	case scenario.Pause:
		return freeze(nodes, plan.WholeMachine), nil
	case scenario.Partition, scenario.OneWayPartition, scenario.PacketLoss, scenario.PairCut, scenario.BlockedPort:
		heal, err := h.cut(plan, nodes)
		return injection{undo: heal}, err
	case scenario.BusyPrograms:
		return starve(nodes, plan.Programs, h.cores.nodes)
	case scenario.AddressRemoval:
		return h.meddle(nodes, removeAddresses)
	case scenario.FirewallFlush:
		return h.meddle(nodes, flushFirewall)
	case scenario.WardenKill:
		killChildren(nodes)
		return injection{}, nil
	case scenario.BlockedLog:
		return blockLogs(nodes), nil
	case scenario.FrozenDisk:
		return freezeDisks(nodes)
	case scenario.SlowDisk:
		return slowDisks(plan, nodes)
	case scenario.Drain:
		return h.drain(nodes), nil
	}
	return injection{}, errors.New("the nodes on one machine share its wall clock, so a step needs separate machines")
}

func (h *harness) cut(plan scenario.Fault, nodes []*node) (heal func() error, err error) {
	if h.network == nil {
		return nil, errors.New("a network fault needs the lab's namespaces")
	}
	cut := &network.Cut{
		Cluster: plan.Peer != scenario.Endpoints, Endpoints: plan.Peer != scenario.Cluster,
		Incoming: plan.Drop != scenario.Outgoing, Outgoing: plan.Drop != scenario.Incoming, Loss: 1,
	}
	switch plan.Kind {
	case scenario.PacketLoss:
		cut.Loss = plan.Loss
	case scenario.PairCut:
		*cut = network.Cut{EachOther: true, Loss: 1}
	case scenario.BlockedPort:
		*cut = network.Cut{Port: plan.Port, Loss: 1}
	}
	for _, n := range nodes {
		cut.Hosts = append(cut.Hosts, n.host)
	}
	if plan.Peer == scenario.OtherSites {
		cut.Cluster, cut.Endpoints = false, false
		for _, n := range h.inOtherSites(nodes) {
			cut.Others = append(cut.Others, n.host)
		}
	}
	mend, err := h.network.Cut(*cut)
	if err != nil {
		return nil, err
	}
	h.cuts = append(h.cuts, cut)
	return func() error {
		h.cuts = slices.DeleteFunc(h.cuts, func(c *network.Cut) bool { return c == cut })
		return mend()
	}, nil
}

// inOtherSites lists the nodes of the sites that have none of these, but for the tie-breaker.
func (h *harness) inOtherSites(nodes []*node) (others []*node) {
	for _, other := range h.nodes {
		if other.site != network.TiebreakerSite && !slices.ContainsFunc(nodes, func(n *node) bool { return n.site == other.site }) {
			others = append(others, other)
		}
	}
	return others
}

// powerOff silences the machines, so that the kill that follows sends no reset.
func (h *harness) powerOff(nodes []*node) error {
	// One cut takes them all at the same instant. Each then gets its own, since they may return one by one.
	together, err := h.cut(scenario.Fault{}, nodes)
	if err != nil {
		return err
	}
	for _, n := range nodes {
		n.kill()
	}
	for _, n := range nodes {
		n.poweredOff = true
		if n.reconnect, err = h.cut(scenario.Fault{}, []*node{n}); err != nil {
			return err
		}
	}
	const note = "a machine loss keeps what its node wrote and had not synced"
	if !slices.Contains(h.observed.Notes, note) {
		h.observed.Notes = append(h.observed.Notes, note)
	}
	return together()
}

// crash kills the nodes. They start again after for_s, and those of a restart at once if it has none.
func (h *harness) crash(plan scenario.Fault, nodes []*node) injection {
	var processes []*process
	for _, n := range nodes {
		n.kill()
		processes = append(processes, n.process)
	}
	if plan.Kind != scenario.Restart && plan.Length(h.Scenario.Lease) == 0 {
		return injection{}
	}
	return injection{
		during: func(context.Context) error {
			for i, n := range nodes {
				<-processes[i].exited
				if err := h.swapDisk(n, plan.Disk); err != nil {
					return err
				}
			}
			return nil
		},
		undo: func() error { return h.startAll(nodes) },
	}
}

// startAll needs harness.mu. It also notes the repair of earlier faults whose nodes now all run again.
func (h *harness) startAll(nodes []*node) error {
	for _, n := range nodes {
		if err := h.start(n); err != nil {
			return fmt.Errorf("start %s: %w", n.Name, err)
		}
	}
	for _, f := range h.faults {
		if f.at != 0 && !slices.ContainsFunc(f.nodes, func(n *node) bool { return !n.running() }) && stopsNodes(f.plan.Kind) {
			fault := &h.observed.Faults[f.index]
			fault.Repaired = cmp.Or(fault.Repaired, now())
		}
	}
	return nil
}

func stopsNodes(kind scenario.FaultKind) bool {
	return kind == scenario.ProcessKill || kind == scenario.MachineLoss || kind == scenario.Drain
}

func slowDisks(plan scenario.Fault, nodes []*node) (injection, error) {
	if slices.ContainsFunc(nodes, func(n *node) bool { return n.disk == nil }) {
		return injection{}, errors.New("a slow disk needs FUSE, which this user cannot mount")
	}
	delay := func(sync time.Duration) {
		for _, n := range nodes {
			n.disk.SetDelay(sync)
		}
	}
	delay(plan.Sync.Duration())
	return injection{undo: func() error { delay(0); return nil }}, nil
}

// drain kills the nodes at its end, empty or not, so that what a drain leaves behind shows.
func (h *harness) drain(nodes []*node) injection {
	for _, n := range nodes {
		n.draining = true
	}
	return injection{
		during: func(ctx context.Context) error {
			var group errgroup.Group
			for _, n := range nodes {
				group.Go(func() error { return h.ask().Drain(ctx, n.Name, nil) })
			}
			if err := group.Wait(); err != nil && ctx.Err() == nil {
				h.record(func(o *judge.Observed) {
					o.Problems = append(o.Problems, fmt.Sprintf("the drain of %v failed: %v", names(nodes), err))
				})
			}
			return nil
		},
		undo: func() error {
			for _, n := range nodes {
				if n.draining {
					n.kill()
				}
			}
			return nil
		},
	}
}
