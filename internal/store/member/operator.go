package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"stayline/internal/cluster"
	"stayline/internal/ident"
	"stayline/internal/store"
	"stayline/internal/store/etcd"
)

// ErrRefused marks a change of members that cannot be made as asked.
var ErrRefused = errors.New("refused")

// Retire starts the removal of a member, dead or alive, and keeps its name from joining again.
func Retire(ctx context.Context, client *etcd.Client, name ident.NodeName) error {
	current, err := readRoster(ctx, client)
	if err != nil || current.retired[name] {
		return err
	}
	if !current.lists(name) {
		return fmt.Errorf("%w: %s is not a member", ErrRefused, name)
	}
	rest := slices.DeleteFunc(current.without(name), func(m cluster.Member) bool { return current.retired[m.Name] })
	alive := 0
	for _, status := range client.Status() {
		if status.Alive && slices.Contains(rest, status.Member) {
			alive++
		}
	}
	if alive < store.Majority(len(rest)) {
		return fmt.Errorf("%w: without %s, only %d of %d members would be alive", ErrRefused, name, alive, len(rest))
	}
	_, err = client.Do(ctx, store.Txn{Then: []store.Op{{Key: retiredKey(name)}}})
	return err
}

// Readmit lets a retired name join again.
func Readmit(ctx context.Context, client store.Client, name ident.NodeName) error {
	_, err := client.Do(ctx, store.Txn{Then: []store.Op{{Key: retiredKey(name), Delete: true}}})
	return err
}

// State is one member as an operator sees it.
type State struct {
	Name     ident.NodeName `json:"name"`
	Endpoint ident.Endpoint `json:"endpoint"`
	// Role is leader, follower, down, joining or leaving.
	Role string `json:"role"`
}

// List returns every node that is in either list of members, in order of name.
func List(ctx context.Context, client *etcd.Client) ([]State, error) {
	current, err := readRoster(ctx, client)
	if err != nil {
		return nil, err
	}
	seats, err := listSeats(ctx, client)
	if err != nil {
		return nil, err
	}
	roles := map[cluster.Member]string{}
	for _, listed := range current.List {
		roles[listed] = "down"
	}
	for _, status := range client.Status() {
		if status.Alive && roles[status.Member] != "" {
			roles[status.Member] = "follower"
		}
		if status.Leader && roles[status.Member] != "" {
			roles[status.Member] = "leader"
		}
	}
	for _, s := range seats {
		if s.Learner || roles[s.Member] == "" {
			roles[s.Member] = "joining"
		}
	}
	var states []State
	for member, role := range roles {
		if current.retired[member.Name] {
			role = "leaving"
		}
		states = append(states, State{member.Name, member.Endpoint, role})
	}
	slices.SortFunc(states, func(a, b State) int { return cmp.Compare(a.Name, b.Name) })
	return states, nil
}
