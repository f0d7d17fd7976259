package delivery

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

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
		d := &deliverer{Config: Config{Recordings: store}, seals: semaphore.NewWeighted(sealsAtOnce)}
		d.Mailboxes.Files = store
		ended := func(chunks []sounds.Chunk) bool { whole = len(chunks) > 30; return whole }
		if _, err := d.seal(t.Context(), material{join: func([]sounds.Chunk) []byte { return nil }, ended: ended}); err != nil || !whole {
			t.Errorf("it was finished after %v: %v", time.Since(store.since), err)
		}
	})
}

// backlog gets the only chunk of its second part once the first has 30.
type backlog struct{ trickle }

func (b backlog) Chunks(ctx context.Context, id sounds.ID) ([]sounds.Chunk, error) {
	chunks, err := b.trickle.Chunks(ctx, id)
	if id.Part > 0 {
		return chunks[:len(chunks)/30], err
	}
	for offset := range int64(1000) { // These were stored long ago.
		chunks = append(chunks, sounds.Chunk{Offset: -1 - offset})
	}
	if time.Since(b.since) < 5*time.Second { // Another member has answered too.
		chunks = append(chunks, chunks...)
	}
	return chunks, err
}

func TestARecordingIsNotFinishedWhileAnEarlierPartStillArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, whole := backlog{trickle{since: time.Now()}}, false
		d := &deliverer{Config: Config{Recordings: store}, seals: semaphore.NewWeighted(sealsAtOnce), longSeals: make(chan struct{}, 1)}
		d.Mailboxes.Files = store
		last := material{id: sounds.ID{Part: 1}, earlier: []sounds.ID{{}}, join: func([]sounds.Chunk) []byte { return nil }}
		last.ended = func(chunks []sounds.Chunk) bool { whole = len(chunks) > 0; return whole }
		if _, err := d.seal(t.Context(), last); err != nil || !whole {
			t.Errorf("it was finished after %v: %v", time.Since(store.since), err)
		}
	})
}
