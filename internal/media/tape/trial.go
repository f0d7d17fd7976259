package tape

import (
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"stayline/internal/media"
)

// maxHeld is a minute of both channels.
const maxHeld = 60 * media.Channels * media.SampleRate

// trial is a Conversation's while its Track has a Retry. Members would delete chunks for which the ledger has no draft yet.
type trial struct {
	retry atomic.Int64 // The Track's; 0 once it runs.
	// Only the Conversation's goroutine uses these. The bytes count as the recorder's unstored ones.
	held  []media.Chunk
	bytes int64
}

// begin leaves the track as it will be once it runs.
func (t *trial) begin(track *media.Track) {
	t.retry.Store(int64(track.Retry))
	track.Paused, track.Retry = false, 0
}

// follow reports whether the next Track is the one that it has, or the running one.
func (t *trial) follow(running, next media.Track) bool {
	if next == running {
		t.retry.Store(0)
		return true
	}
	running.Paused, running.Retry = true, media.Instant(t.retry.Load())
	return next.Retry != 0 && next == running
}

// holdBack reports whether the trial lasts, and then keeps the chunks if its time has come. Otherwise it stores those that it kept.
func (c *Conversation) holdBack(chunks iter.Seq[media.Chunk]) bool {
	t := &c.trial
	retry := media.Instant(t.retry.Load())
	if retry == 0 {
		c.endTrial()
		return false
	}
	if time.Since(c.zero) < retry.Sub(c.track.From) {
		return true
	}
	for chunk := range chunks {
		if weight := int64(max(len(chunk.Audio), leastWeight)); t.bytes+weight <= maxHeld && c.recorder.unstored.TryAcquire(weight) {
			t.held, t.bytes = append(t.held, chunk), t.bytes+weight
		}
	}
	return true
}

// endTrial stores what it has kept if the Track runs, and reports that. Otherwise it drops it.
func (c *Conversation) endTrial() (runs bool) {
	t := &c.trial
	held, runs := t.held, t.retry.Load() == 0
	if len(held) == 0 {
		return runs
	}
	c.recorder.unstored.Release(t.bytes)
	if t.held, t.bytes = nil, 0; runs {
		c.store(slices.Values(held))
	}
	return runs
}
