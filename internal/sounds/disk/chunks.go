package disk

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"stayline/internal/base/codec"
	"stayline/internal/base/durable"
	"stayline/internal/sounds"
)

// A recording's chunks are appended to one file, each as
//
//	marker (4 bytes) | length (4) | CRC-32 of the rest (4) | the chunk, encoded
//
// A reader skips to the next marker after whatever a crash or the disk has spoiled.
const (
	marker      = "SLc1"
	frameHeader = len(marker) + 8
	// maxChunksBytes leaves room for chunks that came twice.
	maxChunksBytes = 2 * sounds.MaxSamples
	syncsAtOnce    = 64
)

func (f *Folder) chunksDir() string { return filepath.Join(f.dir, "chunks") }

func (f *Folder) chunksPath(id sounds.ID) string { return filepath.Join(f.chunksDir(), id.String()) }

// Append returns once the kernel has the chunk. SyncChunks then takes it to the disk.
func (f *Folder) Append(ctx context.Context, id sounds.ID, chunk sounds.Chunk) error {
	defer f.beginAppend(id)()
	if err := f.operations.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.operations.Release(1)
	body := codec.Encode(chunk)
	if err := f.fits(len(body)); err != nil {
		return err
	}
	file, err := os.OpenFile(f.chunksPath(id), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil && info.Size() > maxChunksBytes {
		err = errors.New("the recording is too long")
	}
	if err == nil {
		frame := binary.BigEndian.AppendUint32([]byte(marker), uint32(len(body)))
		_, err = file.Write(append(binary.BigEndian.AppendUint32(frame, crc32.ChecksumIEEE(body)), body...))
	}
	f.mu.Lock()
	f.unsynced[id] = true
	f.mu.Unlock()
	return errors.Join(err, file.Close())
}

func (f *Folder) beginAppend(id sounds.ID) (end func()) {
	ended := make(chan struct{})
	f.mu.Lock()
	defer f.mu.Unlock()
	f.appending[ended] = id
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.appending, ended)
		close(ended)
	}
}

// awaitAppends waits for those of a recording that have begun, or until ctx ends.
func (f *Folder) awaitAppends(ctx context.Context, id sounds.ID) {
	f.mu.Lock()
	begun := maps.Clone(f.appending)
	f.mu.Unlock()
	for ended, to := range begun {
		if to == id {
			select {
			case <-ended:
			case <-ctx.Done():
			}
		}
	}
}

// Chunks returns those of a recording's chunks that can be read, with any that were still waiting for the disk.
func (f *Folder) Chunks(ctx context.Context, id sounds.ID) (chunks []sounds.Chunk, _ error) {
	f.awaitAppends(ctx, id)
	if err := f.operations.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer f.operations.Release(1)
	data, err := os.ReadFile(f.chunksPath(id))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for {
		start := bytes.Index(data, []byte(marker))
		if start < 0 || len(data)-start < frameHeader {
			return chunks, nil
		}
		data = data[start+len(marker):]
		length, sum, rest := int(binary.BigEndian.Uint32(data)), binary.BigEndian.Uint32(data[4:]), data[8:]
		if length > len(rest) || crc32.ChecksumIEEE(rest[:length]) != sum {
			continue
		}
		if chunk, err := codec.Decode[sounds.Chunk](rest[:length]); err == nil {
			// The first bytes of the next frame may happen to complete one that was cut short.
			chunks, data = append(chunks, chunk), rest[max(0, length-frameHeader):]
		}
	}
}

// Recordings lists those that have chunks.
func (f *Folder) Recordings() (ids []sounds.ID, _ error) {
	entries, err := os.ReadDir(f.chunksDir())
	for _, entry := range entries {
		if id, ok := sounds.ParseID(entry.Name()); ok {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// loan returns how much of the room that is kept free a recording's file may take. Chunks are deleted only once their file
// is stored, so a disk that they have filled could otherwise never be emptied. Their deletion pays it back.
func (f *Folder) loan(id sounds.ID) int {
	_, keep, _ := f.room()                  // If either fails,
	entries, _ := os.ReadDir(f.chunksDir()) // nothing is lent.
	var chunks int64
	var own bool
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			of, _ := sounds.ParseID(entry.Name())
			chunks, own = chunks+info.Size(), own || of.Call == id.Call && of.Take == id.Take
		}
	}
	if !own {
		return 0
	}
	return int(min(keep/2, chunks))
}

// RemoveChunks gives up a recording's.
func (f *Folder) RemoveChunks(id sounds.ID, fate Fate) error {
	return f.dispose(f.chunksPath(id), fate)
}

// SyncChunks syncs what has been appended, some recordings at a time, for as long as rest agrees after each. They share the disk's flushes.
func (f *Folder) SyncChunks(rest func() bool) error {
	f.mu.Lock()
	ids := f.unsynced
	f.unsynced = map[sounds.ID]bool{}
	f.mu.Unlock()
	if len(ids) == 0 {
		return nil
	}
	failure := durable.Sync(f.chunksDir())
	for some := range slices.Chunk(slices.Collect(maps.Keys(ids)), syncsAtOnce) {
		var syncs errgroup.Group
		for _, id := range some {
			syncs.Go(func() error {
				if err := durable.Sync(f.chunksPath(id)); !errors.Is(err, fs.ErrNotExist) {
					return err
				}
				return nil
			})
		}
		if failure = cmp.Or(failure, syncs.Wait()); !rest() {
			break
		}
	}
	return failure
}
