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
	"slices"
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
	statfs              func(string, *unix.Statfs_t) error
	operations, syncing *semaphore.Weighted

	mu       sync.Mutex
	files    map[string]Copy // By name.
	version  uint64
	bytes    int64
	unsynced map[sounds.ID]bool
	// appending has a channel for each Append under way, which is closed at its end.
	appending map[chan struct{}]sounds.ID
}

// Copy is the folder's knowledge of one file.
type Copy struct {
	// Damaged stays until a sound copy replaces it. It may be the last there is.
	Damaged bool
	spare   bool   // It lies in spareDir.
	written uint64 // The folder's version then.
}

// Open makes the folder or lists it. keepFree is in bytes, and 0 for the default.
func Open(dir string, keepFree int64) (*Folder, error) {
	f := &Folder{
		dir: dir, keepFree: keepFree, statfs: unix.Statfs, operations: semaphore.NewWeighted(maxOperations), syncing: semaphore.NewWeighted(maxSyncing),
		files: map[string]Copy{}, unsynced: map[sounds.ID]bool{}, appending: map[chan struct{}]sounds.ID{},
	}
	if err := errors.Join(durable.MkdirAll(f.chunksDir(), 0o700), durable.MkdirAll(f.filesDir(), 0o700)); err != nil {
		return nil, err
	}
	return f, filepath.WalkDir(f.filesDir(), func(path string, entry fs.DirEntry, err error) error {
		if isDamage(err) { // The files in it count as missing, and so are copied again.
			return nil
		} else if err != nil || entry.IsDir() {
			return err
		}
		file, ok := sounds.ParseName(entry.Name())
		switch {
		case ok && path == f.path(file, true):
			f.set(file, &Copy{spare: true})
		case ok && path == f.path(file, false):
			f.set(file, &Copy{})
		case strings.HasPrefix(entry.Name(), "."): // A write that a crash cut short.
			return f.dispose(path, Deleted)
		}
		return nil
	})
}

func (f *Folder) filesDir() string { return filepath.Join(f.dir, "files") }

// spareDir takes a file whose usual place is damaged, since a name with a damaged inode can be neither replaced nor
// removed. It sorts after the usual places.
const spareDir = "spare"

// isDamage reports whether an error says that what the disk held is gone, and not only out of reach.
func isDamage(err error) bool {
	return slices.ContainsFunc([]error{fs.ErrNotExist, unix.EIO, unix.EUCLEAN, unix.EBADMSG, unix.EISDIR, unix.ENOTDIR},
		func(kind error) bool { return errors.Is(err, kind) })
}

func (f *Folder) path(file sounds.File, spare bool) string {
	if spare {
		return filepath.Join(f.filesDir(), spareDir, file.Name())
	}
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

// room returns how many more bytes may be written, and how many are kept free beyond those.
func (f *Folder) room() (room, keep int64, _ error) {
	var stat unix.Statfs_t
	if err := f.statfs(f.dir, &stat); err != nil {
		return 0, 0, err
	}
	if keep = f.keepFree; keep == 0 {
		keep = min(max(int64(stat.Blocks)*stat.Bsize/20, leastKeptFree), mostKeptFree)
	}
	return int64(stat.Bavail)*stat.Bsize - keep, keep, nil
}

func (f *Folder) fits(bytes int) error {
	room, _, err := f.room()
	if err == nil && room < int64(bytes) {
		return ErrFull
	}
	return err
}

// Probe tries the disk, and returns the bytes that new recordings may take. It blocks while the disk hangs.
func (f *Folder) Probe() (room int64, err error) {
	now := time.Now()
	room, _, err = f.room()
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
	err := f.fits(len(audio))
	if errors.Is(err, ErrFull) {
		err = f.fits(len(audio) - f.loan(file.ID))
	}
	if err != nil {
		return err
	}
	var made Copy
	if err = write(f.path(file, false), audio); isDamage(err) || errors.Is(err, fs.ErrExist) {
		made.spare, err = true, write(f.path(file, true), audio)
	}
	if err == nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.set(file, &made)
	}
	return err
}

func write(path string, audio []byte) error {
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.Write(path, 0o600, func(to *os.File) error {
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
}

// Get returns sounds.ErrMissing if the folder has no sound copy. One that cannot be read for any reason counts as damaged
// until it can.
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
	audio, err := os.ReadFile(f.path(file, was.spare))
	sound := file.Is(audio)
	if sound == was.Damaged {
		f.replace(file, was, &Copy{Damaged: !sound})
	}
	if err != nil && !isDamage(err) {
		return nil, err
	} else if !sound {
		return nil, sounds.ErrMissing
	}
	return audio, nil
}

// Remove gives up a copy, unless it has been written again since Files returned it.
func (f *Folder) Remove(ctx context.Context, file sounds.File, was Copy, fate Fate) error {
	if err := f.syncing.Acquire(ctx, maxSyncing); err != nil { // No Put runs meanwhile.
		return err
	}
	defer f.syncing.Release(maxSyncing)
	if !f.replace(file, was, nil) {
		return nil
	}
	return errors.Join(f.dispose(f.path(file, false), fate), f.dispose(f.path(file, true), fate))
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
		f.files[name], f.bytes = Copy{next.Damaged, next.spare, f.version}, f.bytes+int64(file.Samples)
	}
}
