package member

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"stayline/internal/base/codec"
	"stayline/internal/cluster"
	"stayline/internal/store"
	"stayline/internal/store/etcd"
	"stayline/internal/store/quorum"
	ledgerdisk "stayline/internal/store/replica/disk"
)

// CatchUpEntries is how far a member may be behind and need no snapshot.
const CatchUpEntries = catchUpEntries

var laggards sync.Map

func init() {
	truly := caughtUp
	caughtUp = func(heard hearing) bool {
		_, lags := laggards.Load(heard.Member)
		return !lags && truly(heard)
	}
}

// KeepLearner has a member seem to be behind in both logs until release is called.
func KeepLearner(m cluster.Member) (release func()) {
	laggards.Store(m, true)
	return func() { laggards.Delete(m) }
}

// Campaign starts a pre-vote now, and reports whether the member runs.
func (m *Member) Campaign(ctx context.Context) bool {
	r := m.root.running()
	if r != nil {
		r.campaign(ctx)
	}
	return r != nil
}

// CutOff keeps the root from hearing the other members until mend is called.
func (m *Member) CutOff() (mend func()) {
	r := m.root.running().(*raftServer)
	each := func(do func(types.ID)) {
		for _, s := range r.seats() {
			if s.ID != r.id() {
				do(types.ID(s.ID))
			}
		}
	}
	each(r.CutPeer)
	return func() { each(r.MendPeer) }
}

// Database returns what identifies the root's database, which a snapshot replaces.
func (m *Member) Database() any { return m.root.running().(*raftServer).Backend() }

// IsCopy reports whether the root's database counts as another member's copy.
func (m *Member) IsCopy() bool {
	r := m.root.running().(*raftServer)
	return r.tally.isCopied(r.Backend())
}

// Still runs a function while the root's database is all in its file, and nothing is written there.
func (m *Member) Still(do func()) {
	database := m.root.running().(*raftServer).Backend()
	database.ForceCommit()
	database.BatchTx().LockOutsideApply()
	defer database.BatchTx().Unlock()
	do()
}

// Tallied reports whether the tally has seen all that the root has applied.
func (m *Member) Tallied() bool {
	r := m.root.running().(*raftServer)
	return int64(r.tally.last().Rev) >= r.KV().Rev()
}

// UnmarkedCopy returns the tally file of a member that has only just joined.
func UnmarkedCopy() []byte { return codec.Encode(mark{Copied: true}) }

// Sound reports whether the root runs, and its database is what its tally expects.
func (m *Member) Sound(ctx context.Context) bool {
	r, runs := m.root.running().(*raftServer)
	if !runs {
		return false
	}
	found, err := r.digest(ctx, store.Revision(r.KV().Rev()))
	return err == nil && !found.Flawed
}

// Follows reports whether both logs run and know a leader.
func (m *Member) Follows() bool {
	root, ledger := m.root.running(), m.ledger.running()
	return root != nil && ledger != nil && root.leaderID() != 0 && ledger.leaderID() != 0
}

// Applied returns the last index that the root has applied.
func (m *Member) Applied() uint64 { return m.root.running().position().Index }

// Witnessed returns the furthest index that the root has heard another member report.
func (m *Member) Witnessed(of cluster.Member) (index uint64) {
	for _, heard := range m.root.peers.reports() {
		if heard.Member == of {
			index = heard.Last.Index
		}
	}
	return index
}

// CommitRemoval gives a stopped member's root the removal of itself. The others often cut a member off before it has that.
func CommitRemoval(dataDir string, log *slog.Logger) error {
	found := (&rootLog{supervisor: &supervisor{site: &site{dir: storeDir(dataDir)}, log: log}}).readDisk()
	data, err := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(found.ID))})
	if err := errors.Join(found.Problem, err); err != nil {
		return err
	}
	entry := &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Term: found.state.Term, Index: new(found.Last.Index + 1), Data: data}
	return found.save(&raftpb.HardState{Term: entry.Term, Vote: found.state.Vote, Commit: entry.Index}, []*raftpb.Entry{entry}, log)
}

// NotedVoters counts the root's voters in a member's note.
func NotedVoters(book SeatBook, of cluster.Member) int {
	note, _ := book.open(of, "root") // One that cannot be read has none.
	return len(voters(note.seats))
}

// LogStart returns the index at which the log in a root's folder begins, or 0 if it cannot be read.
func LogStart(path string) uint64 {
	found := &disk{Path: path}
	_, _ = found.readLog(zap.NewNop())
	return found.start.GetIndex()
}

// Seats returns the root's and the ledger's seats as another member reports them, or nil if it does not answer.
func Seats(ctx context.Context, client *etcd.Client, of cluster.Member) (logs [2][]quorum.Seat) {
	reports, _ := describe.Call(ctx, client.Probe(), of.Endpoint, struct{}{})
	for i, r := range reports {
		logs[i] = r.Seats
	}
	return logs
}

// Terms returns the root's and the ledger's term as a member reports them.
func Terms(ctx context.Context, client *etcd.Client, of cluster.Member) (terms [2]uint64) {
	reports, _ := describe.Call(ctx, client.Probe(), of.Endpoint, struct{}{})
	for i, r := range reports {
		terms[i] = r.Last.Term
	}
	return terms
}

// MayJoinLedgerAtOnce reports whether the member's next join of the ledger would not be slowed down.
func (m *Member) MayJoinLedgerAtOnce() bool { return m.ledger.joins.Tokens() >= 1 }

// DiskHangs reports whether a write has taken so long that the member does not count in a removal.
func (m *Member) DiskHangs() bool { return !m.site.health.report(cluster.Member{}).takesWrites() }

// AmongUnbroken reports whether the member could go on in both logs as after a pause.
func (m *Member) AmongUnbroken() bool { return m.AmongUnbrokenInRoot() && m.ledger.amongUnbroken() }

// AmongUnbrokenInRoot is that for the root.
func (m *Member) AmongUnbrokenInRoot() bool { return m.root.amongUnbroken() }

func (m *supervisor) amongUnbroken() bool {
	own, _ := m.report() // One that fails is not Unbroken.
	return onlyPaused(own, m.peers.reports())
}

// Leads reports whether a member says that it leads the root, and the ledger.
func Leads(ctx context.Context, client *etcd.Client, of cluster.Member) (leads [2]bool) {
	reports, _ := describe.Call(ctx, client.Probe(), of.Endpoint, struct{}{})
	for i, r := range reports {
		leads[i] = r.commits()
	}
	return leads
}

// SaveAmidProgress syncs the root's database, while a watcher keeps asking how far the root has come.
func (m *Member) SaveAmidProgress(times int) {
	r := m.root.running().(*raftServer)
	stream := r.Watchable().NewWatchStream()
	defer stream.Close()
	id, _ := stream.Watch(context.Background(), 0, []byte("unused"), nil, 0) // The range is valid.
	saved := make(chan struct{})
	go func() {
		defer close(saved)
		for range times {
			r.save()
			time.Sleep(time.Millisecond)
		}
	}()
	for {
		select {
		case <-saved:
			return
		case <-stream.Chan():
		default:
			stream.RequestProgress(id)
		}
	}
}

// FoundersLedger returns a function that puts the member's ledger back to before its first election, once the member has stopped.
func (m *Member) FoundersLedger() (rewind func() error) {
	l := m.ledger.raftLog.(*ledgerLog)
	return func() error {
		path, _ := ledgerDirs.only(l.dir)
		old, err := ledgerdisk.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(old.Close(), os.RemoveAll(filepath.Join(path, "wal")), os.RemoveAll(filepath.Join(path, "vote"))); err != nil {
			return err
		}
		fresh, err := ledgerdisk.Create(path, old.Self)
		if err != nil {
			return err
		}
		return errors.Join(fresh.Begin(old.Found.Start.Roll, string(old.Found.Entries[0].GetData()[1:]), l.state.Empty), fresh.Close())
	}
}
