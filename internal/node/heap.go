package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"stayline/internal/base/clock"
)

const (
	paceEvery = 2 * time.Second
	// The least room that a heap has to grow between collections. etcd makes garbage quickly, and a collection
	// of its index takes every core from the audio for a moment.
	serverHeadroom = 48 << 20
	memberHeadroom = 384 << 20
)

// heap is in bytes.
type heap struct {
	// live includes the stacks, as the collector's percentage does.
	live, directory int
	allocated       int // In the last paceEvery.
}

// paceCollector sets how far the heap may grow, unless the operator has set GOGC.
func (n *node) paceCollector(ctx context.Context) error {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	read := func(i int) int { return int(samples[i].Value.Uint64()) }
	for last, allocated := 0, 0; os.Getenv("GOGC") == "" && clock.Pause(ctx, paceEvery); allocated = read(2) {
		metrics.Read(samples)
		h := heap{live: read(0) + read(1), directory: n.provisioning.Current().Table().Size(), allocated: read(2) - allocated}
		if percent := h.gcPercent(n.cfg.Member); percent != last {
			last = percent
			debug.SetGCPercent(percent)
		}
	}
	return nil
}

// gcPercent lets a heap double, but for the directory, which makes no garbage and has no pointers to scan. A server
// takes no more of that room than lasts it paceEvery. It goes in steps of ten, because each change stops the world.
func (h heap) gcPercent(member bool) int {
	room := max(min(h.live-h.directory, h.allocated), serverHeadroom)
	if member {
		room = max(h.live-h.directory, memberHeadroom)
	}
	return min(max(100*room/max(h.live, 1)/10*10, 10), 300)
}
