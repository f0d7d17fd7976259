package voter

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"stayline/internal/store/quorum"
	"stayline/internal/store/replica/disk"
)

const (
	// The log is dropped from memory a slice at a time. It keeps retainSlices, and up to catchUpSlices for a
	// follower that answers but is behind.
	retainSlices  = 8
	catchUpSlices = 96
	// A follower that was sent a snapshot may fall further behind by this many times its size, since taking it in
	// lasts as much longer as it is larger. It would otherwise need the next one at once, and so on for ever.
	logPerSentSnapshot = 4
	// entryOverhead is what an entry costs besides its data.
	entryOverhead = 200
)

func cost(data []byte) int { return len(data) + entryOverhead }

func costOf(entries []*raftpb.Entry) (total int) {
	for _, entry := range entries {
		total += cost(entry.Data)
	}
	return total
}

// memory is the recent log, as Raft reads it. It is shorter than the log on disk, which goes back to the last
// snapshot, so a follower that is too far behind may need a new one. The core's lock guards its own fields.
type memory struct {
	*raft.MemoryStorage
	seats         []quorum.Seat
	latest        disk.Point // The newest snapshot on disk.
	wantsSnapshot bool
	sent          uint64 // The last snapshot that was sent, until no follower is behind any more.

	sliceSize int
	filled    int      // Bytes applied since the last of ends.
	ends      []uint64 // Where each slice ends, oldest first.
}

func newMemory(found disk.Contents, retain int) (*memory, error) {
	m := &memory{MemoryStorage: raft.NewMemoryStorage(), seats: found.Start.Roll.Seats, latest: found.Start, sliceSize: retain / retainSlices}
	if found.Start.Index > 0 {
		if err := m.ApplySnapshot(found.Start.ForRaft()); err != nil {
			return nil, err
		}
	}
	if err := m.SetHardState(found.State); err != nil {
		return nil, err
	}
	return m, m.Append(found.Entries)
}

// Snapshot implements raft.Storage. A member refuses a snapshot that does not name it, and an old one would leave it no room.
func (m *memory) Snapshot() (*raftpb.Snapshot, error) {
	first, _ := m.FirstIndex() // It never fails.
	older, _ := slices.BinarySearch(m.ends, m.latest.Index)
	if m.latest.Index+1 < first || len(m.ends)-older > catchUpSlices+1 || slices.ContainsFunc(m.seats, func(s quorum.Seat) bool {
		_, named := quorum.Find(m.latest.Roll.Seats, s.ID)
		return !named
	}) {
		m.wantsSnapshot = true
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	m.sent = m.latest.Index
	return m.latest.ForRaft(), nil
}

// noteApplied must follow Raft's being told, which may look at any entry that it takes for unapplied.
func (m *memory) noteApplied(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if m.filled += cost(entry.Data); m.filled >= m.sliceSize {
			m.filled, m.ends = 0, append(m.ends, entry.GetIndex())
		}
	}
}

// trim drops old entries. It keeps those after needed while there is room.
func (m *memory) trim(needed uint64, snapshotSize int) {
	var end uint64
	room := catchUpSlices
	if m.sent != 0 {
		room += logPerSentSnapshot * snapshotSize / m.sliceSize
	}
	for len(m.ends) > room || len(m.ends) > retainSlices && m.ends[0] <= needed {
		end, m.ends = m.ends[0], m.ends[1:]
	}
	if needed >= m.sent && len(m.ends) <= retainSlices {
		m.sent = 0
	}
	if end > 0 {
		_ = m.Compact(end) // A leader's snapshot may have dropped them already.
	}
}
