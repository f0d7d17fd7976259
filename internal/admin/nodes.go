package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"stayline/internal/admin/api"
	"stayline/internal/cluster"
	"stayline/internal/ident"
	"stayline/internal/provision"
	"stayline/internal/store"
	"stayline/internal/version"
)

const (
	// storePatience outlasts an election.
	storePatience = 1500 * time.Millisecond
	// A live server that is slow to answer is still known to be alive, by its lease, so it is given less time.
	serverPatience = 300 * time.Millisecond
	memberPatience = time.Second
)

type healthInput struct {
	Store bool `query:"store" doc:"Also check that the node reaches a majority of the store."`
}

func (s *service) health(ctx context.Context, in *healthInput) (none, error) {
	if !in.Store {
		return none{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, storePatience)
	defer cancel()
	_, err := s.read(ctx, store.Query{Key: cluster.MembersKey, CountOnly: true})
	return none{}, err
}

func (s *service) ready(ctx context.Context, _ *none) (none, error) {
	if s.Local != nil {
		server, live := liveServer(s.View(), s.Node.Name)
		if !live || server.Draining || !s.Local.Serving() {
			return none{}, refuse(http.StatusServiceUnavailable, "the server is starting, draining or without a lease")
		}
	}
	return s.health(ctx, &healthInput{Store: true})
}

func liveServer(view *cluster.View, name ident.NodeName) (cluster.Server, bool) {
	for _, server := range view.Servers {
		if server.Name == name && !server.Fenced {
			return server, true
		}
	}
	return cluster.Server{}, false
}

type selfInput struct {
	Provisioning uint64 `query:"provisioning" doc:"Answer only once the node uses this version of the provisioning."`
}

func (s *service) self(ctx context.Context, in *selfInput) (api.Self, error) {
	err := s.Provisioning.Await(ctx, provision.Version(in.Provisioning))
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // Fails only for an unknown resource.
	self := api.Self{
		Build: version.String(), OpenFiles: files.Cur,
		Name: s.Node.Name, StartedAt: s.startedAt.UTC(), Serving: s.Local != nil && s.Local.Serving(),
		LeaseMS: s.Node.Lease.Milliseconds(), Provisioning: uint64(s.Provisioning.Version()),
	}
	if s.Waiting != nil {
		self.Waiting = s.Waiting()
	}
	return self, err
}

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
				n.Incarnation, n.Draining, n.Steady, n.KernelGate = server.Incarnation, server.Draining, server.Steady, server.KernelGate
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
	return slices.SortedFunc(maps.Values(nodes), func(a, b api.Node) int {
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name)) // s2 before s10.
	})
}

func (s *service) status(ctx context.Context, _ *none) (api.Status, error) {
	view := s.View()
	if len(view.Members.List) == 0 {
		// The node has not reached the store since it started, so it knows only its configuration.
		view = new(cluster.View)
		for _, founder := range s.Node.Members {
			view.Members.List = append(view.Members.List, cluster.Member(founder))
		}
	}
	status := api.Status{Nodes: roster(view), Trunks: s.trunkStates(view)}
	ctx, cancel := context.WithTimeout(ctx, storePatience)
	defer cancel()
	var asking sync.WaitGroup
	var held holdings
	var leader ident.NodeName
	asking.Go(func() {
		var err error
		held, err = s.count(ctx, view)
		status.Majority, status.Revision = err == nil, held.rev
	})
	asking.Go(func() { leader = s.Leader(ctx) })
	refused := make([]bool, len(status.Nodes))
	for i := range status.Nodes {
		asking.Go(func() { refused[i] = errors.Is(s.ask(ctx, &status.Nodes[i]), syscall.ECONNREFUSED) })
	}
	asking.Wait()
	for i := range status.Nodes {
		node := &status.Nodes[i]
		node.Alive = node.Self != nil || status.Majority && node.Incarnation != 0 && !refused[i]
		node.StoreLeader = node.Name == leader && status.Majority
		node.Calls = held.calls[node.Name]
		node.State = stateOf(*node)
		for _, ip := range node.Addresses {
			node.Registrations += held.registrations[ip]
		}
	}
	status.Warnings = warningsOf(status)
	return status, nil
}

func (s *service) trunkStates(view *cluster.View) []api.TrunkState {
	states := []api.TrunkState{}
	for _, provisioned := range s.Provisioning.Current().Trunks() {
		trunk := view.Trunks[provisioned.Name]
		state := api.TrunkState{
			Name: provisioned.Name, Host: provisioned.Host, State: "down", Problem: trunk.Problem,
			Address: trunk.IP, Owner: view.Servers[trunk.Owner].Name, Epoch: trunk.Epoch,
		}
		switch {
		case trunk.Registered:
			state.State = "registered"
		case !provisioned.Register && trunk.Problem == "" && len(trunk.Hosts) > 0:
			state.State = "up"
		}
		states = append(states, state)
	}
	return states
}

// warningsOf lists what an operator should know beyond the nodes' states.
func warningsOf(s api.Status) (warnings []string) {
	if !s.Majority {
		warnings = append(warnings, "The store has no majority: no call flows, and the figures are missing or stale.")
	}
	var ungated []string
	for _, node := range s.Nodes {
		if node.Incarnation != 0 && !node.KernelGate {
			ungated = append(ungated, string(node.Name))
		}
		if node.Self != nil && node.Self.Waiting != "" {
			warnings = append(warnings, fmt.Sprintf("%s does not vote: %s.", node.Name, node.Self.Waiting))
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

func (s *service) ask(ctx context.Context, node *api.Node) error {
	if node.Admin == "" {
		return nil
	}
	patience := memberPatience
	if node.Server {
		patience = serverPatience
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	self, err := api.Fetch[api.Self](ctx, s.nodes.At(node.Admin), api.Request{Path: "/v1/self"})
	if err == nil {
		node.Self = &self
	}
	return err
}

type holdings struct {
	rev           store.Revision
	calls         map[ident.NodeName]int
	registrations map[netip.Addr]int
}

func (s *service) count(ctx context.Context, view *cluster.View) (holdings, error) {
	held := holdings{calls: map[ident.NodeName]int{}}
	servers := view.SortedServers()
	queries := []store.Query{{Key: cluster.MembersKey, CountOnly: true}}
	for _, server := range servers {
		queries = append(queries, countCalls(server))
	}
	result, err := s.Store.Do(ctx, store.Txn{Reads: queries})
	if err != nil {
		return held, err
	}
	held.rev = result.Rev
	for i, server := range servers {
		held.calls[server.Name] += result.Pages[1+i].Count
	}
	held.registrations, err = s.countRegistrations(ctx, view)
	return held, err
}

func countCalls(server cluster.Server) store.Query {
	return store.Query{Key: cluster.OwnedBy(server.Incarnation), Prefix: true, CountOnly: true}
}

// freshView reads the view from the store, for decisions that a stale one would get wrong.
func (s *service) freshView(ctx context.Context) (*cluster.View, error) {
	result, err := s.Store.Do(ctx, store.Txn{Reads: []store.Query{{Key: cluster.Prefix, Prefix: true}}})
	if err != nil {
		return nil, err
	}
	return new(cluster.View).With(result.Rev, result.Pages[0].Entries)
}

func (s *service) drain(ctx context.Context, in *named) (left api.Draining, err error) {
	name := ident.NodeName(in.Name)
	view, err := s.markDraining(ctx, name)
	if err != nil {
		return left, err
	}
	nodes := roster(view)
	index := slices.IndexFunc(nodes, func(n api.Node) bool { return n.Name == name })
	if index < 0 {
		return left, refuse(http.StatusNotFound, "no node is called %q; `stayline status` lists them", name)
	}
	left.Addresses = len(nodes[index].Addresses)
	for _, server := range view.Servers {
		if server.Name == name {
			pages, err := s.read(ctx, countCalls(server))
			if err != nil {
				return left, err
			}
			left.Calls += pages[0].Count
		}
	}
	return left, nil
}

// markDraining makes its write conditional on an heir's entry, so that two drains cannot leave no server.
func (s *service) markDraining(ctx context.Context, name ident.NodeName) (*cluster.View, error) {
	for {
		view, err := s.freshView(ctx)
		if err != nil {
			return nil, err
		}
		server, live := liveServer(view, name)
		if !live || server.Draining {
			return view, nil
		}
		servers := view.SortedServers()
		heir := slices.IndexFunc(servers, func(other cluster.Server) bool { return other.Name != name && !other.Fenced && !other.Draining })
		if heir < 0 {
			return nil, refuse(http.StatusConflict, "%s is the last server that takes calls; start another, or restart a drained one, first", name)
		}
		server.Draining = true
		txn := cluster.Update(server)
		txn.If = append(txn.If, store.Cond{Key: servers[heir].Key(), Rev: servers[heir].Rev})
		if _, err := s.Store.Do(ctx, txn); err != nil {
			return nil, err
		}
	}
}
