// Package unsaved keeps a file on a server's disk for each call record that the store has not taken.
package unsaved

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"stayline/internal/base/durable"
	"stayline/internal/base/ident"
	"stayline/internal/records"
)

// RecoverEvery is how often Recover is due.
const RecoverEvery = 2 * time.Second

const suffix = ".record"

// Folder is safe for concurrent use.
type Folder struct {
	dir  string
	log  *slog.Logger
	wake chan struct{}

	mu      sync.Mutex
	waiting map[ident.CallID][]byte // The last Put of each call.
}

// New returns a Folder that writes nothing until Write runs.
func New(dir string, log *slog.Logger) *Folder {
	return &Folder{dir: dir, log: log, wake: make(chan struct{}, 1), waiting: map[ident.CallID][]byte{}}
}

// Put replaces a call's file, or removes it if there are no bytes. It does not wait for the disk, which may hang.
func (f *Folder) Put(id ident.CallID, file []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.waiting[id] = file
	select {
	case f.wake <- struct{}{}:
	default:
	}
}

// Write carries out each Put until ctx ends, and then those that are left.
func (f *Folder) Write(ctx context.Context) {
	for ended := false; !ended; {
		select {
		case <-ctx.Done():
			ended = true
		case <-f.wake:
		}
		f.mu.Lock()
		due := f.waiting
		f.waiting = map[ident.CallID][]byte{}
		f.mu.Unlock()
		for id, file := range due {
			if err := f.write(id, file); err != nil {
				f.log.Warn("the disk has not taken an unsaved call's record", "call", id, "error", err)
			}
		}
	}
}

func (f *Folder) path(id ident.CallID) string { return filepath.Join(f.dir, string(id)+suffix) }

func (f *Folder) write(id ident.CallID, file []byte) error {
	if file == nil {
		return unlessMissing(os.Remove(f.path(id))) // Recover removes one that a power cut brings back.
	}
	if err := durable.MkdirAll(f.dir, 0o700); err != nil {
		return err
	}
	return durable.WriteFile(f.path(id), file, 0o600)
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Recover removes each file whose call has its record by now, and passes the others to store.
func (f *Folder) Recover(ctx context.Context, stored records.Reader, store func(ident.CallID, []byte) error) error {
	entries, err := os.ReadDir(f.dir)
	err = unlessMissing(err)
	for _, entry := range entries {
		if id, whole := strings.CutSuffix(entry.Name(), suffix); whole {
			err = errors.Join(err, unlessMissing(f.recoverOne(ctx, ident.CallID(id), stored, store)))
		}
	}
	return err
}

func (f *Folder) recoverOne(ctx context.Context, id ident.CallID, stored records.Reader, store func(ident.CallID, []byte) error) error {
	page, err := stored.List(ctx, records.Query{ID: id})
	if err != nil {
		return err
	}
	if len(page.Records) > 0 {
		return os.Remove(f.path(id))
	}
	file, err := os.ReadFile(f.path(id))
	if err != nil {
		return err
	}
	return store(id, file)
}
