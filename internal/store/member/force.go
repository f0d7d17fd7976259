package member

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"stayline/internal/base/codec"
	"stayline/internal/cluster"
	"stayline/internal/store"
	"stayline/internal/store/quorum"
)

// fork returns a history that leaves behind a disk's, and every other that the member knows of.
func (m *supervisor) fork(from history) history {
	known := []history{{Name: m.noted.era}}
	for _, heard := range m.peers.reports() {
		known = append(known, heard.history())
	}
	return from.fork(known, time.Now())
}

// Force is the operator's answer to a member that waits for others which will not come back. The member with
// this data directory, running or not, becomes the only one as soon as it finds no leader. Writes that it
// does not hold are lost. Every other member is removed, and so can come back only as a learner.
func Force(dataDir string) error {
	// The orders must outlast a loss of power: without them, the member could go on alone and store no fork.
	for _, o := range []order{ledgerOrder(storeDir(dataDir)), rootOrder(storeDir(dataDir))} {
		if err := o.give(); err != nil {
			return err
		}
	}
	return nil
}

// withdraw takes back an order that has not been carried out, so that it cannot apply to some later start.
// The ledger's goes with the root's.
func (m *supervisor) withdraw(because string) error {
	if !m.force.given() {
		return nil
	}
	m.log.Error("store member withdraws the operator's order", "because", because)
	err := ledgerOrder(m.dir).clear()
	if err == nil && m.force == rootOrder(m.dir) {
		err = bindingOrder(m.dir).clear()
	}
	if err != nil {
		return err
	}
	return m.force.clear()
}

func (m *supervisor) ordered() bool { return m.force.given() || m.binding.given() }

// obey follows the root, so that a force which that refuses leaves the ledger as it is.
func (l *ledgerLog) obey(found *disk, next history) error {
	if l.root.running() == nil {
		return errNoRoot
	}
	if err := found.announce(next); err != nil {
		return err
	}
	return l.spendVotes(found, next.Name.firstTerm())
}

// obey leaves the removal of the others to etcd, unless the member is a learner, which etcd would not promote.
func (l *rootLog) obey(found *disk, next history) error {
	term := next.Name.firstTerm()
	found, err := found.withTail()
	if err != nil {
		return err
	}
	state := &raftpb.HardState{Term: &term, Vote: new(uint64(found.ID)), Commit: new(min(found.Committed, found.Last.Index))}
	own, seated := quorum.Find(found.Seats, found.ID)
	if !seated {
		refusal := errors.New("`stayline members force` was not carried out, since this member had been removed; force one that was not")
		return cmp.Or(l.withdraw(refusal.Error()), refusal)
	}
	if err := found.announce(next); err != nil {
		return err
	}
	if err := bindingOrder(l.dir).give(); err != nil {
		return err
	}
	if !own.Learner {
		return found.save(state, nil, l.log)
	}
	entries, err := found.promotionAlone(term)
	if err != nil {
		return err
	}
	state.Commit = entries[len(entries)-1].Index
	return found.save(state, entries, l.log)
}

// withTail returns the disk as if its whole log were committed, short of its own removal. Any entry may have been
// confirmed, and etcd would drop those that the member had not yet seen committed.
func (d *disk) withTail() (*disk, error) {
	kept := *d
	for _, entry := range d.tail {
		next := kept
		next.Seats, next.Removed, next.Committed = slices.Clone(kept.Seats), slices.Clone(kept.Removed), entry.GetIndex()
		if err := next.apply(entry); err != nil {
			return nil, err
		}
		if _, seated := quorum.Find(next.Seats, d.ID); !seated {
			break
		}
		kept = next
	}
	return &kept, nil
}

// promotionAlone returns the entries that follow the committed ones and make a learner the only member. They are saved
// together, since a log that had only the first would pass for one of the others' history.
func (d *disk) promotionAlone(term uint64) (entries []*raftpb.Entry, _ error) {
	promotion, err := json.Marshal(membership.ConfigChangeContext{Member: membership.Member{ID: types.ID(d.ID)}, IsPromote: true})
	if err != nil {
		return nil, err
	}
	changes := []*raftpb.ConfChange{{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(uint64(d.ID)), Context: promotion}}
	for _, s := range d.Seats {
		if s.ID != d.ID {
			changes = append(changes, &raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(s.ID))})
		}
	}
	for i, change := range changes {
		data, err := proto.Marshal(change)
		if err != nil {
			return nil, err
		}
		entries = append(entries, &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Term: &term, Index: new(d.Committed + 1 + uint64(i)), Data: data})
	}
	return entries, nil
}

// readOwn reads a key while the member serves no client. A missing one gives the zero value.
func readOwn[T any](ctx context.Context, r *raftServer, key string) (none T, _ error) {
	found, err := r.Range(ctx, &pb.RangeRequest{Key: []byte(key)})
	if err != nil || len(found.Kvs) == 0 {
		return none, err
	}
	return codec.Decode[T](found.Kvs[0].Value)
}

// storeFork makes a forced member the only one in the list, and says where its history parts from the others'.
func (r *raftServer) storeFork(ctx context.Context, self cluster.Member) error {
	ctx, cancel := r.log.patiently(ctx)
	defer cancel()
	before, err := readOwn[cluster.Members](ctx, r, cluster.MembersKey)
	if err != nil {
		return err
	}
	noted, err := r.noteForce(ctx, before.List)
	if err != nil {
		return err
	}
	txn := &pb.TxnRequest{}
	for _, op := range append(noted, store.Fork(r.startRev), nextMembers(before, []cluster.Member{self})) {
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(op.Key), Value: op.Value}}})
	}
	_, err = r.Txn(ctx, txn)
	return err
}
