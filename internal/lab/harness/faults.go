package harness

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/lab/judge"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/site"
	"stayline/internal/lab/trace"
)

// fault is one of the scenario's faults as it runs.
type fault struct {
	plan scenario.Fault
	// decided is closed once it has fired, or is known never to. nodes and at do not change after that.
	decided chan struct{}
	nodes   []*node
	at      trace.Time
	index   int // In observed.Faults.
}

// scheduleFaults starts a goroutine for each fault. What still lasts when playing ends is left as it is, but
// for cuts and freezes.
func (h *harness) scheduleFaults(ctx, playing context.Context) {
	for _, plan := range h.Scenario.Faults {
		h.faults[plan.ID] = &fault{plan: plan, decided: make(chan struct{})}
	}
	for _, f := range h.faults {
		h.background.Go(func() {
			end, err := h.fire(ctx, playing, f)
			close(f.decided)
			if err == nil {
				err = end()
			}
			if err != nil {
				h.notRun("fault %s: %v", f.plan.ID, err)
			}
		})
	}
}

// fired waits for an earlier fault.
func (h *harness) fired(ctx context.Context, id string) (*fault, error) {
	earlier := h.faults[id]
	select {
	case <-earlier.decided:
		if earlier.at != 0 {
			return earlier, nil
		}
	case <-ctx.Done():
	}
	return nil, fmt.Errorf("it depends on %s, which did not fire", id)
}

// aim waits for the fault's time and returns its victims.
func (h *harness) aim(ctx context.Context, plan scenario.Fault) ([]*node, error) {
	due := h.runStart.Add(plan.At.Duration())
	if !sleepUntil(ctx, due.Add(-statusLead)) {
		return nil, ctx.Err()
	}
	status, err := h.status(ctx, plan.Target)
	if err != nil {
		return nil, err
	}
	if !sleepUntil(ctx, due) {
		return nil, ctx.Err()
	}
	if id, waits := plan.WaitsFor(); waits {
		if _, err := h.adopters(ctx, id); err != nil {
			return nil, err
		}
	}
	return h.resolve(ctx, plan, status)
}

// fire begins a fault, and returns the function that sees it through.
func (h *harness) fire(ctx, playing context.Context, f *fault) (end func() error, err error) {
	nodes, err := h.aim(playing, f.plan)
	if err != nil {
		return nil, err
	}
	h.avoid(ctx, nodes)
	var addresses []netip.Addr
	for ip, holder := range h.observer.Holders() {
		if slices.Contains(names(nodes), holder) {
			addresses = append(addresses, ip)
		}
	}
	var injected injection
	var at trace.Time
	var working []*node
	err = h.change(func() (err error) {
		working = slices.DeleteFunc(slices.Clone(h.nodes), func(n *node) bool { return n.isolated != 0 })
		at = now()
		injected, err = h.inject(f.plan, nodes)
		return err
	})
	if err != nil {
		return nil, err
	}
	h.avoid(ctx, nil) // The victims may have taken the majority with them.
	var stopped, watched []*node
	var began judge.Fault
	h.record(func(o *judge.Observed) {
		stopped = slices.DeleteFunc(working, func(n *node) bool { return n.isolated == 0 || slices.Contains(nodes, n) })
		watched = slices.DeleteFunc(slices.Concat(nodes, stopped), func(n *node) bool { return !n.Server || n.poweredOff })
		began = judge.Fault{ID: f.plan.ID, Nodes: names(nodes), Stopped: names(stopped), At: at, End: at}
		if f.plan.Peer == scenario.OtherSites {
			began.Across = names(h.inOtherSites(nodes))
		}
		f.nodes, f.at, f.index, o.Faults = nodes, at, len(o.Faults), append(o.Faults, began)
	})
	h.Watcher.Fault(f.plan, began, false)

	watching, stopWatching := context.WithCancel(playing)
	for _, n := range watched {
		if h.network != nil && f.plan.Kind != scenario.Drain {
			h.background.Go(func() { h.watchLink(watching, n) })
		}
	}
	if f.plan.Named != "" {
		h.background.Go(func() { h.awaitNamed(playing, f.plan) })
	}
	if site.Probes(f.plan) && len(addresses) > 0 {
		h.background.Go(func() { h.probe(playing, f, addresses) })
	}
	return func() error {
		defer stopWatching()
		err := h.endFault(playing, f, injected)
		sleepUntil(playing, time.Now().Add(site.Afterglow))
		return err
	}, nil
}

func (h *harness) endFault(ctx context.Context, f *fault, injected injection) error {
	if injected.undo == nil {
		return nil
	}
	length := f.plan.Length(h.Scenario.Lease)
	lasting, cancel := context.WithCancel(ctx)
	defer cancel()
	if length > 0 {
		defer time.AfterFunc(length, cancel).Stop()
	}
	if injected.during != nil {
		if err := injected.during(lasting); err != nil {
			return err
		}
	}
	if length > 0 || injected.during == nil {
		<-lasting.Done()
	}
	var ended judge.Fault
	err := h.change(func() error {
		err := injected.undo()
		fault := &h.observed.Faults[f.index]
		fault.End = now()
		if f.plan.Kind != scenario.Drain {
			fault.Repaired = fault.End
		}
		ended = *fault
		return err
	})
	h.Watcher.Fault(f.plan, ended, true)
	return err
}

// probe has the shares call the idle phones at the addresses that the fault's victims held.
func (h *harness) probe(ctx context.Context, f *fault, addresses []netip.Addr) {
	due := time.Unix(0, int64(f.at)).Add(site.ProbeAfter(h.Scenario))
	if _, limited := h.Scenario.Pass[scenario.UnreachableRegistrations]; limited && due.After(h.runStart.Add(h.Scenario.Run.Duration())) {
		h.notRun("unreachable_registrations: the run ends before the phones of %s's victims are due to be called", f.plan.ID)
		return
	}
	if !sleepUntil(ctx, due) {
		return
	}
	for share := range h.layout.Shares {
		h.shares.order(share, h.layout.ProbeOrder(f.plan, addresses, share))
	}
	phones := h.layout.PhonesAt(h.population, addresses)
	h.record(func(o *judge.Observed) { o.Faults[f.index].Probed = phones })
}
