package disk

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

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
)

func (f *Folder) chunksDir() string { return filepath.Join(f.dir, "chunks") }

func (f *Folder) chunksPath(id sounds.ID) string { return filepath.Join(f.chunksDir(), id.String()) }

// Append returns once the kernel has the chunk. SyncChunks then takes it to the disk.
func (f *Folder) Append(ctx context.Context, id sounds.ID, chunk sounds.Chunk) error {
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

// Chunks returns those of a recording's chunks that can be read.
func (f *Folder) Chunks(ctx context.Context, id sounds.ID) (chunks []sounds.Chunk, _ error) {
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

// RemoveChunks deletes a recording's.
func (f *Folder) RemoveChunks(id sounds.ID) error { return removeIfThere(f.chunksPath(id)) }

// SyncChunks syncs what has been appended, one recording at a time, for as long as rest agrees after each.
func (f *Folder) SyncChunks(rest func() bool) error {
	f.mu.Lock()
	ids := f.unsynced
	f.unsynced = map[sounds.ID]bool{}
	f.mu.Unlock()
	if len(ids) == 0 {
		return nil
	}
	failure := durable.Sync(f.chunksDir())
	for id := range ids {
		if err := durable.Sync(f.chunksPath(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			failure = err
		}
		if !rest() {
			break
		}
	}
	return failure
}
