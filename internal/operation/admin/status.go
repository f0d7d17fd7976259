package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision"
	"stayline/internal/provision/directory"
	"stayline/internal/store"
	"stayline/internal/store/replica"
)

const (
	// storePatience outlasts an election, if disks are quick.
	storePatience = 1500 * time.Millisecond
	// A live server that is slow to answer is still known to be alive, by its heartbeat, so it is given less time.
	serverPatience = 300 * time.Millisecond
	memberPatience = time.Second
)

// roster lists every node that the view knows. A dead server is known by the addresses that it brought.
func roster(view *cluster.View) []api.Node {
	nodes := map[ident.NodeName]api.Node{}
	update := func(name ident.NodeName, change func(*api.Node)) {
		node, known := nodes[name]
		if !known {
			node = api.Node{Name: name, Addresses: []netip.Addr{}}
		}
		change(&node)
		nodes[name] = node
	}
	for _, member := range view.Members.List {
		update(member.Name, func(n *api.Node) { n.Member, n.Admin = true, member.Endpoint.For(ident.Admin).String() })
	}
	for _, server := range view.SortedServers() {
		update(server.Name, func(n *api.Node) {
			n.Server, n.Admin = true, server.Endpoint.For(ident.Admin).String()
			if !server.Fenced {
				n.Incarnation, n.Draining, n.Steady, n.KernelGate = server.Incarnation, server.Draining, server.Standing == cluster.Steady, server.KernelGate
				n.Site, n.Rack, n.Segments, n.Standing = server.Place.Site, server.Place.Rack, server.Segments, server.Standing.String()
			}
		})
	}
	for _, address := range view.SortedAddresses() {
		update(address.Home, func(n *api.Node) { n.Server = true })
		if holder, known := view.Servers[address.Holder]; known {
			update(holder.Name, func(n *api.Node) {
				if n.Addresses = append(n.Addresses, address.IP); address.Home != holder.Name {
					n.Inherited = append(n.Inherited, address.IP)
				}
			})
		}
	}
	maps.DeleteFunc(nodes, func(name ident.NodeName, n api.Node) bool { return !n.Member && view.Gone(name) })
	return slices.SortedFunc(maps.Values(nodes), func(a, b api.Node) int {
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name)) // s2 before s10.
	})
}

// statusAPI gathers the state of the whole cluster.
type statusAPI struct {
	Node         config.Node
	Store        store.Client
	Ledger       replica.Log
	View         func() *cluster.View
	Provisioning *provision.Provisioning
	Leader       func(context.Context) ident.NodeName
	Members      Members
	peers        *peers
	places       places
}

func (s *statusAPI) status(ctx context.Context, _ *none) (api.Status, error) {
	view := s.View()
	if len(view.Members.List) == 0 {
		// The node has not reached the store since it started, so it knows only its configuration.
		view = new(cluster.View)
		for _, founder := range s.Node.Members {
			view.Members.List = append(view.Members.List, cluster.Member(founder))
		}
	}
	status := api.Status{Nodes: roster(view), Removed: view.AllGone(), Level: view.Level}
	ctx, cancel := s.Members.Patiently(ctx, storePatience)
	defer cancel()
	var asking sync.WaitGroup
	var held holdings
	var leader ident.NodeName
	asking.Go(func() {
		var err error
		held, err = s.count(ctx, view)
		status.Majority, status.Position = err == nil, held.at
	})
	asking.Go(func() { leader = s.Leader(ctx) })
	var beats map[ident.Incarnation]bool
	asking.Go(func() { beats = s.peers.beating(ctx, view) })
	refused := make([]bool, len(status.Nodes))
	for i := range status.Nodes {
		asking.Go(func() { refused[i] = errors.Is(s.ask(ctx, &status.Nodes[i]), syscall.ECONNREFUSED) })
	}
	asking.Wait()
	s.places.fill(status.Nodes)
	working := map[ident.Incarnation]bool{}
	for i := range status.Nodes {
		node := &status.Nodes[i]
		node.Alive = node.Self != nil || status.Majority && beats[node.Incarnation] && !refused[i]
		node.StoreLeader = node.Name == leader && status.Majority
		node.Calls = held.calls[node.Name]
		if node.State = stateOf(*node); works(*node) {
			working[node.Incarnation] = true
		}
		for _, ip := range node.Addresses {
			node.Registrations += held.registrations[ip]
		}
	}
	status.Trunks = trunkStates(s.Provisioning.Current(), view, status.Majority, working)
	if status.Majority {
		status.Sites = sitesOf(view, status.Nodes)
	}
	status.Troubles = troublesOf(status.Nodes)
	status.Warnings = append(warningsOf(status), troubleWarnings(status)...)
	return status, nil
}

// works reports whether a node is a server that can carry calls.
func works(node api.Node) bool {
	return node.Alive && node.Incarnation != 0 && (node.Self == nil || node.Self.Serving)
}

// trunkStates passes on what a trunk's owner has stored only while that owner works.
func trunkStates(snapshot *directory.Snapshot, view *cluster.View, majority bool, working map[ident.Incarnation]bool) []api.TrunkState {
	states := []api.TrunkState{}
	for _, provisioned := range snapshot.Trunks() {
		trunk := view.Trunks[provisioned.Name]
		state := api.TrunkState{
			Name: provisioned.Name, Host: provisioned.Host, State: "down", Problem: trunk.Problem,
			Address: trunk.IP, Owner: view.Servers[trunk.Owner].Name, Epoch: trunk.Epoch,
		}
		switch {
		case !majority:
			state.State, state.Problem = "unknown", "the store has no majority"
		case len(working) == 0:
			state.Problem = "no server works"
		case trunk.Owner != 0 && !working[trunk.Owner] && trunk.Problem == "":
			state.State, state.Problem = "unknown", "its server does not work"
		case trunk.Registered && !allDown(trunk.Hosts):
			state.State = "registered"
		case !provisioned.Register && trunk.Problem == "" && len(trunk.Hosts) > 0:
			if state.State = "unknown"; slices.ContainsFunc(trunk.Hosts, func(h cluster.TrunkHost) bool { return h.Health == cluster.HostUp && h.Answered }) {
				state.State = "up"
			}
		}
		states = append(states, state)
	}
	return states
}

func allDown(hosts []cluster.TrunkHost) bool {
	return len(hosts) > 0 && !slices.ContainsFunc(hosts, func(h cluster.TrunkHost) bool { return h.Health != cluster.HostDown })
}

// warningsOf lists what an operator should know beyond the nodes' states.
func warningsOf(s api.Status) (warnings []string) {
	if !s.Majority {
		warnings = append(warnings, "The store has no majority: no call flows, and the figures are missing or stale.")
	}
	if s.Majority && !slices.ContainsFunc(s.Nodes, works) {
		warnings = append(warnings, "No server works: no call has audio, and none can be made.")
	}
	if !slices.ContainsFunc(s.Nodes, func(n api.Node) bool { return !s.Majority || n.Self == nil || n.Self.HighestLevel <= s.Level }) {
		warnings = append(warnings, "Every node is upgraded. Once you will not roll back, run `stayline upgrade finish`: what is new in this release waits for it.")
	}
	warnings = append(warnings, siteWarnings(s.Sites)...)
	var ungated []string
	for _, node := range s.Nodes {
		if node.Incarnation != 0 && !node.KernelGate {
			ungated = append(ungated, string(node.Name))
		}
		if node.Self != nil && node.Self.Waiting != "" {
			warnings = append(warnings, fmt.Sprintf("%s does not vote: %s.", node.Name, node.Self.Waiting))
		}
		if s.Majority && node.Self != nil && node.Self.LacksRecords != "" {
			warnings = append(warnings, fmt.Sprintf("%s does not hold every call record: %s.", node.Name, node.Self.LacksRecords))
		}
	}
	if len(ungated) > 0 {
		warnings = append(warnings, "No kernel gate on "+strings.Join(ungated, ", ")+": a frozen process could send a last batch of packets after its lease.")
	}
	return warnings
}

func stateOf(node api.Node) string {
	switch {
	case !node.Alive:
		return "down"
	case !node.Server && node.Self.Waiting != "":
		return "waiting"
	case !node.Server:
		return "up"
	case node.Draining && node.Calls == 0 && len(node.Addresses) == 0:
		return "drained"
	case node.Draining:
		return "draining"
	case node.Incarnation == 0 || node.Self != nil && !node.Self.Serving:
		return "waiting"
	}
	return "serving"
}

func (s *statusAPI) ask(ctx context.Context, node *api.Node) error {
	if node.Admin == "" {
		return nil
	}
	patience := memberPatience
	if node.Server && node.Site == s.Node.Site { // A new connection to another site takes several round trips.
		patience = serverPatience
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	self, err := api.Fetch[api.Self](ctx, s.peers.nodes.At(node.Admin), api.Request{Path: "/v1/self"})
	if err == nil {
		node.Self, node.Site, node.Rack = &self, self.Site, self.Rack
	}
	return err
}

type holdings struct {
	at            api.Position
	calls         map[ident.NodeName]int
	registrations map[netip.Addr]int
}

func (s *statusAPI) count(ctx context.Context, view *cluster.View) (holdings, error) {
	held := holdings{calls: map[ident.NodeName]int{}}
	result, err := s.Store.Do(ctx, store.Txn{Reads: []store.Query{{Key: cluster.MembersKey, CountOnly: true}}})
	if err != nil {
		return held, err
	}
	census, err := ledger.Get(ctx, s.Ledger, &ledger.Count{})
	held.at, held.registrations = api.Position{Revision: result.Rev, Sequence: census.Next}, census.Bindings
	for _, server := range view.Servers {
		held.calls[server.Name] += census.Calls[server.Incarnation]
	}
	return held, err
}
