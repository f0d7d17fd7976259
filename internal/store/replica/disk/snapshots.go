package disk

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/klauspost/compress/zstd"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/raft/v3/raftpb"

	"stayline/internal/base/codec"
	"stayline/internal/base/durable"
	"stayline/internal/store"
)

const (
	// syncEvery keeps a snapshot from piling up unwritten pages, for which the log's next sync would wait.
	syncEvery = 2 << 20
	// reserve is the space that a snapshot leaves to the logs.
	reserve    = 80 << 20
	maxHeader  = 1 << 20
	partSuffix = ".part"
)

var errNoRoom = errors.New("the disk has no room for a snapshot of the ledger")

// Point is the last entry that a snapshot includes.
type Point struct {
	Index uint64 `cbor:"1,keyasint"`
	Term  uint64 `cbor:"2,keyasint"`
	Roll  Roll   `cbor:"3,keyasint"`
}

// ForRaft describes the snapshot to Raft. The state itself travels as a file.
func (p Point) ForRaft() *raftpb.Snapshot {
	return &raftpb.Snapshot{Data: codec.Encode(p), Metadata: &raftpb.SnapshotMetadata{Index: &p.Index, Term: &p.Term, ConfState: p.Roll.confState()}}
}

// PointOf reverses ForRaft.
func PointOf(snapshot *raftpb.Snapshot) (Point, error) {
	return codec.Decode[Point](snapshot.GetData())
}

// Snapshots is a folder of snapshots. Each file is one Zstandard frame, with its checksum, of:
//
//	| length of the Point (4) | Point | the machine's state |
type Snapshots string

func (s Snapshots) path(index uint64) string {
	return filepath.Join(string(s), fmt.Sprintf("%016x.snap", index))
}

// Save writes a snapshot durably, and returns its size.
func (s Snapshots) Save(point Point, write func(io.Writer) error) (size int, err error) {
	return s.Receive(point.Index, func(file io.Writer) error {
		packer, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
		if err != nil {
			return err
		}
		header := codec.Encode(point)
		if _, err := packer.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(header))), header...)); err != nil {
			return err
		}
		return errors.Join(write(packer), packer.Close())
	})
}

// Receive stores another member's file durably.
func (s Snapshots) Receive(index uint64, write func(io.Writer) error) (size int, err error) {
	file, err := os.CreateTemp(string(s), "*"+partSuffix)
	if err != nil {
		return 0, err
	}
	defer func() { _ = os.Remove(file.Name()) }() // If it was not renamed.
	part := &partFile{file: file}
	if err := errors.Join(write(part), file.Sync(), file.Close()); err != nil {
		return 0, err
	}
	if err := os.Rename(file.Name(), s.path(index)); err != nil {
		return 0, err
	}
	return part.size, durable.Sync(string(s))
}

type partFile struct {
	file         *os.File
	size, synced int
}

func (p *partFile) Write(data []byte) (int, error) {
	if p.size-p.synced >= syncEvery {
		if store.FreeSpace(p.file.Name()) < reserve {
			return 0, errNoRoom
		}
		if err := fileutil.Fdatasync(p.file); err != nil {
			return 0, err
		}
		p.synced = p.size
	}
	p.size += len(data)
	return p.file.Write(data)
}

// Open returns a snapshot's file, which stays readable when a later snapshot replaces it.
func (s Snapshots) Open(index uint64) (*os.File, error) { return os.Open(s.path(index)) }

// Load passes the state in a snapshot's file to restore, and fails if any of the file is damaged.
func Load(file io.Reader, restore func(io.Reader) error) (Point, error) {
	unpacker, err := zstd.NewReader(bufio.NewReaderSize(file, 1<<20), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return Point{}, err
	}
	defer unpacker.Close()
	var (
		size   uint32
		header bytes.Buffer
	)
	if err := binary.Read(unpacker, binary.BigEndian, &size); err != nil {
		return Point{}, err
	}
	if _, err := io.CopyN(&header, unpacker, int64(min(size, maxHeader))); err != nil {
		return Point{}, err
	}
	point, err := codec.Decode[Point](header.Bytes())
	if err == nil {
		err = restore(unpacker)
	}
	if err == nil {
		_, err = io.Copy(io.Discard, unpacker) // The checksum comes last.
	}
	return point, err
}

// check reads a whole snapshot, so that a damaged one is known before the member counts on its disk.
func (s Snapshots) check(index uint64) (Point, error) {
	file, err := s.Open(index)
	if err != nil {
		return Point{}, err
	}
	defer func() { _ = file.Close() }()
	return Load(file, func(io.Reader) error { return nil })
}

// remove deletes the files that match. One that stays only wastes space.
func (s Snapshots) remove(matches func(path string) bool) {
	files, _ := os.ReadDir(string(s))
	for _, file := range files {
		if path := filepath.Join(string(s), file.Name()); matches(path) {
			_ = os.Remove(path)
		}
	}
}

func isPart(path string) bool { return strings.HasSuffix(path, partSuffix) }
