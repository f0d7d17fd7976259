package voter

import (
	"context"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"stayline/internal/store/quorum"
	"stayline/internal/store/replica/disk"
)

// Commit has a majority store an empty entry, and returns the status from after it. Only the leader can.
func (v *Voter) Commit(ctx context.Context) (Status, error) {
	status, applied := v.Status(), make(chan struct{})
	if err := v.whileLeading(status.Term, func(*raft.RawNode) {
		v.proposals.add(request{ctx: ctx, reply: func([]byte) { close(applied) }}, true)
	}); err != nil {
		return status, err
	}
	for now := status; now.Term == status.Term && now.Leader == status.Leader; now = v.Status() {
		select {
		case <-applied:
			return v.Status(), nil
		case <-now.Changed:
		case <-v.ctx.Done():
			return status, errNotLeader
		case <-ctx.Done():
			return status, ctx.Err()
		}
	}
	return status, errNotLeader
}

// AddLearner returns once the change is committed, or Raft has dropped it because another was under way. The status
// tells which. Promote and Remove do the same.
func (v *Voter) AddLearner(ctx context.Context, s quorum.Seat) (Status, error) {
	return v.change(ctx, raftpb.ConfChangeAddLearnerNode, s)
}

// Promote gives a learner a vote.
func (v *Voter) Promote(ctx context.Context, s quorum.Seat) (Status, error) {
	return v.change(ctx, raftpb.ConfChangeAddNode, s)
}

// Remove takes a seat away for good.
func (v *Voter) Remove(ctx context.Context, s quorum.Seat) (Status, error) {
	return v.change(ctx, raftpb.ConfChangeRemoveNode, s)
}

func (v *Voter) change(ctx context.Context, kind raftpb.ConfChangeType, s quorum.Seat) (Status, error) {
	// Raft takes no change until it has applied all of earlier terms, and the change before.
	status, err := v.Commit(ctx)
	if err != nil {
		return status, err
	}
	if err := v.whileLeading(status.Term, func(node *raft.RawNode) { _ = node.ProposeConfChange(disk.Change(kind, s)) }); err != nil {
		return status, err
	}
	return v.Commit(ctx)
}
