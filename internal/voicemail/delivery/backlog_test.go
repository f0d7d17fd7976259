package delivery

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/sounds"
	"stayline/internal/sounds/client"
)

// trickle gains a chunk each second.
type trickle struct {
	*client.Client
	since time.Time
}

func (l trickle) Chunks(context.Context, sounds.ID) (chunks []sounds.Chunk, _ error) {
	for offset := range int64(time.Since(l.since) / time.Second) {
		chunks = append(chunks, sounds.Chunk{Offset: offset})
	}
	return chunks, nil
}

func (trickle) Save(context.Context, sounds.File, []byte) error { return nil }

func TestARecordingIsNotFinishedWhileItsSilenceStillArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, whole := trickle{since: time.Now()}, false
		d := &deliverer{Config: Config{Recordings: store}, seals: make(chan struct{}, sealsAtOnce)}
		d.Mailboxes.Files = store
		ended := func(chunks []sounds.Chunk) bool { whole = len(chunks) > 30; return whole }
		if _, err := d.seal(t.Context(), material{join: func([]sounds.Chunk) []byte { return nil }, ended: ended}); err != nil || !whole {
			t.Errorf("it was finished after %v: %v", time.Since(store.since), err)
		}
	})
}
