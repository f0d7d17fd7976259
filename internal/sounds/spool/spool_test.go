package spool

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/media"
	"stayline/internal/media/packet"
	"stayline/internal/media/tape"
	"stayline/internal/sounds"
)

// members take chunks unless they hang or refuse.
type members struct {
	media.Files
	hung, refusing atomic.Bool
	dir            string

	mu      sync.Mutex
	puts    int
	chunks  map[string][]sounds.Chunk
	awaited []ident.CallID
}

func (m *members) Put(ctx context.Context, chunk media.Chunk) error {
	if m.hung.Load() {
		clock.Pause(ctx, 5*time.Second)
		return context.DeadlineExceeded
	} else if m.refusing.Load() {
		return errors.New("refused")
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.puts, m.chunks[chunk.File] = m.puts+1, append(m.chunks[chunk.File], sounds.ChunkOf(chunk))
	return nil
}

func (m *members) awaits() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.awaited)
}

// server starts a spool and a recorder, which the function stops.
func (m *members) server(t *testing.T) (*tape.Recorder, func()) {
	log := slog.New(slog.DiscardHandler)
	s := Start(Config{Dir: m.dir, KeepFree: 1, Put: m.Put, Takes: func() bool { return !m.hung.Load() }, Log: log, Announce: func(_ context.Context, calls []ident.CallID) error {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.awaited = calls
		return nil
	}})
	ctx, cancel := context.WithCancel(t.Context())
	recorder := tape.NewRecorder(ctx, m, log)
	recorder.Spool = s
	return recorder, func() {
		cancel()
		recorder.Wait()
		s.Close()
	}
}

func fileOf(call int) string { return fmt.Sprintf("%024x-0", call) }

// talk records so many calls, in each of which the caller speaks.
func talk(r *tape.Recorder, calls int, length time.Duration) {
	const step = 100 * time.Millisecond
	var all []*tape.Conversation
	for call := range calls {
		all = append(all, r.Converse(&media.Spec{Track: media.Track{File: fileOf(call), From: media.InstantOf(clock.Now())}}, 1))
	}
	for i := range int(length / step) {
		time.Sleep(step)
		for _, c := range all {
			c.Said(append(packet.NewRTP(nil, media.TypePCMU, false, uint16(i), uint32(i*800), 1), make([]byte, 800)...))
		}
	}
	for _, c := range all {
		c.Stop()
	}
}

func (m *members) expectWhole(t *testing.T, calls int, length time.Duration) {
	t.Helper()
	m.mu.Lock()
	defer m.mu.Unlock()
	for call := range calls {
		said := 0
		for _, chunk := range sounds.InOrder(m.chunks[fileOf(call)]) {
			said += len(chunk.Audio) / media.Channels
		}
		if got := time.Duration(said) * time.Second / media.SampleRate; got != length {
			t.Fatalf("call %d has %v of %v", call, got, length)
		}
	}
	if left, _ := filepath.Glob(filepath.Join(m.dir, "chunks", "*")); len(left)+len(m.awaited) > 0 {
		t.Errorf("%d files are left, and %d calls are awaited", len(left), len(m.awaited))
	}
}

func withHungMembers(t *testing.T, test func(*testing.T, *members)) {
	m := &members{dir: filepath.Join(t.TempDir(), "unsent"), chunks: map[string][]sounds.Chunk{}}
	m.hung.Store(true)
	synctest.Test(t, func(t *testing.T) { test(t, m) })
}

func TestSoundThatWaitsOutlastsItsServersStop(t *testing.T) {
	withHungMembers(t, func(t *testing.T, m *members) {
		recorder, stop := m.server(t)
		talk(recorder, 3, 4*time.Second)
		if stop(); m.awaits() != 3 {
			t.Errorf("the members wait for %d calls", m.awaits())
		}
		_, stop = m.server(t)
		defer stop()
		time.Sleep(time.Hour)
		m.hung.Store(false)
		time.Sleep(time.Minute)
		m.expectWhole(t, 3, 4*time.Second)
	})
}

func TestSoundThatTheRecorderDeliversItselfIsNotSentAgain(t *testing.T) {
	withHungMembers(t, func(t *testing.T, m *members) {
		recorder, stop := m.server(t)
		defer stop()
		talk(recorder, 1, 4*time.Second)
		m.hung.Store(false)
		time.Sleep(time.Minute)
		if m.expectWhole(t, 1, 4*time.Second); m.puts != len(sounds.InOrder(m.chunks[fileOf(0)]))+1 {
			t.Errorf("%d puts for fewer chunks and an end mark", m.puts)
		}
	})
}

func TestAFileThatWorkingMembersRefuseIsGivenUp(t *testing.T) {
	withHungMembers(t, func(t *testing.T, m *members) {
		recorder, stop := m.server(t)
		talk(recorder, 1, 2*time.Second)
		stop()
		m.refusing.Store(true)
		m.hung.Store(false)
		_, stop = m.server(t)
		defer stop()
		time.Sleep(sounds.WaitingLasts)
		m.expectWhole(t, 0, 0)
	})
}
