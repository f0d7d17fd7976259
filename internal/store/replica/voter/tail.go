package voter

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"stayline/internal/store/election"
)

// hear passes another member's message to Raft, unless a shortcut of the election takes it.
func (c *core) hear(node *raft.RawNode, m *raftpb.Message) {
	switch {
	case election.IsTail(m):
		if status := node.BasicStatus(); status.RaftState == raft.StatePreCandidate && status.GetTerm() == m.GetTerm() {
			_, _, _ = node.Step(m), node.ForgetLeader(), node.Campaign()
			c.settle() // The answers that follow are weighed against the new request.
		}
	case !c.shortcuts.Hear(m), m.GetType() == raftpb.MsgPreVote && c.sendTail(node):
	default:
		_ = node.Step(m) // It refuses only answers from those that are no members.
	}
}

// sendTail reports whether it has helped a candidate, and answered its request.
func (c *core) sendTail(node *raft.RawNode) bool {
	if node.BasicStatus().RaftState != raft.StatePreCandidate || c.sendsTail == nil || !c.sendsTail() {
		return false
	}
	tail, request := c.shortcuts.Tail(c.memory)
	if tail != nil {
		c.links.send(tail)
		_ = node.Step(request) // It refuses no request.
	}
	return tail != nil
}
