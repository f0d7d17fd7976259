package owner

import (
	"time"

	"stayline/internal/call"
)

// progress knows how far a call is behind its events. It counts them off in batches, so that an inbox which is never empty
// puts no timer off for good.
type progress struct {
	takenUntil time.Time // The call has had all events that came before it.
	batchAt    time.Time
	batchLeft  int        // How many of the events that waited at batchAt still do.
	last       call.Event // That of the last step, which was taken at lastAt.
	lastAt     time.Time
}

// take notes that the call gets an event while others wait. It returns at most how long those have.
func (b *progress) take(event call.Event, waiting int, now time.Time) time.Duration {
	if b.batchLeft > 0 && !jumpsQueue(event) {
		if b.batchLeft--; b.batchLeft == 0 {
			b.takenUntil = b.batchAt
		}
	}
	if waiting == 0 {
		*b = progress{takenUntil: now}
	} else if b.batchLeft == 0 {
		b.batchAt, b.batchLeft = now, waiting
	}
	b.last, b.lastAt = event, now
	return now.Sub(b.takenUntil)
}

func jumpsQueue(event call.Event) bool {
	switch event.(type) {
	case call.Counted, call.Committed, call.NoteRefused, call.Resumed:
		return true
	}
	return false
}
