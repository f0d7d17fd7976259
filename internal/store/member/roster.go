package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

// There are two lists of members: Raft's seats, and cluster.Members, which names the grantors and archives.
// A node joins by taking a seat, and an operator removes one by retiring its name. The leader then brings
// both lists in line a step at a time, so a change that a crash interrupts is finished by the next leader.
// The ledger's leader in turn follows both (see followRoster).

const retiredPrefix = "member/retired/"

func retiredKey(name ident.NodeName) string { return retiredPrefix + string(name) }

func proofKey(name ident.NodeName) string { return "member/proof/" + string(name) }

// roster is the store's own account of its members.
type roster struct {
	cluster.Members
	rev     store.Revision
	retired map[ident.NodeName]bool
	// installed says that a majority of grantors use this version, so that the next may be made.
	installed bool
}

func readRoster(ctx context.Context, client store.Client) (roster, error) {
	r := roster{retired: map[ident.NodeName]bool{}}
	result, err := client.Do(ctx, store.Txn{Reads: []store.Query{
		{Key: cluster.MembersKey}, {Key: retiredPrefix, Prefix: true}, {Key: cluster.InstalledKey(""), Prefix: true},
	}})
	if err != nil || len(result.Pages[0].Entries) == 0 {
		return r, err
	}
	r.rev = result.Pages[0].Entries[0].Rev
	if r.Members, err = codec.Decode[cluster.Members](result.Pages[0].Entries[0].Value); err != nil {
		return r, err
	}
	for _, entry := range result.Pages[1].Entries {
		r.retired[ident.NodeName(entry.Key[len(retiredPrefix):])] = true
	}
	installed := 0
	for _, entry := range result.Pages[2].Entries {
		version, err := codec.Decode[uint64](entry.Value)
		if err == nil && version == r.Version && r.lists(ident.NodeName(entry.Key[len(cluster.InstalledKey("")):])) {
			installed++
		}
	}
	r.installed = installed >= store.Majority(len(r.List))
	return r, nil
}

func (r roster) lists(name ident.NodeName) bool {
	return slices.ContainsFunc(r.List, func(m cluster.Member) bool { return m.Name == name })
}

func (r roster) without(name ident.NodeName) []cluster.Member {
	return slices.DeleteFunc(slices.Clone(r.List), func(m cluster.Member) bool { return m.Name == name })
}

func byName(a, b cluster.Member) int { return cmp.Compare(a.Name, b.Name) }

func nextMembers(before cluster.Members, list []cluster.Member) store.Op {
	list = slices.SortedFunc(slices.Values(list), byName)
	return store.Op{Key: cluster.MembersKey, Value: codec.Encode(cluster.Members{Version: before.Version + 1, List: list})}
}

// replace writes the next version, unless another leader has.
func (r roster) replace(ctx context.Context, client store.Client, list []cluster.Member, also ...store.Op) error {
	_, err := client.Do(ctx, store.Txn{If: []store.Cond{{Key: cluster.MembersKey, Rev: r.rev}}, Then: append(also, nextMembers(r.Members, list))})
	return err
}

func (m *rootLog) reconcileOnce(ctx context.Context, r *raftServer, lastHeard learners) error {
	client := m.client
	client.Introduce(m.self)
	current, err := readRoster(ctx, client)
	if err != nil {
		return err
	}
	if current.rev == 0 {
		return current.replace(ctx, client, m.founders, store.Fork(0))
	}
	var waits []error
	for _, s := range r.seats() {
		name := s.Member.Name
		switch {
		case current.retired[name] && !current.lists(name) && current.installed:
			waits = append(waits, m.unseat(ctx, r, s))
		case current.retired[name]:
		case s.Learner:
			waits = append(waits, m.tendLearner(ctx, r, s, name != "", lastHeard))
		case !current.lists(name) && current.installed && name != "":
			if _, renamed := current.Renamed(s.Member); renamed { // Its node stops, and says why.
				continue
			}
			m.log.Info("adding a member of the store", "member", name)
			return current.replace(ctx, client, append(current.List, s.Member))
		}
	}
	for _, listed := range current.List {
		if current.retired[listed.Name] && current.installed {
			return m.delist(ctx, current, listed.Name)
		}
	}
	return errors.Join(waits...)
}

func (m *rootLog) delist(ctx context.Context, current roster, name ident.NodeName) error {
	rest := current.without(name)
	for _, log := range m.logs {
		if alive := log.aliveAmong(rest); alive < store.Majority(len(rest)) {
			return fmt.Errorf("without %s, only %d of %d members would be alive", name, alive, len(rest))
		}
	}
	if err := checkRest(ctx, m.client.Probe(), name, rest); err != nil {
		return err
	}
	if m.archive != nil {
		if err := m.archive.HeldBy(ctx, rest); err != nil {
			return err
		}
	}
	m.log.Info("removing a member of the store", "member", name)
	return current.replace(ctx, m.client, rest)
}
