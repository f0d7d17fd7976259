package member

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

// raftID names a member to Raft. It stands for one disk: a member that rejoins gets a new one.
type raftID uint64

// seat is one entry of Raft's own list of members.
type seat struct {
	ID      raftID         `cbor:"1,keyasint"`
	Member  cluster.Member `cbor:"2,keyasint"` // A learner has no name until it first runs.
	Learner bool           `cbor:"3,keyasint,omitempty"`
}

func peerURL(endpoint ident.Endpoint) string {
	return "https://" + endpoint.For(ident.StorePeer).String()
}

func newSeat(id uint64, name string, peerURLs []string, learner bool) seat {
	peer, _ := netip.ParseAddrPort(strings.TrimPrefix(peerURLs[0], "https://")) // It came from peerURL.
	endpoint := ident.Endpoint{AddrPort: netip.AddrPortFrom(peer.Addr(), peer.Port()-uint16(ident.StorePeer))}
	return seat{ID: raftID(id), Member: cluster.Member{Name: ident.NodeName(name), Endpoint: endpoint}, Learner: learner}
}

func seatOf(m *membership.Member) seat { return newSeat(uint64(m.ID), m.Name, m.PeerURLs, m.IsLearner) }

// position is the end of a Raft log.
type position struct {
	Term  uint64 `cbor:"1,keyasint"`
	Index uint64 `cbor:"2,keyasint"`
}

// compare orders logs as an election does (Raft §5.4.1).
func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// foundingTerm is the term of the entries that founders write for themselves, before any election.
const foundingTerm = 1

// disk is what a stopped member's files say. With no ID it is empty, or useless for the given Problem.
type disk struct {
	Path    string
	ID      raftID
	Last    position
	Seats   []seat
	Problem error

	start *walpb.Snapshot   // Where the log begins.
	state *raftpb.HardState // The last term, and the vote in it.
}

// Each disk has a folder of its own, so that a server that failed cannot touch its successor's files.
const raftDirPattern = "raft-*"

func raftDirs(dir string) []string {
	var dirs []string
	entries, _ := os.ReadDir(dir) // An unreadable folder fails at the first write.
	for _, entry := range entries {
		if matches, _ := filepath.Match(raftDirPattern, entry.Name()); matches {
			dirs = append(dirs, filepath.Join(dir, entry.Name()))
		}
	}
	return dirs
}

// freshDir deletes the member's Raft data, and names a folder for the next.
func freshDir(dir string) (string, error) {
	for _, old := range raftDirs(dir) {
		if err := os.RemoveAll(old); err != nil {
			return "", err
		}
	}
	return filepath.Join(dir, strings.Replace(raftDirPattern, "*", strings.ToLower(rand.Text()[:8]), 1)), nil
}

func readDisk(dir string, log *slog.Logger) *disk {
	dirs := raftDirs(dir)
	if len(dirs) > 1 {
		return &disk{Problem: fmt.Errorf("%w: %s holds %d copies of the store", errBroken, dir, len(dirs))}
	}
	if len(dirs) == 0 || !wal.Exist(datadir.ToWALDir(dirs[0])) {
		return &disk{}
	}
	found, failure := &disk{Path: dirs[0]}, newFailure()
	if err := failure.guard(func() error { return found.read(failure.logger(log)) }); err != nil {
		return &disk{Problem: err}
	}
	if found.Last.Term <= foundingTerm {
		return &disk{} // It never followed a leader, so it holds nothing.
	}
	return found
}

func (d *disk) read(log *zap.Logger) error {
	if err := d.readLog(log); err != nil {
		return fmt.Errorf("%w: %w", errBroken, err)
	}
	if d.Last.Term <= foundingTerm {
		return nil
	}
	path := datadir.ToBackendFileName(d.Path)
	if _, err := os.Stat(path); err != nil {
		return fmt.Errorf("%w: %w", errBroken, err)
	}
	database := backend.NewDefaultBackend(log, path, backend.WithTimeout(5*time.Second))
	members, _ := schema.NewMembershipBackend(log, database).MustReadMembersFromBackend()
	for _, m := range members {
		d.Seats = append(d.Seats, seatOf(m))
	}
	return database.Close()
}

func (d *disk) readLog(log *zap.Logger) error {
	dir := datadir.ToWALDir(d.Path)
	snapshots, err := wal.ValidSnapshotEntries(log, dir)
	if err != nil {
		return err
	}
	if len(snapshots) == 0 {
		return errors.New("the log has no beginning")
	}
	start := snapshots[len(snapshots)-1]
	file, err := wal.OpenForRead(log, dir, start)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	header, state, entries, err := file.ReadAll()
	if err != nil {
		return err
	}
	var metadata pb.Metadata
	if err := proto.Unmarshal(header, &metadata); err != nil {
		return err
	}
	d.start, d.state = start, state
	d.ID, d.Last = raftID(metadata.GetNodeID()), position{start.GetTerm(), start.GetIndex()}
	if len(entries) > 0 {
		last := entries[len(entries)-1]
		d.Last = position{last.GetTerm(), last.GetIndex()}
	}
	return nil
}

// spendVotes records that the member has voted in every term up to one in which the others committed without it,
// since an old disk may have forgotten such a vote. One forgotten in a later term is harmless: that candidate's
// log lacks the write, and any majority has a member that holds it.
func (d *disk) spendVotes(term uint64, log *slog.Logger) error {
	if d.state.GetTerm() > term || d.state.GetTerm() == term && d.state.GetVote() != 0 {
		return nil
	}
	failure := newFailure()
	return failure.guard(func() error {
		log, dir := failure.logger(log), datadir.ToWALDir(d.Path)
		if !wal.Repair(log, dir) { // A crash can leave half a record.
			return fmt.Errorf("%w: the end of the log cannot be repaired", errBroken)
		}
		file, err := wal.Open(log, dir, d.start)
		if err != nil {
			return err
		}
		if _, _, _, err = file.ReadAll(); err == nil {
			err = file.Save(&raftpb.HardState{Term: &term, Vote: new(uint64(d.ID)), Commit: d.state.Commit}, nil)
		}
		return errors.Join(err, file.Close())
	})
}
