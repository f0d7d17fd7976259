package member

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"stayline/internal/base/clock"
	"stayline/internal/store"
	"stayline/internal/store/probe"
)

const (
	// askDigest needs a new path whenever its sum changes, so that each build takes the other for one that gives none.
	askDigest probe.Method[store.Revision, digest] = "/member/digest/2"

	walkPage = 64
)

// digest is what a member's database holds at a revision.
type digest struct {
	Sum checksum `cbor:"1,keyasint"`
	// Flawed says that the member's tally, or a value's own check, contradicts the database.
	Flawed bool `cbor:"2,keyasint,omitempty"`
	// Copied says that it came from another member, with any flaw of that one's. Neither kind outvotes anybody.
	Copied bool `cbor:"3,keyasint,omitempty"`
	// Reached is the member's newest revision. A database that has missed changes agrees with the others up to its own.
	Reached store.Revision `cbor:"4,keyasint,omitempty"`
	// Due is the sum that its tally expects.
	Due checksum `cbor:"5,keyasint,omitempty"`
}

func (d digest) confirmedBy(other digest) bool {
	return d.Sum == other.Sum && !d.Flawed && !other.Flawed && (!d.Copied || !other.Copied)
}

func (l *rootLog) answerDigest(ctx context.Context, rev store.Revision) (digest, error) {
	if r, runs := l.running().(*raftServer); runs {
		return r.digest(ctx, rev)
	}
	return digest{}, errStopped
}

func (r *raftServer) digest(ctx context.Context, rev store.Revision) (digest, error) {
	if rev <= 0 {
		return digest{}, errors.New("no such revision")
	}
	// The member that asks may have applied the revision a moment sooner.
	for asked := time.Now(); store.Revision(r.KV().Rev()) < rev && time.Since(asked) < quickPatience+r.log.pace().commit() && ctx.Err() == nil; {
		clock.Pause(ctx, time.Millisecond)
	}
	found, began := digest{}, time.Now()
	if err := r.walk(ctx, rev, func(kv *mvccpb.KeyValue) {
		found.Sum ^= checksumOf(kv)
		found.Flawed = found.Flawed || r.log.intact != nil && !r.log.intact(store.Entry{Key: string(kv.Key), Value: kv.Value})
	}); err != nil {
		return digest{}, err
	}
	r.reading.Store(int64(time.Since(began)))
	if !r.tally.await(ctx, rev, r.log.pace().patience()) {
		return digest{}, errors.New("the tally has not reached that revision")
	}
	found.Due, found.Copied, found.Reached = r.tally.due(rev, found.Sum), r.tally.isCopied(r.Backend()), store.Revision(r.KV().Rev())
	found.Flawed = found.Flawed || found.Due != found.Sum
	return found, nil
}

// walk visits every key as of a revision, and ends before etcd closes its database. After an error, visit may still run.
func (r *raftServer) walk(ctx context.Context, rev store.Revision, visit func(*mvccpb.KeyValue)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan error, 1)
	r.GoAttach(func() { done <- r.readPages(ctx, rev, visit) })
	select {
	case err := <-done:
		return err
	case <-r.StoppingNotify():
		return errStopped
	case <-ctx.Done():
		return ctx.Err()
	}
}

// readPages reads a page at a time, so that no write waits for it.
func (r *raftServer) readPages(ctx context.Context, rev store.Revision, visit func(*mvccpb.KeyValue)) error {
	for from := []byte{0}; ; {
		page, err := r.KV().Range(ctx, from, []byte{}, mvcc.RangeOptions{Rev: int64(rev), Limit: walkPage})
		if err != nil {
			return err
		}
		for _, kv := range page.KVs {
			visit(kv)
		}
		if len(page.KVs) < walkPage {
			return nil
		}
		// A damaged key must not lead back.
		next := append(slices.Clone(page.KVs[walkPage-1].Key), 0)
		if slices.Compare(next, from) <= 0 {
			return nil
		}
		from = next
	}
}
