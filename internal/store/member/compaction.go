package member

import (
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/store"
)

const (
	// A member reads all history when it starts, and a learner is sent it, so it is short.
	defaultHistory = 90 * time.Second
	// The store's revision is noted this many times in the length of the history.
	historySlices = 9
	// A compaction reads every key and syncs the database for each thousand, so there is one in each history.
	// A store past crowded keeps only crowdedKeep slices, and compacts every crowdedEvery or when it has grown by half.
	crowded      = 512 << 20
	crowdedKeep  = 2
	crowdedEvery = 6
)

// pastKey holds the past. It is in the store, since no member need run for as long as history is kept. Writing it
// also keeps an idle store committing, and etcd counts pages as free only after later commits.
const pastKey = "member/past"

// past is what decides when history is dropped.
type past struct {
	Checkpoints []checkpoint `cbor:"1,keyasint"` // Those that are still to be compacted, oldest first.
	Compacted   time.Time    `cbor:"2,keyasint"`
	Least       int64        `cbor:"3,keyasint"` // The store's least size since then.
}

// checkpoint is the store's revision at one time, by the wall clock of whichever member led.
type checkpoint struct {
	At  time.Time      `cbor:"1,keyasint"`
	Rev store.Revision `cbor:"2,keyasint"`
}

// note takes the store's present state, and returns the revision to compact to, or 0.
func (p *past) note(now checkpoint, size int64, slice time.Duration) (rev store.Revision) {
	// A clock that has stepped back must not put compaction off.
	p.Checkpoints = append(slices.DeleteFunc(p.Checkpoints, func(c checkpoint) bool { return c.At.After(now.At) }), now)
	p.Least = min(p.Least, size)
	keep, every := historySlices*slice, historySlices*slice
	if size > crowded {
		keep, every = crowdedKeep*slice, crowdedEvery*slice
	}
	if now.At.Sub(p.Compacted).Abs() < every && size <= max(crowded, p.Least*3/2) {
		return 0
	}
	for now.At.Sub(p.Checkpoints[0].At) >= keep {
		rev, p.Checkpoints = p.Checkpoints[0].Rev, p.Checkpoints[1:]
		p.Compacted, p.Least = now.At, size
	}
	return rev
}

// compact notes a checkpoint, and drops old history if that is due.
func (m *rootLog) compact(ctx context.Context, r *raftServer, slice time.Duration) error {
	found, err := m.client.Do(ctx, store.Txn{Reads: []store.Query{{Key: pastKey}}})
	if err != nil {
		return err
	}
	var p past
	for _, entry := range found.Pages[0].Entries {
		if p, err = codec.Decode[past](entry.Value); err != nil {
			return err
		}
	}
	if rev := int64(p.note(checkpoint{clock.Now(), found.Rev}, r.Backend().SizeInUse(), slice)); rev > max(r.KV().FirstRev(), 0) {
		if _, err := r.Compact(ctx, &pb.CompactionRequest{Revision: rev}); err != nil {
			return err
		}
	}
	_, err = m.client.Do(ctx, store.Txn{Then: []store.Op{{Key: pastKey, Value: codec.Encode(p)}}})
	return err
}
