package voter

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"stayline/internal/base/nettest"
	"stayline/internal/store/quorum"
	"stayline/internal/store/replica/disk"
)

// undriven returns the first of three members. The test stands for the others, and nothing is sent or stored.
func undriven(t *testing.T) *core { return undrivenAs(t, 1, 3) }

func undrivenAs(t *testing.T, id quorum.ID, members int) *core {
	seats, state := []quorum.Seat{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}[:members], NewState(&counter{})
	log, err := disk.Create(t.TempDir(), seats[id-1])
	nettest.Must(t, err)
	nettest.Must(t, log.Begin(disk.Roll{Seats: seats}, "founded", state.Empty))
	v := &Voter{config: Config{Disk: log, State: state, Retain: defaultRetain, Log: slog.New(slog.DiscardHandler)}}
	v.ctx, v.stop = context.WithCancelCause(t.Context())
	v.stop(nil)
	nettest.Must(t, v.start())
	t.Cleanup(v.Close)
	return v.core
}

func TestACampaignUndoesNoElectionThatWaitsForADisk(t *testing.T) {
	for name, c := range map[string]struct {
		heard []raftpb.MessageType
		split bool
		want  raft.StateType
	}{
		"its own":      {[]raftpb.MessageType{raftpb.MsgPreVoteResp}, false, raft.StateCandidate},
		"another's":    {[]raftpb.MessageType{raftpb.MsgVote}, false, raft.StateFollower},
		"a split vote": {[]raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp}, true, raft.StatePreCandidate},
		"none":         {nil, false, raft.StatePreCandidate},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				member := undriven(t)
				member.Campaign()
				term := member.Status().Term + 1
				for _, kind := range c.heard {
					for _, from := range []uint64{1, 2} { // Its own answer comes by way of its disk.
						if from == 2 || kind == raftpb.MsgPreVoteResp {
							member.receive(quorum.Seat{ID: 2}, &raftpb.Message{
								Type: &kind, From: &from, To: new(uint64(1)), Term: &term, LogTerm: &term, Reject: new(c.split && kind == raftpb.MsgVoteResp),
							})
						}
					}
				}
				time.Sleep(900 * time.Millisecond)
				if member.Campaign(); member.node.BasicStatus().RaftState != c.want {
					t.Errorf("it is a %v", member.node.BasicStatus().RaftState)
				}
				time.Sleep(200 * time.Millisecond)
				if member.Campaign(); member.node.BasicStatus().RaftState != raft.StatePreCandidate {
					t.Error("it waits for ever")
				}
			})
		})
	}
}

func TestAPreVoteWaitsForNoDisk(t *testing.T) {
	member := undriven(t)
	member.Campaign()
	member.receive(quorum.Seat{ID: 2}, &raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(member.Status().Term + 1)})
	if state := member.node.BasicStatus().RaftState; state != raft.StateCandidate {
		t.Errorf("it is a %v", state)
	}
}
