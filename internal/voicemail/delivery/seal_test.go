package delivery

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"stayline/internal/sounds"
)

// slowLink carries the chunks of two long recordings in time.
type slowLink struct {
	Recordings
	reading atomic.Int32
}

func (l *slowLink) Chunks(context.Context, sounds.ID) ([]sounds.Chunk, error) {
	l.reading.Add(1)
	defer l.reading.Add(-1)
	if time.Sleep(time.Second); l.reading.Load() > 2 {
		return nil, context.DeadlineExceeded
	}
	return nil, nil
}

func TestLongRecordingsThatEndTogetherAreFinishedOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &deliverer{Config: Config{Recordings: &slowLink{}}, seals: semaphore.NewWeighted(sealsAtOnce), longSeals: make(chan struct{}, longAtOnce)}
		var all sync.WaitGroup
		for range 8 {
			all.Go(func() {
				if _, err := d.seal(t.Context(), material{join: sounds.Join, length: 2 * longTime}); err != nil {
					t.Error(err)
				}
			})
		}
		all.Wait()
	})
}
