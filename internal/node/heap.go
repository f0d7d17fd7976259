package node

import (
	"context"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/priority"
	"stayline/internal/cluster"
)

// A takeover allocates much in a moment. Left to itself, the runtime would start a collection just then, and make whoever
// allocates help with it, the audio's threads included. So the node starts its collections itself, never soon after a
// fence, and keeps the runtime's own limit a reserve further off.
const (
	weighEvery = 50 * time.Millisecond
	paceEvery  = 2 * time.Second
	// The least room that a heap has to grow between collections. etcd makes garbage quickly, and a collection
	// of its index takes every core from the audio for a moment.
	serverHeadroom = 48 << 20
	memberHeadroom = 384 << 20
	reserve        = 256 << 20
	// A collection is put off for between once and twice putOff, so that nodes which share a machine do not all make up for it at once.
	putOff = 1500 * time.Millisecond
)

// heap is in bytes.
type heap struct {
	// live includes the stacks, as the collector's percentage does.
	live, directory int
	allocated       int // In the last paceEvery.
	garbage         int // Allocated since the last collection.
}

// collector decides when the heap is collected.
type collector struct {
	member  bool
	percent int       // The runtime's own limit; 0 until it is set.
	changes int       // See changesIn.
	calmAt  time.Time // No collection starts before then.
}

// paceCollector runs the collector, unless the operator has set GOGC.
func (n *node) paceCollector(ctx context.Context) error {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	read := func(i int) int { return int(samples[i].Value.Uint64()) }
	c := collector{member: n.cfg.Member}
	var h heap
	var cycles, allocatedAtCycle, allocatedAtPace int
	for look := time.Duration(0); os.Getenv("GOGC") == "" && clock.Beat(ctx, weighEvery); look += weighEvery {
		if metrics.Read(samples); read(3) != cycles {
			cycles, allocatedAtCycle = read(3), read(2)
		}
		h.live, h.garbage = read(0)+read(1), read(2)-allocatedAtCycle
		if look%paceEvery == 0 {
			h.directory, h.allocated, allocatedAtPace = n.provisioning.Current().Table().Size(), read(2)-allocatedAtPace, read(2)
		}
		calm := c.isCalm(n.view.Load(), time.Now())
		if c.adjust(h, calm) {
			n.stopTheWorld(func() { debug.SetGCPercent(c.percent) })
		}
		if c.isDue(h, calm) {
			n.stopTheWorld(runtime.GC)
		}
	}
	return nil
}

// stopTheWorld runs work for which a server's audio waits, and so would wait for each thread that a busy machine leaves without a core.
func (n *node) stopTheWorld(work func()) {
	if running := n.running.Load(); running != nil {
		priority.EscortAll(func() { running.relay.AllHands(work) })
	} else {
		work()
	}
}

func (c *collector) isCalm(view *cluster.View, now time.Time) bool {
	changes := changesIn(view)
	if changes > c.changes {
		c.calmAt = now.Add(putOff + rand.N(putOff))
	}
	c.changes = changes
	return !now.Before(c.calmAt)
}

// isDue does not wait for calm until the runtime's limit is near, since nothing would escort the runtime's own collection.
func (c *collector) isDue(h heap, calm bool) bool {
	return calm && h.garbage > c.room(h) || h.garbage > c.room(h)+reserve/2
}

// changesIn returns a number that rises with each fence, and each move of an address that was not planned.
func changesIn(view *cluster.View) (changes int) {
	if view == nil {
		return 0
	}
	for _, address := range view.Addresses {
		if !address.Planned {
			changes += int(address.Epoch) - 1
		}
	}
	for _, server := range view.Servers {
		if server.Fenced {
			changes++
		}
	}
	return changes
}

// room lets a heap double, but for the directory, which makes no garbage and has no pointers to scan. A server
// takes no more of that room than lasts it paceEvery.
func (c *collector) room(h heap) int {
	if c.member {
		return max(h.live-h.directory, memberHeadroom)
	}
	return max(min(h.live-h.directory, h.allocated), serverHeadroom)
}

// adjust reports whether the runtime's limit has to change. That stops the world, so it has some play, and waits for calm
// unless the heap could otherwise grow out of bounds.
func (c *collector) adjust(h heap, calm bool) bool {
	const leastLive = 16 << 20
	least := 100*(c.room(h)+reserve)/max(h.live, leastLive) + 1
	if c.percent != 0 && c.percent <= least*3/2 && (c.percent >= least || !calm) {
		return false
	}
	c.percent = least * 5 / 4
	return true
}
