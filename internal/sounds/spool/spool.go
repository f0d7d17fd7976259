// Package spool keeps on a server's disk the sound that the members are slow to take. Its recorder goes on offering each chunk
// from memory. What that has no room for, or still has when its server stops, the spool sends itself, after a restart too.
package spool

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"stayline/internal/base/chore"
	"stayline/internal/base/ident"
	"stayline/internal/media"
	"stayline/internal/sounds"
	"stayline/internal/sounds/disk"
)

const (
	roundEvery, syncEvery = 250 * time.Millisecond, time.Second
	// maxQueued bounds the chunks that wait for the server's own disk. That is five seconds of 1,600 recordings.
	maxQueued = 1 << 14
	// closePatience bounds the wait for that disk when the server stops.
	closePatience = 2 * time.Second
)

// Config is what a Spool needs.
type Config struct {
	Dir      string
	KeepFree int64 // In bytes; 0 for the default.
	// Put offers a chunk to the members, and Takes reports whether a majority of them take new sound.
	Put   func(context.Context, media.Chunk) error
	Takes func() bool
	// Announce tells the members whose sound waits here.
	Announce func(context.Context, []ident.CallID) error
	Log      *slog.Logger
}

// Spool implements media.Spool. One goroutine changes its disk, so that a disk which hangs holds up nobody else.
type Spool struct {
	Config
	work   chan func()
	folder atomic.Pointer[disk.Folder]
	seldom rate.Sometimes
	stop   context.CancelFunc
	tasks  sync.WaitGroup

	mu    sync.Mutex
	files map[sounds.ID]*file
}

// file is the state of one part of a recording.
type file struct {
	kept int // Counts its chunks.
	// offered counts those that a recorder still offers, and unwritten those that wait for the disk.
	offered, unwritten int
	// left says that some chunk is nowhere else.
	left     bool
	refusals int
}

var _ media.Spool = (*Spool)(nil)

// Start runs a Spool until Close.
func Start(cfg Config) *Spool {
	s := &Spool{Config: cfg, work: make(chan func(), maxQueued), files: map[sounds.ID]*file{}}
	s.seldom.Interval = time.Minute
	var ctx context.Context
	ctx, s.stop = context.WithCancel(context.Background())
	s.tasks.Go(func() {
		if err := s.recall(); err != nil {
			s.Log.Warn("the sound that waited on this server cannot be read", "error", err)
		}
		for _, task := range []chore.Chore{
			{Name: "sounds_spool", Every: roundEvery, Do: s.send},
			{Name: "sounds_spool_note", Every: roundEvery, Do: (&announcer{Spool: s}).round},
		} {
			s.tasks.Go(func() { task.Repeat(ctx, s.Log) })
		}
		s.write(ctx)
	})
	return s
}

// Close returns once what was kept is on the disk.
func (s *Spool) Close() {
	s.stop()
	stopped := make(chan struct{})
	go func() {
		s.tasks.Wait()
		close(stopped)
	}()
	select {
	case <-stopped:
	case <-time.After(closePatience):
	}
}

// recall takes up what the last process has left.
func (s *Spool) recall() error {
	if _, err := os.Stat(s.Dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	folder, err := s.open()
	if err != nil {
		return err
	}
	ids, err := folder.Recordings()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range ids {
		s.fileOf(id).left = true
	}
	return err
}

func (s *Spool) fileOf(id sounds.ID) *file {
	s.files[id] = cmp.Or(s.files[id], &file{})
	return s.files[id]
}

// Keep implements media.Spool.
func (s *Spool) Keep(chunk media.Chunk) (release func(left bool)) {
	id, valid := sounds.ParseID(chunk.File)
	if !valid || len(chunk.Audio) == 0 { // Without its end mark a recording is only finished later.
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.fileOf(id)
	release = func(left bool) {
		s.mu.Lock()
		defer s.mu.Unlock()
		f.offered, f.left = f.offered-1, f.left || left
	}
	write := func() {
		s.append(id, sounds.ChunkOf(chunk))
		s.mu.Lock()
		defer s.mu.Unlock()
		f.unwritten--
	}
	if !s.enqueue(write) {
		return nil
	}
	f.kept, f.offered, f.unwritten = f.kept+1, f.offered+1, f.unwritten+1
	return release
}

func (s *Spool) enqueue(work func()) bool {
	select {
	case s.work <- work:
		return true
	default:
		return false
	}
}

// Calls returns those whose sound waits, in order.
func (s *Spool) Calls() (calls []ident.CallID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id := range s.files {
		calls = append(calls, id.Call)
	}
	slices.Sort(calls)
	return slices.Compact(calls)
}

// write does the work on the disk in its order, and ends with what is queued when ctx does.
func (s *Spool) write(ctx context.Context) {
	ticker := time.NewTicker(syncEvery)
	defer ticker.Stop()
	for ctx.Err() == nil || len(s.work) > 0 {
		select {
		case work := <-s.work:
			work()
		case <-ticker.C:
			s.sync()
		case <-ctx.Done():
		}
	}
	s.sync()
}

func (s *Spool) append(id sounds.ID, chunk sounds.Chunk) {
	folder, err := s.open()
	if err == nil {
		err = folder.Append(context.Background(), id, chunk)
	}
	s.warnOf(err)
}

// open makes the folder when it is first needed.
func (s *Spool) open() (folder *disk.Folder, err error) {
	if folder = s.folder.Load(); folder == nil {
		if folder, err = disk.Open(s.Dir, s.KeepFree); err == nil {
			s.folder.Store(folder)
		}
	}
	return folder, err
}

func (s *Spool) sync() {
	if folder := s.folder.Load(); folder != nil {
		s.warnOf(folder.SyncChunks(func() bool { return true }))
	}
}

func (s *Spool) warnOf(err error) {
	if err != nil {
		s.seldom.Do(func() {
			s.Log.Warn("sound that waits for the members cannot be kept on this server's disk", "error", err)
		})
	}
}
