package member

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"stayline/internal/base/clock"
	"stayline/internal/store"
)

// A node's mirrors, calls and caches belong to one history of the root. When the members give that history up, the
// node has to begin again.

const (
	// startsKey holds a random word for each of the last starts of a sole member, whose disk may have been old.
	startsKey  = "member/starts"
	keptStarts = 100

	checkHistoryEvery = 500 * time.Millisecond
)

// ErrParted says that the store no longer holds what a node has read from it.
var ErrParted = errors.New("the store has gone over to another history")

// noteStart makes what a sole member goes on to write distinguishable from any other continuation of its disk.
func (r *raftServer) noteStart(ctx context.Context) error {
	ctx, cancel := r.log.patiently(ctx)
	defer cancel()
	found, err := r.Range(ctx, &pb.RangeRequest{Key: []byte(startsKey)})
	if err != nil {
		return err
	}
	starts := []string{rand.Text()}
	for _, kv := range found.Kvs {
		starts = append(starts, strings.Fields(string(kv.Value))...)
	}
	_, err = r.Put(ctx, &pb.PutRequest{Key: []byte(startsKey), Value: []byte(strings.Join(starts[:min(len(starts), keptStarts)], " "))})
	return err
}

// landmarks tell one history of the root from another.
type landmarks struct {
	rev           store.Revision
	forks, starts []string
}

func (now landmarks) continues(then landmarks) bool {
	return now.rev >= then.rev && (len(then.forks) == 0 || slices.Equal(now.forks, then.forks)) &&
		(len(then.starts) == 0 || slices.Contains(now.starts, then.starts[0]))
}

// AwaitParting returns ErrParted once the store's history does not continue the one that was first read.
func AwaitParting(ctx context.Context, client store.Client) error {
	for then := (landmarks{}); ; {
		if result, err := client.Do(ctx, store.Txn{Reads: []store.Query{{Key: store.ForkPrefix, Prefix: true}, {Key: startsKey}}}); err == nil {
			now := landmarks{rev: result.Rev}
			for _, entry := range result.Pages[0].Entries {
				now.forks = append(now.forks, entry.Key)
			}
			for _, entry := range result.Pages[1].Entries {
				now.starts = strings.Fields(string(entry.Value))
			}
			if !now.continues(then) {
				return ErrParted
			}
			then = now
		}
		if !clock.Pause(ctx, checkHistoryEvery) {
			return ctx.Err()
		}
	}
}
