package member

import (
	"context"
	"fmt"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/store"
	"stayline/internal/store/etcd"
)

// returnTime is how long after a force the former members are expected back.
const returnTime = 10 * time.Minute

func expected(forced cluster.Forced) []cluster.Member {
	if clock.Now().Sub(forced.At).Abs() > returnTime {
		return nil
	}
	return forced.Former
}

// noteForce returns the write that names the members which a force leaves behind.
func (r *raftServer) noteForce(ctx context.Context, listed []cluster.Member) ([]store.Op, error) {
	if reached, err := readOwn[level.Level](ctx, r, cluster.LevelKey); err != nil || reached < level.Three {
		return nil, err
	}
	earlier, err := readOwn[cluster.Forced](ctx, r, cluster.ForcedKey)
	former := slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(listed, expected(earlier))), byName))
	return []store.Op{{Key: cluster.ForcedKey, Value: codec.Encode(cluster.Forced{At: clock.Now(), Former: former})}}, err
}

// CheckReturned fails while a member that a force left behind is expected, and may hold call records that the others lack.
func CheckReturned(ctx context.Context, client *etcd.Client, forced cluster.Forced) error {
	current, err := readRoster(ctx, client)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, leastPatience+greetPatience)
	defer cancel()
	for _, former := range expected(forced) {
		if current.retired[former.Name] {
			continue
		}
		if !current.lists(former.Name) {
			return fmt.Errorf("%s is expected back until %s", former.Name, forced.At.Add(returnTime).UTC().Format(time.RFC3339))
		}
		if merging, err := askMerging.Call(ctx, client.Probe(), former.Endpoint, struct{}{}); merging || err != nil {
			return fmt.Errorf("%s has not merged back its call records yet", former.Name)
		}
	}
	return nil
}
