// Package unsaved keeps a file on a node's disk for each emergency call that has gone on past what the store has of it.
package unsaved

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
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
	dir string
	log *slog.Logger
	// Neither a disk nor a member that hangs holds up the other.
	toDisk, toMembers *latest

	mu    sync.Mutex
	files map[ident.CallID]dated // Whether or not the disk has taken them.
}

// dated is a file and the time of its writing.
type dated struct {
	Call ident.CallID `cbor:"1,keyasint" level:"5"`
	Data []byte       `cbor:"2,keyasint" level:"5"`
	At   time.Time    `cbor:"3,keyasint" level:"5"`
}

// Open reads the folder. It writes nothing until Write runs.
func Open(dir string, log *slog.Logger) *Folder {
	f := &Folder{dir: dir, log: log, toDisk: newLatest(), toMembers: newLatest(), files: map[ident.CallID]dated{}}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if id, whole := strings.CutSuffix(entry.Name(), suffix); whole {
			err = errors.Join(err, f.load(ident.CallID(id)))
		}
	}
	if unlessMissing(err) != nil {
		log.Warn("the records of unsaved calls cannot all be read", "error", err)
	}
	return f
}

func (f *Folder) load(id ident.CallID) error {
	info, statErr := os.Stat(f.path(id))
	data, err := os.ReadFile(f.path(id))
	if err = errors.Join(statErr, err); err == nil {
		f.files[id] = dated{id, data, info.ModTime()}
	}
	return err
}

// Get returns a call's file, or nil.
func (f *Folder) Get(id ident.CallID) []byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.files[id].Data
}

// Has reports whether a call has a file.
func (f *Folder) Has(id ident.CallID) bool { return f.Get(id) != nil }

func (f *Folder) all() []dated {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Collect(maps.Values(f.files))
}

// Put replaces a call's file, or removes it if there are no bytes. It does not wait for the disk, which may hang.
func (f *Folder) Put(id ident.CallID, file []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.put(dated{id, file, time.Now()})
}

func (f *Folder) put(file dated) {
	if f.files[file.Call] = file; file.Data == nil {
		delete(f.files, file.Call)
	}
	f.toDisk.put(file)
}

// Write carries out each Put until ctx ends, and then those that are left.
func (f *Folder) Write(ctx context.Context) {
	f.toDisk.each(ctx, func(file dated) {
		if err := f.write(file.Call, file.Data); err != nil {
			f.log.Warn("the disk has not taken an unsaved call's record", "call", file.Call, "error", err)
		}
	})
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
func (f *Folder) Recover(ctx context.Context, stored records.Reader, store func(ident.CallID, []byte) error) (err error) {
	for _, file := range f.all() {
		switch page, listErr := stored.List(ctx, records.Query{ID: file.Call}); {
		case listErr != nil:
			err = errors.Join(err, listErr)
		case len(page.Records) > 0:
			f.Put(file.Call, nil)
		default:
			err = errors.Join(err, store(file.Call, file.Data))
		}
	}
	return err
}
