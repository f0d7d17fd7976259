package harness

import (
	"bytes"
	"context"
	"encoding/json"
	"net/netip"
	"os"
	"slices"
	"time"

	"stayline/internal/ident"
	"stayline/internal/lab/judge"
	"stayline/internal/lab/network"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

// emissionLength is the most time that one judge.Emission covers.
const emissionLength = 10 * time.Millisecond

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
		severed := slices.ContainsFunc(h.cuts, func(cut *network.Cut) bool {
			return cut.Cluster && cut.Loss >= 1 && slices.Contains(cut.Hosts, n.host) != slices.Contains(cut.Hosts, member.host)
		})
		if member.Member && member.running() && member.pauses == 0 && !severed {
			reached++
		}
	}
	return n.running() && n.pauses == 0 && reached > h.Scenario.StoreMembers/2
}

// watchLink records what a server sends that needs a lease, until ctx ends.
func (h *harness) watchLink(ctx context.Context, n *node) {
	type stream struct {
		source   netip.Addr
		protocol string
	}
	var emissions []judge.Emission
	latest := map[stream]int{}
	stop, err := h.network.Capture(n.host, func(frame network.Frame) {
		toLink := func(other *node) bool { return frame.To == other.Endpoint.For(ident.MediaLink) }
		if frame.From.Addr() == n.Endpoint.Addr() && !slices.ContainsFunc(h.nodes, toLink) {
			return
		}
		key, at := stream{frame.From.Addr(), frame.Protocol}, trace.At(frame.At)
		i, known := latest[key]
		if !known || at.Sub(emissions[i].From) > emissionLength {
			i, latest[key] = len(emissions), len(emissions)
			emissions = append(emissions, judge.Emission{Node: n.Name, Source: key.source, Protocol: key.protocol, From: at})
		}
		emissions[i].To = max(emissions[i].To, at)
		emissions[i].Packets++
	})
	if err != nil {
		h.notRun("actions_after_lease: the link of %s cannot be watched: %v", n.Name, err)
		return
	}
	<-ctx.Done()
	stop()
	h.record(func(o *judge.Observed) { o.Emissions = append(o.Emissions, emissions...) })
}

// lengthenedFor is how long a server keeps asking for a longer lease after it has logged that it does.
const lengthenedFor = 6 * time.Second

// noteLengthenedLeases reads the servers' logs, since the lab cannot read their renewals.
func (h *harness) noteLengthenedLeases() {
	type entry struct {
		Time    time.Time       `json:"time"`
		Message string          `json:"msg"`
		Lease   scenario.Millis `json:"lease_ms"`
	}
	for _, n := range h.cluster.Nodes {
		log, _ := os.ReadFile(h.cluster.LogFile(n.Name)) // Without it, the configured lease is the limit.
		for line := range bytes.Lines(log) {
			var e entry
			if json.Unmarshal(line, &e) != nil || e.Message != "lease lengthened" {
				continue
			}
			for i := range h.observed.Isolations {
				isolation := &h.observed.Isolations[i]
				// The line is written a moment after the renewal that asked.
				if age := isolation.From.Sub(trace.At(e.Time)); isolation.Node == n.Name && age < lengthenedFor && age > -h.Scenario.Lease.Duration() {
					isolation.Lengthened = max(isolation.Lengthened, e.Lease.Duration())
				}
			}
		}
	}
}
