package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store"
	"stayline/internal/store/etcd"
)

// ErrRefused marks a change of members that cannot be made as asked.
var ErrRefused = errors.New("refused")

// Operator changes the members, from any node.
type Operator struct{ Client *etcd.Client }

// Retire starts the removal of a member, dead or alive, and keeps its name from joining again.
func (o Operator) Retire(ctx context.Context, name ident.NodeName) error {
	current, err := readRoster(ctx, o.Client)
	if err != nil || current.retired[name] {
		return err
	}
	if !current.lists(name) {
		return fmt.Errorf("%w: %s is not a member", ErrRefused, name)
	}
	rest := slices.DeleteFunc(current.without(name), func(m cluster.Member) bool { return current.retired[m.Name] })
	if alive := o.Client.CountVoters(ctx, rest, store.Majority(len(rest))); alive < store.Majority(len(rest)) {
		return fmt.Errorf("%w: without %s, only %d of %d members would be alive", ErrRefused, name, alive, len(rest))
	}
	_, err = o.Client.Do(ctx, store.Txn{Then: []store.Op{{Key: retiredKey(name)}}})
	return err
}

// Readmit lets a retired name join again.
func (o Operator) Readmit(ctx context.Context, name ident.NodeName) error {
	_, err := o.Client.Do(ctx, store.Txn{Then: []store.Op{{Key: retiredKey(name), Delete: true}}})
	return err
}

// State is one member as an operator sees it.
type State struct {
	Name     ident.NodeName
	Endpoint ident.Endpoint
	Role     Role
}

// Role is what a member does now.
type Role string

// The roles.
const (
	Leader   Role = "leader"
	Follower Role = "follower"
	Down     Role = "down" // Or it knows no leader.
	Joining  Role = "joining"
	Leaving  Role = "leaving"
)

// List returns every node that is in either list of members, in order of name.
func (o Operator) List(ctx context.Context) ([]State, error) {
	current, err := readRoster(ctx, o.Client)
	if err != nil {
		return nil, err
	}
	seats, _, err := listSeats(ctx, o.Client)
	if err != nil {
		return nil, err
	}
	roles := map[cluster.Member]Role{}
	for _, listed := range current.List {
		roles[listed] = Down
	}
	for _, status := range o.Client.Status() {
		if status.Led && roles[status.Member] != "" {
			roles[status.Member] = Follower
		}
		if status.Leader && roles[status.Member] != "" {
			roles[status.Member] = Leader
		}
	}
	for _, s := range seats {
		if s.Learner || roles[s.Member] == "" {
			roles[s.Member] = Joining
		}
	}
	var states []State
	for member, role := range roles {
		if current.retired[member.Name] {
			role = Leaving
		}
		states = append(states, State{member.Name, member.Endpoint, role})
	}
	slices.SortFunc(states, func(a, b State) int { return cmp.Compare(a.Name, b.Name) })
	return states, nil
}
