// Package spool keeps on a server's disk the sound that the members are slow to take. Its recorder goes on offering each chunk
// from memory. What that has no room for, gives up or still has when its server stops, the spool sends itself, after a restart too.
//
// A chunk that comes late may miss its file even though the members take it. So the spool deletes sound only for a receipt:
// a member has seen it in the stored file or merged it into that, or the file has been deleted on purpose.
package spool

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"stayline/internal/base/chore"
	"stayline/internal/base/ident"
	"stayline/internal/base/trouble"
	"stayline/internal/media"
	"stayline/internal/sounds"
	"stayline/internal/sounds/disk"
)

const (
	roundEvery = 250 * time.Millisecond
	// maxHeld bounds the bytes that wait for the server's own disk. A recorder's chunks are shared with it, and not copied.
	maxHeld = 256 << 20
	// closePatience bounds the wait for that disk when the server stops.
	closePatience = 2 * time.Second
)

// Cluster is the rest of it, as a spool sees it. Its methods block.
type Cluster interface {
	// Put offers a chunk to the members, and Takes reports whether a majority of them take new sound.
	Put(context.Context, media.Chunk) error
	Takes() bool
	// Announce tells the members whose sound waits here.
	Announce(context.Context, []ident.CallID) error
	Stage(context.Context, sounds.ID) (sounds.Stage, error)
	// Merge returns nil once the chunks are part of a stored file.
	Merge(context.Context, sounds.ID, []sounds.Chunk) error
	History(context.Context) (disk.History, error)
}

// Config is what a Spool needs.
type Config struct {
	Dir      string
	KeepFree int64 // In bytes; 0 for the default.
	Cluster  Cluster
	Troubles *trouble.Board
	Log      *slog.Logger
}

// Spool implements media.Spool. One goroutine changes its disk, so that a disk which hangs holds up nobody else.
type Spool struct {
	Config
	wake    chan struct{}
	folder  atomic.Pointer[disk.Folder]
	history atomic.Pointer[disk.History] // The ledger's, when it was last read.
	seldom  rate.Sometimes
	stop    context.CancelFunc
	tasks   sync.WaitGroup

	mu        sync.Mutex
	files     map[sounds.ID]*file
	heldBytes int
	// What the disk has still to do.
	unwritten map[sounds.ID]bool
	removed   map[sounds.ID]disk.Fate
}

// file is the state of one part of a recording.
type file struct {
	// kept counts its chunks, and offered those that a recorder still offers.
	kept, offered int
	// held has those that are not on the disk. stored says that others are, and writing that the disk has one in hand.
	held            []sounds.Chunk
	stored, writing bool
	// left says that the members have not taken some chunk.
	left  bool
	stage sounds.Stage
	// open says that the members have taken all of it under its draft, or never will.
	open bool
	progress
}

var _ media.Spool = (*Spool)(nil)

// Start runs a Spool until Close.
func Start(cfg Config) *Spool {
	s := &Spool{Config: cfg, wake: make(chan struct{}, 1), files: map[sounds.ID]*file{}, unwritten: map[sounds.ID]bool{}, removed: map[sounds.ID]disk.Fate{}}
	s.seldom.Interval = time.Minute
	var ctx context.Context
	ctx, s.stop = context.WithCancel(context.Background())
	s.tasks.Go(func() {
		if err := s.recall(); err != nil {
			s.Log.Warn("the sound that waited on this server cannot be read", "error", err)
		}
		for _, task := range []chore.Chore{
			{Name: "sounds_spool", Every: roundEvery, Do: (&sender{Spool: s, window: 1}).round},
			{Name: "sounds_spool_merge", Every: roundEvery, Do: s.merge},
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

func (s *Spool) fileOf(id sounds.ID) *file {
	s.files[id] = cmp.Or(s.files[id], &file{})
	return s.files[id]
}

// Keep implements media.Spool.
func (s *Spool) Keep(chunk media.Chunk) (release func(left bool)) {
	id, valid := sounds.ParseID(chunk.File)
	if !valid || len(chunk.Audio) == 0 || !sounds.ChunkOf(chunk).Fits() { // Without its end mark a recording is only finished later.
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.heldBytes+len(chunk.Audio) > maxHeld {
		return nil
	}
	f := s.fileOf(id)
	f.kept, f.offered, f.held, f.open, f.lookAt = f.kept+1, f.offered+1, append(f.held, sounds.ChunkOf(chunk)), false, time.Time{}
	s.heldBytes, s.unwritten[id] = s.heldBytes+len(chunk.Audio), true
	s.wakeWriter()
	return func(left bool) {
		s.mu.Lock()
		defer s.mu.Unlock()
		f.offered, f.left = f.offered-1, f.left || left
	}
}

// Calls returns those whose sound the members still need from this server, in order.
func (s *Spool) Calls() (calls []ident.CallID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, f := range s.files {
		if !f.open {
			calls = append(calls, id.Call)
		}
	}
	slices.Sort(calls)
	return slices.Compact(calls)
}

// pending is a file as it was when some work on it began.
type pending struct {
	id  sounds.ID
	was file
}

// due returns the files that no recorder is offering, and whose time has come.
func (s *Spool) due(wanted func(*file) bool) (all []pending) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, f := range s.files {
		if f.offered == 0 && !time.Now().Before(f.lookAt) && wanted(f) {
			all = append(all, pending{id, *f})
		}
	}
	return all
}

// conclude takes the outcome of work on a file, unless that has been given more chunks since.
func (s *Spool) conclude(p pending, change func(*file)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.files[p.id]; f != nil && f.kept == p.was.kept {
		change(f)
	}
}

// remove is for a receipt. The file is forgotten even while the disk hangs. If it stays there, it gets another after a restart.
func (s *Spool) remove(p pending, fate disk.Fate) {
	s.conclude(p, func(f *file) {
		s.release(f, len(f.held))
		delete(s.files, p.id)
		s.removed[p.id] = fate
		s.wakeWriter()
	})
}

// release needs mu. It lets go of the first chunks that a file holds.
func (s *Spool) release(f *file, count int) {
	for _, chunk := range f.held[:count] {
		s.heldBytes -= len(chunk.Audio)
	}
	f.held = slices.Clone(f.held[count:])
}
