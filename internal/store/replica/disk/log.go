// Package disk keeps one member's copy of the ledger's log: entries and votes in etcd's write-ahead log, and
// snapshots beside it.
package disk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"stayline/internal/base/codec"
	"stayline/internal/base/durable"
	"stayline/internal/store/election"
	"stayline/internal/store/quorum"
	"stayline/internal/store/replica/wire"
)

// FoundingTerm is the term of what founders write for themselves, before any election.
const FoundingTerm = 1

// Log is an open disk. One goroutine at a time may use it.
type Log struct {
	Self      quorum.Seat
	Snapshots Snapshots
	// Found is what it held when it was opened, with what Vote and GoOnAlone have added.
	Found Contents

	dir   string
	wal   *wal.WAL
	votes *election.VoteFile // Nil until OpenVoteFile.
}

// Contents is all that Raft needs of a disk.
type Contents struct {
	Start   Point // The last snapshot. A learner has none until the leader sends one.
	State   *raftpb.HardState
	Entries []*raftpb.Entry
}

// Last returns the end of the log.
func (c Contents) Last() (term, index uint64) {
	if len(c.Entries) == 0 {
		return c.Start.Term, c.Start.Index
	}
	last := c.Entries[len(c.Entries)-1]
	return last.GetTerm(), last.GetIndex()
}

// Roll returns the members after the entries up to an index.
func (c Contents) Roll(index uint64) Roll {
	roll := c.Start.Roll
	for _, entry := range c.Entries[:index-c.Start.Index] {
		roll, _ = roll.After(entry)
	}
	return roll
}

func walDir(dir string) string { return filepath.Join(dir, "wal") }

func snapshotsIn(dir string) Snapshots { return Snapshots(filepath.Join(dir, "snapshots")) }

// Exists reports whether dir holds a log.
func Exists(dir string) bool { return wal.Exist(walDir(dir)) }

// Create makes the empty disk of a learner.
func Create(dir string, self quorum.Seat) (*Log, error) {
	l := &Log{Self: self, Snapshots: snapshotsIn(dir), Found: Contents{State: &raftpb.HardState{}}, dir: dir}
	if err := durable.MkdirAll(string(l.Snapshots), 0o700); err != nil {
		return nil, err
	}
	var err error
	l.wal, err = wal.Create(zap.NewNop(), walDir(dir), codec.Encode(self))
	return l, err
}

// Begin turns a disk from Create into a founder's. All founders write the same: a snapshot of the empty state,
// and a fork.
func (l *Log) Begin(founders Roll, fork string, empty func(io.Writer) error) error {
	start := Point{Index: 1, Term: FoundingTerm, Roll: Roll{inOrder(founders.Seats), founders.Removed}}
	if _, err := l.Snapshots.Save(start, empty); err != nil {
		return err
	}
	l.Found.Start = start
	if err := l.commit(FoundingTerm, forkEntry(fork)); err != nil {
		return err
	}
	return l.Mark(start, nil)
}

// Unbegun reports whether a log is readable and has never been past the founding term. A crash in Begin can leave one
// that Open refuses, and it holds nothing.
func Unbegun(dir string) (unbegun bool) {
	defer func() { _ = recover() }() // The write-ahead log panics at a record that it cannot decode.
	state, err := wal.Verify(zap.NewNop(), walDir(dir), &walpb.Snapshot{})
	return err == nil && state.GetTerm() <= FoundingTerm
}

func forkEntry(name string) *raftpb.Entry {
	return &raftpb.Entry{Data: append([]byte{wire.ForkEntry}, name...)}
}

// commit appends entries that no leader has sent, and takes the whole log for committed.
func (l *Log) commit(term uint64, entries ...*raftpb.Entry) error {
	_, index := l.Found.Last()
	for _, entry := range entries {
		index++
		entry.Term, entry.Index = &term, new(index)
	}
	l.Found.Entries = append(l.Found.Entries, entries...)
	l.Found.State = &raftpb.HardState{Term: &term, Vote: new(uint64(0)), Commit: &index}
	return l.Save(l.Found.State, entries)
}

// Open reads a disk. It cuts off half a record at the end, which a crash leaves and nobody was told of.
func Open(dir string) (_ *Log, err error) {
	l := &Log{Snapshots: snapshotsIn(dir), dir: dir}
	defer func() {
		// The write-ahead log panics at a record that it cannot decode.
		if problem := recover(); problem != nil {
			err = fmt.Errorf("%v", problem)
		}
		if err != nil && l.wal != nil {
			_ = l.wal.Close()
		}
	}()
	marks, err := wal.ValidSnapshotEntries(zap.NewNop(), walDir(dir))
	if err != nil {
		return nil, err
	}
	if len(marks) == 0 {
		return nil, errors.New("the log has no beginning")
	}
	start := marks[len(marks)-1]
	if start.GetIndex() > 0 {
		if l.Found.Start, err = l.Snapshots.check(start.GetIndex()); err != nil {
			return nil, fmt.Errorf("the snapshot at %d: %w", start.GetIndex(), err)
		}
	}
	if err = l.read(start); errors.Is(err, io.ErrUnexpectedEOF) {
		_ = l.wal.Close()
		if l.wal = nil; wal.Repair(zap.NewNop(), walDir(dir)) {
			err = l.read(start)
		}
	}
	if err != nil {
		return nil, err
	}
	// Entries from before a leader's snapshot replaced the log are still in the file.
	if len(l.Found.Entries) > 0 && l.Found.Entries[0].GetTerm() < l.Found.Start.Term {
		l.Found.Entries = nil
	}
	if _, last := l.Found.Last(); l.Found.State.GetCommit() > last {
		return nil, fmt.Errorf("the log ends at %d, but was committed up to %d", last, l.Found.State.GetCommit())
	}
	l.Snapshots.remove(isPart)
	return l, l.Save(l.Found.State, nil) // Each new segment begins with the state that was last saved.
}

func (l *Log) read(start *walpb.Snapshot) (err error) {
	AwaitUnlocked(walDir(l.dir))
	if l.wal, err = wal.Open(zap.NewNop(), walDir(l.dir), start); err != nil {
		return err
	}
	var header []byte
	if header, l.Found.State, l.Found.Entries, err = l.wal.ReadAll(); err == nil {
		l.Self, err = codec.Decode[quorum.Seat](header)
	}
	return err
}

// Vote records a vote for the member itself.
func (l *Log) Vote(term uint64) error {
	l.Found.State = &raftpb.HardState{Term: &term, Vote: new(uint64(l.Self.ID)), Commit: l.Found.State.Commit}
	return l.Save(l.Found.State, nil)
}

// GoOnAlone removes every other member, and begins a fork. It keeps the whole log: any entry may have been confirmed.
func (l *Log) GoOnAlone(fork string) error {
	_, last := l.Found.Last()
	seats := l.Found.Roll(last).Seats
	if _, seated := quorum.Find(seats, l.Self.ID); !seated {
		return errors.New("this member had been removed from the ledger")
	}
	changes := []*raftpb.ConfChange{Change(raftpb.ConfChangeAddNode, l.Self)}
	for _, s := range seats {
		if s.ID != l.Self.ID {
			changes = append(changes, Change(raftpb.ConfChangeRemoveNode, s))
		}
	}
	entries := []*raftpb.Entry{forkEntry(fork)}
	for _, change := range changes {
		data, err := proto.Marshal(change)
		if err != nil {
			return err
		}
		entries = append(entries, &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Data: data})
	}
	return l.commit(l.Found.State.GetTerm()+1, entries...)
}

// Save appends to the log. It syncs, unless only the commit index has changed.
func (l *Log) Save(state *raftpb.HardState, entries []*raftpb.Entry) error {
	return l.wal.Save(state, entries)
}

// OpenVoteFile brings a vote that only the file has into the log.
func (l *Log) OpenVoteFile() (*election.VoteFile, error) {
	votes, err := election.OpenVoteFile(l.dir)
	if err != nil {
		return nil, err
	}
	l.votes = votes
	if state := votes.Missing(l.Found.State); state != nil {
		l.Found.State, err = state, l.Save(state, nil)
	}
	return votes, err
}

// Sync makes the commit index durable too.
func (l *Log) Sync() error { return l.wal.Sync() }

// Mark makes the log begin at a snapshot whose file is saved. A snapshot counts once the commit index has reached it,
// so one from the leader comes with its state.
func (l *Log) Mark(point Point, state *raftpb.HardState) error {
	if err := l.wal.SaveSnapshot(&walpb.Snapshot{Index: &point.Index, Term: &point.Term, ConfState: point.Roll.confState()}); err != nil {
		return err
	}
	return errors.Join(l.Save(state, nil), l.Sync(), l.wal.ReleaseLockTo(point.Index))
}

// Purge deletes the files that precede a mark. That takes a while, and any goroutine may do it.
func (l *Log) Purge(index uint64) {
	l.Snapshots.remove(func(path string) bool { return !isPart(path) && path < l.Snapshots.path(index) })
	segments, _ := fileutil.ReadDir(walDir(l.dir), fileutil.WithExt(".wal")) // A file that stays only wastes space.
	// A segment's name ends with its first index. The last that begins before the mark is needed.
	needed := slices.IndexFunc(segments, func(name string) bool { return name[17:] >= fmt.Sprintf("%016x.wal", index) })
	if needed < 0 {
		needed = len(segments)
	}
	for _, name := range segments[:max(needed-1, 0)] {
		if os.Remove(filepath.Join(walDir(l.dir), name)) != nil {
			return
		}
	}
}

// Close frees the disk.
func (l *Log) Close() error {
	if l.votes != nil {
		_ = l.votes.Close() // Each vote has been synced.
	}
	return l.wal.Close()
}
