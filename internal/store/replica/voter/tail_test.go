package voter

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"stayline/internal/base/nettest"
	"stayline/internal/store/quorum"
)

// follower has stored entries of the terms given, after the first. They came from the last member, which it has forgotten.
func follower(t *testing.T, id quorum.ID, members int, terms ...uint64) *core {
	c := undrivenAs(t, id, members)
	c.sendsTail = func() bool { return true }
	first, _ := c.memory.LastIndex()
	firstTerm, _ := c.memory.Term(first)
	m := &raftpb.Message{Type: raftpb.MsgApp.Enum(), From: new(uint64(members)), To: new(uint64(id)), Term: new(uint64(9)), Index: &first, LogTerm: &firstTerm}
	for i, term := range terms {
		m.Entries = append(m.Entries, &raftpb.Entry{Term: &term, Index: new(first + 1 + uint64(i))})
	}
	c.receive(quorum.Seat{ID: quorum.ID(members)}, m)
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
			members := map[quorum.ID]*core{1: follower(t, 1, 3, c.first...), 2: follower(t, 2, 3, c.second...)}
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

// Members 1 and 2 share a site, and 3 is the tie-breaker, 25 ms away. All three must vote alike.
func TestTheSurvivorsOfASiteNeverSplitTheirVotesWhateverTheirLogs(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { electAfterASitesLoss(t, seed) })
	}
}

func electAfterASitesLoss(t *testing.T, seed uint64) {
	type link struct{ from, to quorum.ID }
	r, members, turns := rand.New(rand.NewPCG(seed, 0)), map[quorum.ID]*core{}, map[quorum.ID]int{}
	order := []quorum.ID{1, 2, 3}
	for _, id := range order {
		members[id], turns[id] = follower(t, id, 5, slices.Repeat([]uint64{9}, 1+r.IntN(3))...), 6*int(id)+r.IntN(15)
	}
	flying, stood := map[int]map[link][]*raftpb.Message{}, map[quorum.ID]bool{}
	for ms := range 150 {
		for _, id := range order {
			if turns[id] == ms {
				members[id].Campaign(order...)
			}
			for _, other := range order {
				members[id].receive(quorum.Seat{ID: other}, flying[ms][link{other, id}]...)
			}
			if members[id].node.BasicStatus().RaftState == raft.StateCandidate {
				stood[id] = true
			}
			for _, other := range slices.DeleteFunc(slices.Clone(order), func(other quorum.ID) bool { return other == id }) {
				due := ms + 1
				if id == 3 || other == 3 {
					due = ms + 25
				}
				if flying[due] == nil {
					flying[due] = map[link][]*raftpb.Message{}
				}
				flying[due][link{id, other}] = members[id].links.to[other].messages.Take(nil)
			}
		}
	}
	if len(stood) != 1 || stood[3] {
		t.Errorf("with the turns %v, the candidates are %v", turns, stood)
	}
}
