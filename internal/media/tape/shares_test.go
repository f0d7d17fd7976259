package tape

import (
	"context"
	"log/slog"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/media"
)

type farStore struct{ store }

func (s *farStore) Put(ctx context.Context, chunk media.Chunk) error {
	time.Sleep(40 * time.Millisecond)
	return s.store.Put(ctx, chunk)
}

func TestEveryRecordingGrowsSoonAfterTheStoreIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls, seconds = 400, 20
		var s farStore
		s.full.Store(true)
		r := NewRecorder(t.Context(), &s, slog.New(slog.DiscardHandler))
		for second := range int64(seconds) {
			for call := range calls {
				r.store(media.Chunk{File: strconv.Itoa(call), Offset: second, Audio: []byte{1}}, func(error) {})
			}
			time.Sleep(time.Second)
		}
		r.store(media.Chunk{File: "late", Audio: []byte{1}}, func(error) {})
		time.Sleep(time.Second)
		s.full.Store(false)
		time.Sleep(media.StoreTime / 2)
		s.mu.Lock()
		grew := slices.ContainsFunc(s.chunks, func(c media.Chunk) bool { return c.File == "late" })
		s.mu.Unlock()
		if r.Wait(); !grew || len(s.chunks) != calls*seconds+1 {
			t.Errorf("the last recording grew in time: %v; %d chunks are stored", grew, len(s.chunks))
		}
	})
}
