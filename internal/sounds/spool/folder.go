package spool

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"stayline/internal/sounds"
	"stayline/internal/sounds/disk"
)

const syncEvery = time.Second

var errWriting = errors.New("the server's own disk is busy")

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
		f := s.fileOf(id)
		f.left, f.stored = true, true
	}
	return err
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

// chunks returns all of a file's. Those that have left memory since it was pending are on the disk.
func (s *Spool) chunks(ctx context.Context, p pending) (stored []sounds.Chunk, err error) {
	s.mu.Lock()
	f := s.files[p.id]
	hangs := f == nil || f.writing
	s.mu.Unlock()
	if hangs {
		return nil, errWriting
	} else if p.was.stored {
		stored, err = s.folder.Load().Chunks(ctx, p.id)
	}
	return sounds.InOrder(append(stored, p.was.held...)), err
}

func (s *Spool) wakeWriter() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// write does the work on the disk, and ends with what is left of that when ctx does. What fails stays in memory, and is tried again.
func (s *Spool) write(ctx context.Context) {
	ticker := time.NewTicker(syncEvery)
	defer ticker.Stop()
	failed := map[sounds.ID]bool{}
	for last := false; !last; {
		var syncs bool
		select {
		case <-s.wake:
		case <-ticker.C:
			syncs = true
		case <-ctx.Done():
			syncs, last = true, true
		}
		s.mu.Lock()
		unwritten, removed := s.unwritten, s.removed
		s.unwritten, s.removed = map[sounds.ID]bool{}, map[sounds.ID]disk.Fate{}
		s.mu.Unlock()
		if syncs {
			maps.Copy(unwritten, failed)
			clear(failed)
		}
		if folder := s.folder.Load(); folder != nil {
			for id, fate := range removed {
				s.warnOf(folder.RemoveChunks(id, fate))
			}
		}
		for id := range unwritten {
			if !failed[id] && !s.flush(id) {
				failed[id] = true
			}
		}
		if syncs {
			s.sync()
		}
	}
}

// flush reports whether the disk has taken what a file held.
func (s *Spool) flush(id sounds.ID) bool {
	s.mu.Lock()
	f := s.files[id]
	if _, stale := s.removed[id]; f == nil || stale {
		s.mu.Unlock()
		return f == nil
	}
	held := slices.Clone(f.held)
	f.writing = true
	s.mu.Unlock()
	folder, err := s.open()
	written := 0
	for err == nil && written < len(held) {
		if err = folder.Append(context.Background(), id, held[written]); err == nil {
			written++
		}
	}
	s.warnOf(err)
	s.mu.Lock()
	defer s.mu.Unlock()
	f.writing, f.stored = false, f.stored || written > 0
	s.release(f, min(written, len(f.held)))
	return err == nil
}

// sync also notes which ledger the folder's sound is for. One that has gone back does not take its place.
func (s *Spool) sync() {
	folder := s.folder.Load()
	if folder == nil {
		return
	}
	s.warnOf(folder.SyncChunks(func() bool { return true }))
	s.mu.Lock()
	empty := len(s.files) == 0
	s.mu.Unlock()
	if now, noted := s.history.Load(), folder.History(); empty && noted != (disk.History{}) {
		s.warnOf(folder.SetHistory(disk.History{}))
	} else if !empty && now != nil && *now != noted && now.Continues(noted) {
		s.warnOf(folder.SetHistory(*now))
	}
	if folder.HasAside() {
		s.Troubles.Raise(sounds.SetAside, fmt.Sprintf("%s has sound that the store no longer knew after a force or a restore", folder.AsideDir()))
	}
}

func (s *Spool) warnOf(err error) {
	if err != nil {
		s.seldom.Do(func() {
			s.Log.Warn("sound that waits for the members cannot be kept on this server's disk, and is held in memory", "error", err)
		})
	}
}
