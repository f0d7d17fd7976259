package voter

import (
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"stayline/internal/base/nettest"
	"stayline/internal/store/quorum"
)

// follower has stored entries of the terms given, after the first. They came from member 3, which it has forgotten.
func follower(t *testing.T, id quorum.ID, terms ...uint64) *core {
	c := undrivenAs(t, id)
	c.sendsTail = func() bool { return true }
	first, _ := c.memory.LastIndex()
	firstTerm, _ := c.memory.Term(first)
	m := &raftpb.Message{Type: raftpb.MsgApp.Enum(), From: new(uint64(3)), To: new(uint64(id)), Term: new(uint64(9)), Index: &first, LogTerm: &firstTerm}
	for i, term := range terms {
		m.Entries = append(m.Entries, &raftpb.Entry{Term: &term, Index: new(first + 1 + uint64(i))})
	}
	c.receive(quorum.Seat{ID: 3}, m)
	nettest.Must(t, c.memory.Append(m.Entries))
	c.ForgetLeader()
	return c
}

func TestTheFirstCandidateWinsWithTheTailOfALongerLog(t *testing.T) {
	for name, c := range map[string]struct {
		first, second []uint64
		winner        quorum.ID
	}{
		"it is behind":                      {[]uint64{9}, []uint64{9, 9, 9}, 1},
		"it is behind by a term":            {[]uint64{8}, []uint64{8, 8, 9}, 1},
		"its last entry was replaced":       {[]uint64{8}, []uint64{9, 9}, 2},
		"the tail is not the last leader's": {[]uint64{8}, []uint64{8, 8}, 2},
	} {
		for _, heardFirst := range []bool{false, true} {
			members := map[quorum.ID]*core{1: follower(t, 1, c.first...), 2: follower(t, 2, c.second...)}
			pass := func(from, to quorum.ID) {
				members[to].receive(quorum.Seat{ID: from}, members[from].links.to[to].messages.Take(nil)...)
			}
			if members[1].Campaign(1, 2); heardFirst {
				pass(1, 2)
			}
			members[2].Campaign(1, 2)
			pass(1, 2)
			if pass(2, 1); c.winner == 2 {
				pass(1, 2)
			}
			for id, member := range members {
				if status := member.node.BasicStatus(); (status.RaftState == raft.StateCandidate) != (id == c.winner) || status.Lead != raft.None {
					t.Errorf("%s, heard first %t: after one round trip member %d is a %v of %d", name, heardFirst, id, status.RaftState, status.Lead)
				}
			}
		}
	}
}
