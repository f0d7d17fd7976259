package member

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/backend"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/durable"
	"stayline/internal/store"
)

const (
	tallyFile = "tally"
	// A mark is saved one turn after it was made, by when etcd has synced its revision.
	tallyEvery = 5 * time.Second
	// tallyDepth is how many revisions back a digest can be checked, at least.
	tallyDepth = 1 << 15
)

// checksum covers a set of keys. It is the exclusive or of one hash for each, so a change needs no reading of the rest.
type checksum uint64

func checksumOf(kv *mvccpb.KeyValue) checksum {
	hash := sha256.New()
	_, _ = fmt.Fprintln(hash, len(kv.Key), len(kv.Value), kv.ModRevision, kv.CreateRevision, kv.Version, kv.Lease)
	hash.Write(kv.Key)
	hash.Write(kv.Value)
	return checksum(binary.BigEndian.Uint64(hash.Sum(nil)))
}

// mark is what the database should hold at a revision.
type mark struct {
	Rev    store.Revision `cbor:"1,keyasint"`
	Sum    checksum       `cbor:"2,keyasint"`
	Copied bool           `cbor:"3,keyasint,omitempty"`
}

// tally is the checksum that etcd's database lacks. It follows the changes as they are applied, before they reach the
// disk, and is saved beside the database. What it did not see applied, it takes from the database on trust.
type tally struct {
	path string

	mu     sync.Mutex
	marks  []mark   // In order. Their sums lack offset.
	offset checksum // How far what was taken on trust is known to be off.
	// copied holds from when the database came from another member until every voter has shown the same.
	copied   bool
	database backend.Backend // etcd replaces it when it takes a snapshot from the leader.
}

// openTally also returns the saved mark, which is zero if there is none that can be read.
func openTally(dir string, database backend.Backend, joins bool) (*tally, mark) {
	t := &tally{path: filepath.Join(dir, tallyFile), database: database}
	data, _ := os.ReadFile(t.path)
	saved, _ := codec.Decode[mark](data)
	t.copied = joins || saved.Copied
	return t, saved
}

// isCopied takes the database that etcd has now.
func (t *tally) isCopied(database backend.Backend) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.copied, t.database = t.copied || database != t.database, database
	return t.copied
}

func (t *tally) last() mark {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.marks) == 0 {
		return mark{}
	}
	last := t.marks[len(t.marks)-1]
	return mark{Rev: last.Rev, Sum: last.Sum ^ t.offset}
}

// await reports whether the tally has reached a revision in time.
func (t *tally) await(ctx context.Context, rev store.Revision, patience time.Duration) bool {
	for asked := time.Now(); t.last().Rev < rev; {
		if !clock.Pause(ctx, time.Millisecond) || time.Since(asked) > patience {
			return false
		}
	}
	return true
}

func (t *tally) begin(first mark, offset checksum) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.marks, t.offset = []mark{first}, offset
}

func (t *tally) add(rev store.Revision, change checksum) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.marks = append(t.marks, mark{Rev: rev, Sum: t.marks[len(t.marks)-1].Sum ^ change})
	if len(t.marks) == 2*tallyDepth {
		t.marks = slices.Delete(t.marks, 0, tallyDepth)
	}
}

// errorAt is 0 if a sum is the expected one, or if the revision is not in the tally. The caller holds mu.
func (t *tally) errorAt(rev store.Revision, sum checksum) checksum {
	i, found := slices.BinarySearchFunc(t.marks, rev, func(m mark, rev store.Revision) int { return cmp.Compare(m.Rev, rev) })
	if !found {
		return 0
	}
	return t.marks[i].Sum ^ t.offset ^ sum
}

// due returns the sum that is expected at a revision, or the one given if the tally cannot tell.
func (t *tally) due(rev store.Revision, sum checksum) checksum {
	t.mu.Lock()
	defer t.mu.Unlock()
	return sum ^ t.errorAt(rev, sum)
}

// accept takes a sum that every voter has for the right one. A database that has replaced the compared one is still a copy.
func (t *tally) accept(compared backend.Backend, rev store.Revision, sum checksum) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if compared == t.database {
		t.offset, t.copied = t.offset^t.errorAt(rev, sum), false
	}
}

// reject makes the tally contradict a database that it took on trust.
func (t *tally) reject() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.offset ^= 1
}

// keepTally follows the database from a mark, and begins anew whenever it cannot.
func (r *raftServer) keepTally(ctx context.Context, from mark) {
	if from.Rev == 0 || from.Rev > r.startRev { // A mark without a revision says only that the database is a copy.
		from = mark{}
	}
	for pause := time.Duration(0); clock.Pause(ctx, pause); pause, from = retryEvery, (mark{}) {
		first, keys := mark{Rev: cmp.Or(from.Rev, store.Revision(r.KV().Rev()))}, map[string]checksum{}
		if r.walk(ctx, first.Rev, func(kv *mvccpb.KeyValue) {
			sum := checksumOf(kv)
			keys[string(kv.Key)], first.Sum = sum, first.Sum^sum
		}) == nil {
			r.tally.begin(first, cmp.Or(from, first).Sum^first.Sum)
			r.followChanges(ctx, first.Rev, keys)
		}
	}
}

// followChanges returns when ctx ends, or when changes that it has not seen are compacted.
func (r *raftServer) followChanges(ctx context.Context, after store.Revision, keys map[string]checksum) {
	stream := r.Watchable().NewWatchStream()
	defer stream.Close()
	if _, err := stream.Watch(ctx, 0, []byte{0}, []byte{}, int64(after)+1); err != nil {
		return
	}
	for {
		select {
		case <-ctx.Done():
			return
		case changes := <-stream.Chan():
			if changes.CompactRevision != 0 {
				return
			}
			var change checksum
			for i, event := range changes.Events {
				key := string(event.Kv.Key)
				change ^= keys[key]
				if delete(keys, key); event.Type == mvccpb.PUT {
					keys[key] = checksumOf(event.Kv)
					change ^= keys[key]
				}
				if rev := event.Kv.ModRevision; i+1 == len(changes.Events) || changes.Events[i+1].Kv.ModRevision != rev {
					r.tally.add(store.Revision(rev), change)
					change = 0
				}
			}
		}
	}
}

// runTally keeps the tally, and saves it regularly and when ctx ends.
func (r *raftServer) runTally(ctx context.Context) {
	saved := r.savedMark
	save := func(m mark) {
		if m.Rev == 0 {
			m = saved
		}
		// After a failure the older mark stays, and checks less.
		if m.Copied = r.tally.isCopied(r.Backend()); m != saved && durable.WriteFile(r.tally.path, codec.Encode(m), 0o600) == nil {
			saved = m
		}
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	following, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	tasks.Go(func() { r.keepTally(following, r.savedMark) })
	save(saved) // This and each beat: a crash must not hide that the database is a copy.
	for due, turn := saved, time.Now(); clock.Pause(ctx, heartbeat); save(saved) {
		if time.Since(turn) >= tallyEvery {
			save(due)
			due, turn = r.tally.last(), time.Now()
		}
	}
	r.tally.await(following, store.Revision(r.KV().Rev()), 2*quickPatience)
	save(r.tally.last())
}
