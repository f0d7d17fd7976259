package tape

import (
	"context"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"

	"stayline/internal/media"
)

// sharePlaces lets a recording's other chunks pass one that keeps failing.
const sharePlaces = 2

// shares bounds each recording's places in the line for the store, so that all grow while a backlog is sent. Members finish
// a recording that does not grow.
type shares struct {
	mu sync.Mutex
	of map[string]*share
}

type share struct {
	places *semaphore.Weighted
	users  int
}

// hold waits for places of the chunk's recording, and keeps them during work. An end mark needs all, so that it does not pass
// the sound from before a pause.
func (s *shares) hold(ctx context.Context, chunk media.Chunk, work func() error) error {
	name, _, _ := strings.Cut(chunk.File, ".") // Its parts keep their order.
	s.mu.Lock()
	own := s.of[name]
	if own == nil {
		own = &share{places: semaphore.NewWeighted(sharePlaces)}
		s.of[name] = own
	}
	own.users++
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if own.users--; own.users == 0 {
			delete(s.of, name)
		}
	}()
	places := int64(1)
	if len(chunk.Audio) == 0 {
		places = sharePlaces
	}
	if err := own.places.Acquire(ctx, places); err != nil {
		return err
	}
	defer own.places.Release(places)
	return work()
}
