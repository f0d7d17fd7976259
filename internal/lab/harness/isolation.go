package harness

import (
	"context"
	"slices"

	"stayline/internal/lab/judge"
	"stayline/internal/lab/network"
	"stayline/internal/lab/site"
	"stayline/internal/lab/trace"
)

// change applies a change to the nodes or the network, and notes which nodes it cut off from the majority or
// gave it back to. An isolation counts from after the change that began it until before the one that ends it.
func (h *harness) change(apply func() error) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	before := now()
	err := apply()
	after := now()
	for _, n := range h.nodes {
		if h.hasMajority(n) {
			h.endIsolation(n, before)
		} else if n.isolated == 0 {
			n.isolated = after
		}
	}
	return err
}

func (h *harness) endIsolation(n *node, at trace.Time) {
	if n.isolated != 0 && n.Server {
		h.observed.Isolations = append(h.observed.Isolations, judge.Isolation{Node: n.Name, From: n.isolated, To: at})
	}
	n.isolated = 0
}

// hasMajority reports whether the node can have a round trip with most members.
func (h *harness) hasMajority(n *node) bool {
	reached := 0
	for _, member := range h.nodes {
		severed := slices.ContainsFunc(h.cuts, func(cut *network.Cut) bool { return cut.Severs(n.host, member.host) })
		if member.Member && member.running() && member.pauses == 0 && !severed {
			reached++
		}
	}
	return n.running() && n.pauses == 0 && reached > h.Scenario.StoreMembers/2
}

// watchLink records what a server sends that needs a lease, until ctx ends.
func (h *harness) watchLink(ctx context.Context, n *node) {
	emitted := h.layout.Emitted(n.Node)
	stop, err := h.network.Capture(n.host, emitted.Add)
	if err != nil {
		h.notRun("actions_after_lease: the link of %s cannot be watched: %v", n.Name, err)
		return
	}
	<-ctx.Done()
	stop()
	h.record(func(o *judge.Observed) { o.Emissions = append(o.Emissions, emitted.List...) })
}

// noteLengthenedLeases goes by what the other members say that they granted, and not by a server's own word.
func (h *harness) noteLengthenedLeases() {
	for i := range h.observed.Isolations {
		isolation := &h.observed.Isolations[i]
		for _, n := range h.cluster.Nodes {
			if n.Member && n.Name != isolation.Node {
				granted, _ := site.ReadLengthenings(h.cluster.LogFile(n.Name), site.Granted, isolation.Node) // Without them, the configured lease is the limit.
				isolation.Lengthened = max(isolation.Lengthened, granted.At(isolation.From))
			}
		}
	}
}

// noteLoans goes by the members' word too.
func (h *harness) noteLoans() {
	for _, n := range h.cluster.Nodes {
		if n.Member {
			loans, _ := site.ReadLoans(h.cluster.LogFile(n.Name), n.Name) // Without them, nothing counts as lent.
			h.observed.Loans = append(h.observed.Loans, loans...)
		}
	}
}
