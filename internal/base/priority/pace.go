package priority

import (
	"sync/atomic"
	"time"

	"stayline/internal/base/clock"
)

// Waking a thread and writing to a socket cost the same for one message as for twenty. journal/pacing.md has the gain.
const (
	// Beat is how often a busy goroutine takes a batch.
	Beat      = 2 * time.Millisecond
	paceBurst = 50
)

var rushUntil atomic.Pointer[time.Time]

// Pace lets a busy goroutine's work gather into batches: it takes one each Beat, beyond a burst. A quiet one never waits.
// The zero value is ready, and is for one goroutine.
type Pace struct{ spentUntil time.Time }

// Wait is called before each batch is taken. All of a process's waits end on the same beats, and so share a wake-up.
func (p *Pace) Wait() {
	now := time.Now()
	if earliest := now.Add(-paceBurst * Beat); p.spentUntil.Before(earliest) {
		p.spentUntil = earliest
	}
	if p.spentUntil = p.spentUntil.Add(Beat); !p.spentUntil.After(now) {
		return
	}
	var wait time.Duration
	if !Rushing() {
		wait = clock.UntilBeat(Beat)
	}
	p.spentUntil = now.Add(wait)
	time.Sleep(wait)
}

// Rushing reports whether a Rush lasts.
func Rushing() bool {
	until := rushUntil.Load()
	return until != nil && time.Until(*until) > 0
}

// Rush lifts every wait for a beat in the process for a time.
func Rush(d time.Duration) { rushUntil.Store(new(time.Now().Add(d))) }
