package member

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"stayline/internal/base/durable"
)

// readSeats finds the members that etcd will have once it has replayed its log. Its database alone is up to a second behind.
func (d *disk) readSeats(entries []*raftpb.Entry) error {
	path := datadir.ToBackendFileName(d.Path)
	err := d.installSnapshot(path)
	if err == nil {
		err = d.readDatabase(path)
	}
	if err == nil && d.Committed < d.start.GetIndex() {
		err = fmt.Errorf("it ends at %d, and the log begins at %d", d.Committed, d.start.GetIndex())
	}
	if err != nil {
		return fmt.Errorf("the database %s: %w", path, err)
	}
	for i, entry := range entries {
		if entry.GetIndex() <= d.Committed {
			continue
		}
		if entry.GetIndex() > d.state.GetCommit() && !d.sole() {
			d.tail = slices.Clone(entries[i:])
			break
		}
		if err := d.apply(entry); err != nil {
			return err
		}
		d.Committed = entry.GetIndex()
	}
	return nil
}

// installSnapshot replaces the database with a leader's snapshot at which the log begins. A crash came before etcd did
// that, or a loss of power undid it. etcd would miss the second case, since it has put the new index in the old database.
func (d *disk) installSnapshot(database string) error {
	snapshot := filepath.Join(datadir.ToSnapDir(d.Path), fmt.Sprintf("%016x.snap.db", d.start.GetIndex()))
	if _, err := os.Stat(snapshot); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return durable.Rename(snapshot, database)
}

func (d *disk) readDatabase(path string) error {
	// bbolt would make a missing file, and read the first pages of any through its mapping.
	if info, err := os.Stat(path); err != nil {
		return err
	} else if info.Size() < int64(firstDataPage*os.Getpagesize()) {
		return fmt.Errorf("it has only %d bytes", info.Size())
	}
	database, err := bolt.Open(path, 0, &bolt.Options{ReadOnly: true, Timeout: 5 * time.Second})
	if err != nil {
		return err
	}
	return errors.Join(database.View(func(tx *bolt.Tx) error {
		if err := checkTree(tx); err != nil {
			return err
		}
		return d.readBuckets(tx)
	}), database.Close())
}

func (d *disk) readBuckets(tx *bolt.Tx) error {
	seated, removed := tx.Bucket(schema.Members.Name()), tx.Bucket(schema.MembersRemoved.Name())
	if seated == nil || removed == nil {
		return errors.New("it has no list of members")
	}
	if keys := tx.Bucket(schema.Key.Name()); keys != nil {
		if err := keys.ForEach(checkRevision); err != nil {
			return err
		}
	}
	d.Seats, d.Removed, d.Committed = nil, nil, 0
	if meta := tx.Bucket(schema.Meta.Name()); meta != nil && len(meta.Get(schema.MetaConsistentIndexKeyName)) == 8 {
		d.Committed = binary.BigEndian.Uint64(meta.Get(schema.MetaConsistentIndexKeyName))
	}
	return errors.Join(seated.ForEach(func(_, value []byte) error {
		var m membership.Member
		if err := json.Unmarshal(value, &m); err != nil {
			return err
		}
		d.Seats = append(d.Seats, seatOf(&m))
		return nil
	}), removed.ForEach(func(key, _ []byte) error {
		id, err := types.IDFromString(string(key))
		d.Removed = append(d.Removed, raftID(id))
		return err
	}))
}

// checkRevision refuses a key at which etcd would panic in a goroutine of its own. Two numbers that are not negative
// have an underscore between them, and a deletion has a "t" after them.
func checkRevision(key, _ []byte) error {
	const number = 8
	if (len(key) == 2*number+1 || len(key) == 2*number+2 && key[2*number+1] == 't') && key[number] == '_' && key[0] == 0 && key[number+1] == 0 {
		return nil
	}
	return fmt.Errorf("%x is no revision", key)
}

// apply follows a committed change of members, and like etcd passes over one that is not valid any more.
func (d *disk) apply(entry *raftpb.Entry) error {
	if entry.GetType() != raftpb.EntryConfChange {
		return nil
	}
	var change raftpb.ConfChange
	if err := proto.Unmarshal(entry.Data, &change); err != nil {
		return err
	}
	id := raftID(change.GetNodeId())
	at := slices.IndexFunc(d.Seats, func(s seat) bool { return s.ID == id })
	seated := at >= 0
	if change.GetType() == raftpb.ConfChangeRemoveNode {
		if seated {
			d.Seats, d.Removed = slices.Delete(d.Seats, at, at+1), append(d.Removed, id)
		}
		return nil
	}
	var added membership.ConfigChangeContext
	if err := json.Unmarshal(change.Context, &added); err != nil {
		return err
	}
	switch s := seatOf(&added.Member); {
	case added.IsPromote && seated:
		d.Seats[at].Learner = false
	case added.IsPromote, seated, slices.Contains(d.Removed, id):
	case !slices.ContainsFunc(d.Seats, func(other seat) bool { return other.Member.Endpoint == s.Member.Endpoint }):
		d.Seats = append(d.Seats, s)
	}
	return nil
}
