// Package disk is one member's folder of sound: a file of chunks for each recording in progress, and the finished files.
//
// It shares a disk with the logs unless the operator gives it another. So it leaves them room, syncs little at a time, and
// bounds the goroutines that a hung disk can hold.
package disk

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"stayline/internal/base/durable"
	"stayline/internal/sounds"
)

const (
	// By default sound leaves a twentieth of the disk free, within these bounds. The least is well above what the logs and
	// the call records need.
	leastKeptFree, mostKeptFree = 512 << 20, 4 << 30
	// headroom lets the recordings in progress finish once new ones are refused.
	headroom = 256 << 20

	// The operations that may wait for the disk at once, and those of them that sync.
	maxOperations, maxSyncing = 64, 4
	// syncEvery bounds the bytes of one sync, behind which a log's may have to wait.
	syncEvery = 512 << 10
)

// ErrFull refuses a write.
var ErrFull = errors.New("the disk has no room for sound")

// Folder is safe for concurrent use.
type Folder struct {
	dir                 string
	keepFree            int64
	operations, syncing *semaphore.Weighted

	mu       sync.Mutex
	files    map[string]Copy // By name.
	version  uint64
	bytes    int64
	unsynced map[sounds.ID]bool
}

// Copy is the folder's knowledge of one file.
type Copy struct {
	// Damaged stays until a sound copy replaces it. It may be the last there is.
	Damaged bool
	written uint64 // The folder's version then.
}

// Open makes the folder or lists it. keepFree is in bytes, and 0 for the default.
func Open(dir string, keepFree int64) (*Folder, error) {
	f := &Folder{
		dir: dir, keepFree: keepFree, operations: semaphore.NewWeighted(maxOperations), syncing: semaphore.NewWeighted(maxSyncing),
		files: map[string]Copy{}, unsynced: map[sounds.ID]bool{},
	}
	if err := errors.Join(durable.MkdirAll(f.chunksDir(), 0o700), durable.MkdirAll(f.filesDir(), 0o700)); err != nil {
		return nil, err
	}
	return f, filepath.WalkDir(f.filesDir(), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if file, ok := sounds.ParseName(entry.Name()); ok && path == f.path(file) {
			f.files[file.Name()], f.bytes = Copy{}, f.bytes+int64(file.Samples)
		} else if strings.HasPrefix(entry.Name(), ".") { // A write that a crash cut short.
			return os.Remove(path)
		}
		return nil
	})
}

func (f *Folder) filesDir() string { return filepath.Join(f.dir, "files") }

func (f *Folder) path(file sounds.File) string {
	return filepath.Join(f.filesDir(), file.Sum[:2], file.Name())
}

// Version changes with what Files returns.
func (f *Folder) Version() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.version
}

// Files returns the copies by name.
func (f *Folder) Files() map[string]Copy {
	f.mu.Lock()
	defer f.mu.Unlock()
	return maps.Clone(f.files)
}

// Size returns how many files there are, and their bytes.
func (f *Folder) Size() (files int, bytes int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.files), f.bytes
}

// room returns how many more bytes may be written.
func (f *Folder) room() (int64, error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(f.dir, &stat); err != nil {
		return 0, err
	}
	keep := f.keepFree
	if keep == 0 {
		keep = min(max(int64(stat.Blocks)*stat.Bsize/20, leastKeptFree), mostKeptFree)
	}
	return int64(stat.Bavail)*stat.Bsize - keep, nil
}

func (f *Folder) fits(bytes int) error {
	room, err := f.room()
	if err == nil && room < int64(bytes) {
		return ErrFull
	}
	return err
}

// Probe tries the disk, and returns the bytes that new recordings may take. It blocks while the disk hangs.
func (f *Folder) Probe() (room int64, err error) {
	now := time.Now()
	room, err = f.room()
	return max(0, room-headroom), errors.Join(err, os.Chtimes(f.filesDir(), now, now), os.Chtimes(f.chunksDir(), now, now))
}

// Put returns once the file is durable.
func (f *Folder) Put(ctx context.Context, file sounds.File, audio []byte) error {
	if !file.Is(audio) {
		return fmt.Errorf("%s does not have its checksum", file.Name())
	}
	if err := f.syncing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.syncing.Release(1)
	if err := f.fits(len(audio)); err != nil {
		return err
	}
	if err := durable.MkdirAll(filepath.Dir(f.path(file)), 0o700); err != nil {
		return err
	}
	err := durable.Write(f.path(file), 0o600, func(to *os.File) error {
		for ; len(audio) > syncEvery; audio = audio[syncEvery:] {
			if _, err := to.Write(audio[:syncEvery]); err != nil {
				return err
			}
			if err := to.Sync(); err != nil {
				return err
			}
		}
		_, err := to.Write(audio)
		return err
	})
	if err == nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.set(file, &Copy{})
	}
	return err
}

// Get returns sounds.ErrMissing unless the folder has a sound copy.
func (f *Folder) Get(ctx context.Context, file sounds.File) ([]byte, error) {
	f.mu.Lock()
	was, held := f.files[file.Name()]
	f.mu.Unlock()
	if !held {
		return nil, sounds.ErrMissing
	}
	if err := f.operations.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer f.operations.Release(1)
	audio, err := os.ReadFile(f.path(file))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, unix.EIO) {
		return nil, err
	}
	sound := file.Is(audio)
	if sound == was.Damaged {
		f.replace(file, was, &Copy{Damaged: !sound})
	}
	if !sound {
		return nil, sounds.ErrMissing
	}
	return audio, nil
}

// Remove deletes a copy, unless it has been written again since Files returned it.
func (f *Folder) Remove(ctx context.Context, file sounds.File, was Copy) error {
	if err := f.syncing.Acquire(ctx, maxSyncing); err != nil { // No Put runs meanwhile.
		return err
	}
	defer f.syncing.Release(maxSyncing)
	if !f.replace(file, was, nil) {
		return nil
	}
	return removeIfThere(f.path(file))
}

func removeIfThere(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// replace changes what is known of a file, if that is still as it was.
func (f *Folder) replace(file sounds.File, was Copy, next *Copy) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if now, held := f.files[file.Name()]; !held || now != was {
		return false
	}
	f.set(file, next)
	return true
}

// set needs mu. It forgets the file for nil.
func (f *Folder) set(file sounds.File, next *Copy) {
	name := file.Name()
	if _, held := f.files[name]; held {
		f.bytes -= int64(file.Samples)
	}
	f.version++
	if delete(f.files, name); next != nil {
		f.files[name], f.bytes = Copy{next.Damaged, f.version}, f.bytes+int64(file.Samples)
	}
}
