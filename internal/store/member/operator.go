package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store"
	"stayline/internal/store/etcd"
	"stayline/internal/store/probe"
	"stayline/internal/store/quorum"
)

// describe asks a member for its reports: the root's, and then the ledger's.
const describe probe.Method[struct{}, []report] = "/member/describe"

// ErrRefused marks a change of members that cannot be made as asked.
var ErrRefused = errors.New("refused")

// Operator changes the members, from any node.
type Operator struct{ Client *etcd.Client }

// Retire starts the removal of a member, dead or alive, and keeps its name from joining again.
func (o Operator) Retire(ctx context.Context, name ident.NodeName) error {
	for {
		current, err := readRoster(ctx, o.Client)
		if err != nil || current.retired[name] {
			return err
		}
		seats, err := o.Client.Seats(ctx)
		if err != nil {
			return err
		}
		known := slices.Concat(current.List, membersOf(seatsIn(seats))) // One that is joining has only a seat.
		leaving := slices.IndexFunc(known, func(m cluster.Member) bool { return m.Name == name })
		if leaving < 0 {
			return fmt.Errorf("%w: %s is not a member", ErrRefused, name)
		}
		if err := checkMerged(ctx, o.Client.Probe(), known[leaving], current.lists(name)); err != nil {
			return fmt.Errorf("%w: %w", ErrRefused, err)
		}
		rest := slices.DeleteFunc(current.without(name), func(m cluster.Member) bool { return current.retired[m.Name] })
		if alive := countVoters(ctx, o.Client.Probe(), rest, func(report) bool { return true }); alive < store.Majority(len(rest)) {
			return fmt.Errorf("%w: without %s, only %d of %d members would be alive", ErrRefused, name, alive, len(rest))
		}
		if err := checkRest(ctx, o.Client.Probe(), name, rest); err != nil {
			return fmt.Errorf("%w: %w", ErrRefused, err)
		}
		// The count holds only while the list is the same, and none of the rest has been retired as well.
		txn := store.Txn{If: []store.Cond{{Key: cluster.MembersKey, Rev: current.rev}}, Then: []store.Op{{Key: retiredKey(name)}}}
		for _, m := range rest {
			txn.If = append(txn.If, store.Cond{Key: retiredKey(m.Name)})
		}
		if result, err := o.Client.Do(ctx, txn); err != nil || result.OK {
			return err
		}
	}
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
	// Role is the root's, unless the member does not vote in the ledger.
	Role Role
	// LeadsLedger is true of the root's leader, but for two seconds after an election.
	LeadsLedger bool
	// LacksRecords says why a member that is up does not hold every call record.
	LacksRecords string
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
	list, err := o.Client.Seats(ctx)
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
	for _, s := range seatsIn(list) {
		if s.Learner || roles[s.Member] == "" {
			roles[s.Member] = Joining
		}
	}
	var (
		states   []State
		voting   []cluster.Member
		ledger   = map[cluster.Member]Role{}
		seatsNow = map[cluster.Member]bool{}
	)
	for member, role := range roles {
		if role == Leader || role == Follower {
			voting, ledger[member] = append(voting, member), Down
		}
	}
	for member, reports := range describe.Each(ctx, o.Client.Probe(), voting, time.Second, struct{}{}) {
		ledger[member] = reports[len(reports)-1].role()
		// A voter that still counts a removed member would wait for it after a restart.
		for _, own := range reports {
			for _, s := range own.Seats {
				seatsNow[s.Member] = seatsNow[s.Member] || own.Running && !current.retired[member.Name]
			}
		}
	}
	for member, seated := range seatsNow {
		if seated && roles[member] == "" && current.retired[member.Name] {
			roles[member] = Leaving
		}
	}
	for member, role := range roles {
		state := State{Name: member.Name, Endpoint: member.Endpoint, Role: role, LeadsLedger: ledger[member] == Leader}
		if current.retired[member.Name] {
			state.Role = Leaving
		} else if ledger[member] == Joining || ledger[member] == Down {
			state.Role = ledger[member]
		}
		states = append(states, state)
	}
	slices.SortFunc(states, func(a, b State) int { return cmp.Compare(a.Name, b.Name) })
	o.noteArchives(ctx, states)
	return states, nil
}

func (r report) role() Role {
	own, seated := quorum.Find(r.Seats, r.ID)
	switch {
	case r.ID == 0 && !r.Damaged || r.Running && (!seated || own.Learner):
		return Joining
	case r.Leader == 0:
		return Down
	case r.Leader == r.ID:
		return Leader
	}
	return Follower
}
