package etcd

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"stayline/internal/base/clock"
	"stayline/internal/store"
)

const (
	rewatchPause = 50 * time.Millisecond
	listPage     = 4096
)

// ErrCompacted says that the store no longer holds the changes asked for.
var ErrCompacted = errors.New("the store has compacted that revision")

// Mirror implements store.Client.
func (c *Client) Mirror(ctx context.Context, prefix string, apply func(store.Revision, []store.Entry)) {
	var (
		known = map[string]struct{}{}
		at    store.Revision
	)
	report := func(rev store.Revision, changes []store.Entry) error {
		for _, change := range changes {
			if change.Deleted {
				delete(known, change.Key)
			} else {
				known[change.Key] = struct{}{}
			}
		}
		at = rev
		apply(rev, changes)
		return nil
	}
	for c.ctx.Err() == nil {
		if rev, entries, err := c.list(ctx, prefix); err == nil {
			_ = report(rev, difference(known, at, rev, entries))
			_ = c.follow(ctx, prefix, rev, report) // It ends with ctx, or at a gap.
		}
		if !clock.Pause(ctx, rewatchPause) {
			return
		}
	}
}

// difference returns the changes that lead from the keys known at one revision to the entries at a later one.
func difference(known map[string]struct{}, then, now store.Revision, entries []store.Entry) []store.Entry {
	gone := maps.Clone(known)
	entries = slices.DeleteFunc(entries, func(e store.Entry) bool {
		delete(gone, e.Key)
		return e.Rev <= then
	})
	for _, key := range slices.Sorted(maps.Keys(gone)) {
		entries = append(entries, store.Entry{Key: key, Rev: now, Deleted: true})
	}
	return entries
}

// list reads a prefix at one revision, a page at a time.
func (c *Client) list(ctx context.Context, prefix string) (at store.Revision, entries []store.Entry, err error) {
	query := store.Query{Key: prefix, Prefix: true, Limit: listPage}
	for {
		result := c.read(ctx, []store.Txn{{Reads: []store.Query{query}}}, at)[0]
		if result.Err != nil {
			return 0, nil, result.Err
		}
		if at == 0 {
			at = result.Rev
		}
		entries = append(entries, result.Pages[0].Entries...)
		if !result.Pages[0].More {
			return at, entries, nil
		}
		query.After = entries[len(entries)-1].Key
	}
}

// History implements store.Client.
func (c *Client) History(ctx context.Context, prefix string, from store.Revision, each func(store.Entry) error) error {
	if from == 0 {
		now, err := c.Do(ctx, store.Txn{})
		if err != nil {
			return err
		}
		from = now.Rev + 1
	}
	return c.follow(ctx, prefix, from-1, func(_ store.Revision, changes []store.Entry) error {
		for _, change := range changes {
			if err := each(change); err != nil {
				return err
			}
		}
		return nil
	})
}

// follow reports each change after a revision once, from whichever member tells of it first. Every member's
// stream is complete and in order, and never splits a revision, so skipping what is old merges them.
func (c *Client) follow(ctx context.Context, prefix string, after store.Revision, report func(store.Revision, []store.Entry) error) error {
	var (
		streams  sync.WaitGroup
		watched  = map[*link]bool{}
		messages = make(chan *pb.WatchResponse)
		cursor   atomic.Int64
	)
	defer streams.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cursor.Store(int64(after))
	for {
		links, changed := c.ranked()
		for _, l := range links {
			if !watched[l] {
				watched[l] = true
				streams.Go(func() { l.watch(ctx, prefix, &cursor, messages) })
			}
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-c.ctx.Done():
			return store.ErrClosed
		case <-changed:
		case message := <-messages:
			if err := advance(&cursor, message, report); err != nil {
				return err
			}
		}
	}
}

func advance(cursor *atomic.Int64, message *pb.WatchResponse, report func(store.Revision, []store.Entry) error) error {
	after := cursor.Load()
	if message.CompactRevision > after+1 {
		return fmt.Errorf("%w: %d was asked for, and the oldest is %d", ErrCompacted, after+1, message.CompactRevision)
	}
	if len(message.Events) == 0 && !message.Created && !message.Canceled {
		cursor.Store(max(after, message.Header.Revision)) // A progress report: nothing changed up to there.
	}
	var changes []store.Entry
	for _, event := range message.Events {
		if event.Kv.ModRevision > after {
			change := entry(event.Kv)
			change.Deleted = event.Type == mvccpb.Event_DELETE
			changes = append(changes, change)
		}
	}
	if changes == nil {
		return nil
	}
	rev := changes[len(changes)-1].Rev
	cursor.Store(int64(rev))
	return report(rev, changes)
}

// watch passes on one member's stream, and opens it again from the cursor whenever it breaks.
func (l *link) watch(ctx context.Context, prefix string, cursor *atomic.Int64, messages chan<- *pb.WatchResponse) {
	for l.ctx.Err() == nil {
		l.stream(ctx, &pb.WatchCreateRequest{
			Key: []byte(max(prefix, "\x00")), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix)),
			StartRevision: cursor.Load() + 1, ProgressNotify: true,
		}, messages)
		if !clock.Pause(ctx, rewatchPause) {
			return
		}
	}
}

func (l *link) stream(ctx context.Context, request *pb.WatchCreateRequest, messages chan<- *pb.WatchResponse) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewWatchClient(l.conn).Watch(ctx)
	if err != nil || stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}) != nil {
		return
	}
	for {
		message, err := stream.Recv()
		if err != nil {
			return
		}
		select {
		case messages <- message:
		case <-ctx.Done():
		}
		if message.Canceled {
			return
		}
	}
}
