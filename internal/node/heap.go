package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"stayline/internal/clock"
)

const (
	paceEvery = 5 * time.Second
	// The least room that a heap has to grow between collections. etcd makes garbage quickly, and a collection
	// of its index takes every core from the audio for a moment.
	serverHeadroom = 48 << 20
	memberHeadroom = 384 << 20
)

// paceCollector sets how far the heap may grow, unless the operator has set GOGC. The collector would let it
// double, but the directory makes no garbage and has no pointers to scan, so it needs no room.
func (n *node) paceCollector(ctx context.Context) error {
	least := serverHeadroom
	if n.cfg.Member {
		least = memberHeadroom
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for last := 0; os.Getenv("GOGC") == "" && clock.Pause(ctx, paceEvery); {
		metrics.Read(live)
		if percent := gcPercent(int(live[0].Value.Uint64()), n.provisioning.Current().Table().Size(), least); percent != last {
			last = percent
			debug.SetGCPercent(percent)
		}
	}
	return nil
}

// gcPercent goes in steps of ten, because each change stops the world.
func gcPercent(live, directory, leastHeadroom int) int {
	percent := 100 * max(live-directory, leastHeadroom) / max(live, 1)
	return min(max(percent/10*10, 10), 300)
}
