package disk

import (
	"bytes"
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"golang.org/x/sys/unix"

	"stayline/internal/base/durable/durabletest"
	"stayline/internal/base/nettest"
	"stayline/internal/sounds"
)

var (
	id    = sounds.ID{Call: "0123456789abcdef01234567"}
	audio = bytes.Repeat([]byte(marker), syncEvery/2)
	file  = sounds.NewFile(id, audio)
)

func open(t *testing.T, dir string, keepFree int64) *Folder {
	f, err := Open(dir, keepFree)
	nettest.Must(t, err)
	return f
}

func TestFilesAndChunksReachTheDisk(t *testing.T) {
	disk := durabletest.Mount(t)
	if disk == nil {
		return
	}
	f := open(t, disk.Path+"/sounds", 1)
	nettest.Must(t, f.Put(t.Context(), file, audio))
	disk.ExpectSynced(t, "a file")
	nettest.Must(t, errors.Join(f.Append(t.Context(), id, sounds.Chunk{Audio: audio}), f.SyncChunks(func() bool { return true })))
	disk.ExpectSynced(t, "a chunk")
}

func TestASpoiledChunkCostsNoOther(t *testing.T) {
	f := open(t, t.TempDir(), 1)
	add := func(offset int64) {
		nettest.Must(t, f.Append(t.Context(), id, sounds.Chunk{Offset: offset, Audio: audio[:16]}))
	}
	add(0)
	whole, err := os.ReadFile(f.chunksPath(id))
	nettest.Must(t, err)
	for at := range whole {
		flipped := bytes.Clone(whole)
		flipped[at] ^= 0x80
		for _, spoiled := range [][]byte{whole[:at], flipped} {
			nettest.Must(t, os.WriteFile(f.chunksPath(id), append(bytes.Clone(whole), spoiled...), 0o600))
			add(16)
			if chunks, err := f.Chunks(t.Context(), id); err != nil || !bytes.Equal(sounds.Join(chunks), audio[:32]) {
				t.Fatalf("after damage at byte %d: %v, %v", at, chunks, err)
			}
		}
	}
}

func TestAFullDiskTakesNothingAndStillServes(t *testing.T) {
	dir := t.TempDir()
	nettest.Must(t, open(t, dir, 1).Put(t.Context(), file, audio))
	f := open(t, dir, math.MaxInt64/2)
	room, err := f.Probe()
	if room != 0 || err != nil || !errors.Is(f.Append(t.Context(), id, sounds.Chunk{}), ErrFull) || !errors.Is(f.Put(t.Context(), file, audio), ErrFull) {
		t.Errorf("it has room for %d bytes: %v", room, err)
	}
	if got, err := f.Get(t.Context(), file); !bytes.Equal(got, audio) {
		t.Error(err)
	}
}

func TestARemovalThatWasDecidedEarlierSparesANewCopy(t *testing.T) {
	f := open(t, t.TempDir(), 1)
	nettest.Must(t, f.Put(t.Context(), file, audio))
	listed := f.Files()[file.Name()]
	nettest.Must(t, errors.Join(f.Put(t.Context(), file, audio), f.Remove(t.Context(), file, listed, Deleted)))
	_, err := f.Get(t.Context(), file)
	nettest.Must(t, errors.Join(err, f.Remove(t.Context(), file, f.Files()[file.Name()], Deleted)))
	if count, size := open(t, f.dir, 1).Size(); count != 0 || size != 0 {
		t.Errorf("%d files are left", count)
	}
}

func TestADiskThatChunksHaveFilledTakesTheirFileAndNoOther(t *testing.T) {
	const keepFree = 8 << 20
	f := open(t, t.TempDir(), keepFree)
	nettest.Must(t, f.Append(t.Context(), id, sounds.Chunk{Audio: audio}))
	f.statfs = func(_ string, stat *unix.Statfs_t) error {
		stat.Bsize, stat.Bavail = 1, keepFree
		return nil
	}
	if err := f.Put(t.Context(), sounds.NewFile(sounds.ID{Call: id.Call, Take: 1}, audio), audio); !errors.Is(err, ErrFull) {
		t.Errorf("a file without chunks gets %v", err)
	}
	nettest.Must(t, f.Put(t.Context(), file, audio))
}

func TestAFileWhosePlaceIsDamagedIsKeptInAnother(t *testing.T) {
	f := open(t, t.TempDir(), 1)
	nettest.Must(t, f.Put(t.Context(), file, audio))
	place := filepath.Join(f.filesDir(), file.Sum[:2])
	nettest.Must(t, errors.Join(os.RemoveAll(place), os.WriteFile(place, nil, 0o600)))
	if _, err := f.Get(t.Context(), file); !errors.Is(err, sounds.ErrMissing) || !f.Files()[file.Name()].Damaged {
		t.Fatalf("it does not count as damaged: %v", err)
	}
	nettest.Must(t, f.Put(t.Context(), file, audio))
	f = open(t, f.dir, 1)
	_, err := f.Get(t.Context(), file)
	nettest.Must(t, errors.Join(err, f.Remove(t.Context(), file, f.Files()[file.Name()], Deleted)))
	if count, _ := open(t, f.dir, 1).Size(); count != 0 {
		t.Error("it outlasts its deletion")
	}
}

func TestChunksWaitsForAnAppendThatTheDiskHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, read := open(t, t.TempDir(), 1), make(chan int)
		end := f.beginAppend(id)
		go func() {
			chunks, _ := f.Chunks(t.Context(), id)
			read <- len(chunks)
		}()
		synctest.Wait()
		nettest.Must(t, f.Append(t.Context(), id, sounds.Chunk{Audio: audio}))
		if end(); <-read != 1 {
			t.Error("it has answered without the chunk")
		}
	})
}

func TestTheChunksOfManyCallsAreSyncedInFewTurns(t *testing.T) {
	f, turns := open(t, t.TempDir(), 1), 0
	for take := range uint32(100) {
		nettest.Must(t, f.Append(t.Context(), sounds.ID{Call: id.Call, Take: take}, sounds.Chunk{Audio: []byte{1}}))
	}
	if err := f.SyncChunks(func() bool { turns++; return true }); err != nil || turns > 4 {
		t.Errorf("it took %d turns: %v", turns, err)
	}
}
