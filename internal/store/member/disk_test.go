package member

import (
	"log/slog"
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"stayline/internal/base/nettest"
)

func TestAResumingDiskCannotVoteAgainInATermThatIsOver(t *testing.T) {
	const self, other, proven = 7, 8, 5
	type ballot struct{ term, vote uint64 }
	header, err := proto.Marshal(&pb.Metadata{NodeID: new(uint64(self))})
	nettest.Must(t, err)
	for before, want := range map[ballot]ballot{
		{3, other}: {proven, self}, {proven, 0}: {proven, self}, {proven, other}: {proven, other}, {6, 0}: {6, 0},
	} {
		d := &disk{Path: filepath.Join(t.TempDir(), "raft")}
		file, err := wal.Create(zap.NewNop(), datadir.ToWALDir(d.Path), header)
		nettest.Must(t, err)
		last := new(uint64(1))
		nettest.Must(t, file.Save(&raftpb.HardState{Term: &before.term, Vote: &before.vote, Commit: last}, []*raftpb.Entry{{Term: new(uint64(2)), Index: last}}))
		nettest.Must(t, file.Close())

		_, err = d.readLog(zap.NewNop())
		nettest.Must(t, err)
		nettest.Must(t, d.spendVotes(proven, slog.Default()))
		_, err = d.readLog(zap.NewNop())
		nettest.Must(t, err)
		if got := (ballot{d.state.GetTerm(), d.state.GetVote()}); got != want || d.state.GetCommit() != 1 || d.Last != (position{2, 1}) {
			t.Errorf("%v became %v, with commit %d and the log at %v", before, got, d.state.GetCommit(), d.Last)
		}
	}
}
