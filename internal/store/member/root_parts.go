package member

import (
	"errors"
	"reflect"
	"sync"
	"time"
	"unsafe"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"stayline/internal/base/level"
	"stayline/internal/store/election"
)

// These are etcd's own limits on what a leader has under way to a follower.
const (
	maxAppend          = 1 << 20
	maxInflightAppends = 512
)

// part returns a private field of a server. etcd has no other way to be given a clock or a Raft. It panics if a release of
// etcd has moved the field. See journal/store-timeouts.md for the other ways.
func part[T any](server *etcdserver.EtcdServer, path ...string) *T {
	field := reflect.ValueOf(server).Elem()
	for _, name := range path {
		field = field.FieldByName(name)
	}
	return reflect.NewAt(field.Type(), unsafe.Pointer(field.UnsafeAddr())).Interface().(*T) //nolint:gosec // The type is checked.
}

// save syncs the database, under the lock that keeps a snapshot from replacing it. KV().Commit would wait for the store's
// lock, which a write holds while it waits for the watchers'. A report of progress takes those two in the other order, and
// all three would wait for ever.
func (r *raftServer) save() {
	replacing := part[sync.RWMutex](r.EtcdServer, "bemu")
	replacing.RLock()
	defer replacing.RUnlock()
	(*part[backend.Backend](r.EtcdServer, "be")).ForceCommit()
}

// takeClock returns the channel on which a server that has not started yet gets Raft's ticks from now on.
func takeClock(server *etcdserver.EtcdServer) chan<- time.Time {
	ticker, ticks := *part[*time.Ticker](server, "r", "ticker"), make(chan time.Time, 1)
	ticker.Stop()
	ticker.C = ticks
	return ticks
}

// replaceRaft gives a server that has not started yet an asyncRaft.
func (r *raftServer) replaceRaft(votes *election.VoteFile) error {
	node, log := part[raft.Node](r.EtcdServer, "r", "Node"), part[storage.Storage](r.EtcdServer, "r", "storage")
	n := &asyncRaft{
		self: uint64(r.id()), log: *log, memory: *part[*raft.MemoryStorage](r.EtcdServer, "r", "raftStorage"), transport: *part[rafthttp.Transporter](r.EtcdServer, "r", "transport"),
		fail: func(err error) { r.Logger().Fatal("failed to save Raft hard state and entries", zap.Error(err)) },
	}
	save := func(state *raftpb.HardState, entries []*raftpb.Entry) error {
		return errors.Join(n.log.Save(state, entries), n.memory.SetHardState(state), n.memory.Append(entries))
	}
	defer (*node).Stop()
	if r.seating > 0 { // A founder's first entries are only in the Raft that etcd has made.
		first := <-(*node).Ready()
		if err := save(first.HardState, first.Entries); err != nil {
			return err
		}
	}
	logged, _, _ := n.memory.InitialState() // It never fails.
	if state := votes.Missing(logged); state != nil {
		if err := save(state, nil); err != nil {
			return err
		}
	}
	n.shortcuts = election.New(n.self, votes, r.log.votesApart)
	n.start(&raft.Config{
		ID: n.self, Storage: n.memory, Logger: etcdserver.NewRaftLoggerZap(r.Logger().Named("raft")),
		ElectionTick: electionTicks, HeartbeatTick: 1, PreVote: true, CheckQuorum: true, MaxSizePerMsg: maxAppend, MaxInflightMsgs: maxInflightAppends,
	})
	*node, *log, r.shortcuts = n, etcdsLog{n.log, n}, n.shortcuts
	return nil
}

func (s *site) votesApart() bool { return s.client.Level() >= level.Two }

// holdReaders keeps a new server from reading the other members' streams until release is called. Its readers start before
// its Raft can be replaced, and all that they do before they dial is to log.
func holdReaders(log *zap.Logger) (_ *zap.Logger, release func()) {
	released := make(chan struct{})
	return log.WithOptions(zap.WrapCore(func(core zapcore.Core) zapcore.Core { return readerGate{core, released} })), func() { close(released) }
}

type readerGate struct {
	zapcore.Core
	released <-chan struct{}
}

func (g readerGate) Enabled(of zapcore.Level) bool {
	return of == zapcore.InfoLevel || g.Core.Enabled(of)
}

func (g readerGate) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if entry.Message == "started stream reader with remote peer" {
		<-g.released
	}
	return g.Core.Check(entry, checked)
}
