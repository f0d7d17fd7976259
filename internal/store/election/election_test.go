package election

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"stayline/internal/base/nettest"
)

func state(term, vote uint64) *raftpb.HardState {
	return &raftpb.HardState{Term: &term, Vote: &vote, Commit: new(uint64(9))}
}

func TestTheFileSuppliesOnlyAVoteThatTheLogLacks(t *testing.T) {
	dir := t.TempDir()
	open := func() *VoteFile {
		file, err := OpenVoteFile(dir)
		nettest.Must(t, err)
		return file
	}
	if missing := open().Missing(&raftpb.HardState{}); missing != nil {
		t.Errorf("a new file holds %v", missing)
	}
	nettest.Must(t, open().Save(5, 7))
	for logged, want := range map[*raftpb.HardState]*raftpb.HardState{state(4, 3): state(5, 7), state(5, 0): state(5, 7), state(5, 7): nil, state(6, 0): nil} {
		if got := open().Missing(logged); !proto.Equal(got, want) {
			t.Errorf("a log with %v was given %v", logged, got)
		}
	}
	damaged := vote{5, 7}.encode()
	damaged[0]++
	for _, data := range [][]byte{nil, damaged, damaged[:8]} {
		nettest.Must(t, os.WriteFile(filepath.Join(dir, "vote"), data, 0o600))
		if missing := open().Missing(state(4, 3)); missing != nil {
			t.Errorf("the damaged file %x holds %v", data, missing)
		}
	}
}

func TestAVoteNeedsNoFreeDescriptor(t *testing.T) {
	if !nettest.Rerun(t, func(*exec.Cmd) {}) { // The limit is the process's.
		return
	}
	file, err := OpenVoteFile(t.TempDir())
	nettest.Must(t, err)
	var usual unix.Rlimit
	nettest.Must(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &usual))
	nettest.Must(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: usual.Max}))
	nettest.Must(t, errors.Join(file.Save(5, 7), unix.Setrlimit(unix.RLIMIT_NOFILE, &usual), file.Close()))
}

type votes func() error

func (v votes) Save(_, _ uint64) error { return v() }

func voting() *raftpb.Message {
	return &raftpb.Message{To: new(raft.LocalAppendThread), Responses: []*raftpb.Message{{Type: raftpb.MsgVoteResp.Enum(), To: new(uint64(2)), Term: new(uint64(5))}}}
}

func TestAVoteThatCannotBeSyncedIsNotGiven(t *testing.T) {
	refusal := errors.New("the disk refuses")
	s, write := New(1, votes(func() error { return refusal }), func() bool { return true }), voting()
	if now := s.Sort([]*raftpb.Message{write}); len(now)+len(write.Responses) > 0 {
		t.Errorf("the vote did not go to the file: %v, %v", now, write.Responses)
	}
	if err := s.Run(t.Context(), func(*raftpb.Message) { t.Error("the vote was given") }); !errors.Is(err, refusal) {
		t.Error(err)
	}
}

func TestBelowLevelTwoAVoteWaitsForTheLog(t *testing.T) {
	s, write := New(1, nil, func() bool { return false }), voting()
	if now := s.Sort([]*raftpb.Message{write}); len(now) > 0 || len(write.Responses) != 1 || !s.Gather(t.Context()) {
		t.Errorf("%v is sent at once, and %v after the log's sync", now, write.Responses)
	}
}

func TestTheLogGoesOnIfAnElectionHasNoWinner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1, votes(func() error { time.Sleep(time.Second); return nil }), func() bool { return true })
		go func() { _ = s.Run(t.Context(), func(*raftpb.Message) {}) }()
		s.Sort([]*raftpb.Message{voting()})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second+mostLinger)
		defer cancel()
		if !s.Gather(ctx) {
			t.Error("it still waits")
		}
	})
}
