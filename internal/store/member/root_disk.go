package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"stayline/internal/base/clock"
	"stayline/internal/base/durable"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	ledgerdisk "stayline/internal/store/replica/disk"
)

func peerURL(endpoint ident.Endpoint) string {
	return "https://" + endpoint.For(ident.StorePeer).String()
}

func newSeat(id uint64, name string, peerURLs []string, learner bool) seat {
	peer, _ := netip.ParseAddrPort(strings.TrimPrefix(cmp.Or(peerURLs...), "https://")) // It came from peerURL.
	endpoint := ident.Endpoint{AddrPort: netip.AddrPortFrom(peer.Addr(), peer.Port()-uint16(ident.StorePeer))}
	return seat{ID: raftID(id), Member: cluster.Member{Name: ident.NodeName(name), Endpoint: endpoint}, Learner: learner}
}

func seatOf(m *membership.Member) seat { return newSeat(uint64(m.ID), m.Name, m.PeerURLs, m.IsLearner) }

const rootDirs diskDirs = "raft-*"

func (l *rootLog) readDisk() *disk {
	path, err := rootDirs.only(l.dir)
	if err != nil || path == "" || !wal.Exist(datadir.ToWALDir(path)) {
		return &disk{Problem: err}
	}
	found, failure := &disk{Path: path, header: readHeader(path)}, newFailure()
	if err := failure.guard(func() error { return found.read(failure.logger(l.log)) }); err != nil {
		if found.ID == 0 { // The database may still say whose the log was.
			_ = newFailure().guard(func() error { return found.readDatabase(datadir.ToBackendFileName(path)) })
		}
		return &disk{Problem: err, remnant: found}
	}
	if found.Last.Term > foundingTerm {
		return found
	}
	// It never followed a leader, so it holds nothing. But a founder's seat is needed once another's log has begun.
	seated := len(found.Seats) > 1
	if seated && !mayFound(l.peers.reports()) {
		return found
	}
	return &disk{founder: seated}
}

// nameOldLedger gives a ledger without a header the founding of the root beside it. That has to be done before the
// member starts, and may give that root up as another cluster's.
func (l *rootLog) nameOldLedger() error {
	path, _ := ledgerDirs.only(l.dir) // The ledger's supervisor says what is wrong with it.
	if path == "" || readHeader(path).Founding != 0 {
		return nil
	}
	rootPath, err := rootDirs.only(l.dir)
	if err != nil || rootPath == "" {
		return err
	}
	root, failure := &disk{Path: rootPath, header: readHeader(path)}, newFailure()
	return failure.guard(func() error {
		if _, err := root.readLog(failure.logger(l.log)); err != nil {
			return err
		}
		return writeHeader(path, root.header)
	})
}

func (d *disk) read(log *zap.Logger) error {
	entries, err := d.readLog(log)
	if err == nil && d.Last.Term > foundingTerm {
		err = d.readSeats(entries)
	} else if err == nil && d.start.GetIndex() > 0 && d.readSeats(entries) != nil { // For the index, see catchUpEntries.
		d.Seats = nil
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errBroken, err)
	}
	return nil
}

func (d *disk) readLog(log *zap.Logger) ([]*raftpb.Entry, error) {
	dir := datadir.ToWALDir(d.Path)
	snapshots, err := wal.ValidSnapshotEntries(log, dir)
	if err != nil {
		return nil, err
	}
	if len(snapshots) == 0 {
		return nil, errors.New("the log has no beginning")
	}
	start := snapshots[len(snapshots)-1]
	file, err := wal.OpenForRead(log, dir, start)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	header, state, entries, err := file.ReadAll()
	if err != nil {
		return nil, err
	}
	var metadata pb.Metadata
	if err := proto.Unmarshal(header, &metadata); err != nil {
		return nil, err
	}
	d.start, d.state, d.header.Founding = start, state, metadata.GetClusterID()
	d.ID, d.Last = raftID(metadata.GetNodeID()), position{start.GetTerm(), start.GetIndex()}
	if len(entries) > 0 {
		last := entries[len(entries)-1]
		d.Last = position{last.GetTerm(), last.GetIndex()}
	}
	return entries, nil
}

func (l *rootLog) spendVotes(found *disk, term uint64) error { return found.spendVotes(term, l.log) }

func (d *disk) spendVotes(term uint64, log *slog.Logger) error {
	if d.hasSpent(term) {
		return nil
	}
	return d.save(&raftpb.HardState{Term: &term, Vote: new(uint64(d.ID)), Commit: d.state.Commit}, nil, log)
}

// save appends to a stopped member's log.
func (d *disk) save(state *raftpb.HardState, entries []*raftpb.Entry, log *slog.Logger) error {
	failure := newFailure()
	return failure.guard(func() error {
		log, dir := failure.logger(log), datadir.ToWALDir(d.Path)
		if !wal.Repair(log, dir) { // A crash can leave half a record.
			return fmt.Errorf("%w: the end of the log cannot be repaired", errBroken)
		}
		ledgerdisk.AwaitUnlocked(dir)
		file, err := wal.Open(log, dir, d.start)
		if err != nil {
			return err
		}
		if _, _, _, err = file.ReadAll(); err == nil {
			err = file.Save(state, entries)
		}
		return errors.Join(err, file.Close())
	})
}

// syncSnapshots makes the name of a database that came from the leader durable, which etcd does not.
func (r *raftServer) syncSnapshots(ctx context.Context) {
	for synced := r.Backend(); clock.Pause(ctx, heartbeat); {
		if now := r.Backend(); now != synced && durable.Sync(r.Cfg.SnapDir()) == nil {
			synced = now
		}
	}
}
