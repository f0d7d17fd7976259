package storetest

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"stayline/internal/base/nettest"
)

const sector = 512

// Volatile shows a folder through FUSE, and can take back what was written to its files and not synced.
// Changes to folders count as durable at once.
type Volatile struct {
	mu    sync.Mutex
	files map[uint64]*unsynced // By inode.
	dark  bool
}

// unsynced is how to take back the writes to one file.
type unsynced struct {
	file   *os.File
	before map[int64][]byte // Each sector that was written, by offset, as it was at the last sync.
}

// MountVolatile needs a mount namespace of the test's own, and skips the test where FUSE cannot be used.
func MountVolatile(t *testing.T, dir string) *Volatile {
	t.Helper()
	nettest.Must(t, errors.Join(os.MkdirAll(dir, 0o700), unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "")))
	v, root := &Volatile{files: map[uint64]*unsynced{}}, &fs.LoopbackRoot{Path: t.TempDir()}
	top := &volatileNode{LoopbackNode: &fs.LoopbackNode{RootData: root}, disk: v}
	root.RootNode = top
	if _, err := fs.Mount(dir, top, &fs.Options{MountOptions: fuse.MountOptions{DirectMountStrict: true, DisableXAttrs: true}}); err != nil {
		nettest.Lacks(t, "this user may not mount FUSE: %v", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) })
	return v
}

// CutPower makes every sync fail, until RestorePower.
func (v *Volatile) CutPower() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.dark = true
}

// RestorePower takes back each unsynced sector with a probability, and returns how many it took. No process may
// have a file open.
func (v *Volatile) RestorePower(t *testing.T, probability float64) (lost int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.dark = false
	for inode, u := range v.files {
		for offset, data := range u.before {
			if rand.Float64() < probability {
				info, err := u.file.Stat()
				nettest.Must(t, err)
				_, err = u.file.WriteAt(data[:min(sector, max(info.Size()-offset, 0))], offset)
				nettest.Must(t, err)
				lost++
			}
		}
		v.forget(inode)
	}
	return lost
}

func (v *Volatile) forget(inode uint64) {
	if u := v.files[inode]; u != nil {
		_ = u.file.Close()
		delete(v.files, inode)
	}
}

type volatileNode struct {
	*fs.LoopbackNode
	disk *Volatile
}

func (n *volatileNode) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	return &volatileNode{child.(*fs.LoopbackNode), n.disk}
}

// Open and Create hide the backing file, which the kernel would otherwise write by itself.
func (n *volatileNode) Open(ctx context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	file, answer, errno := n.LoopbackNode.Open(ctx, flags)
	if errno != 0 {
		return nil, 0, errno
	}
	return volatileFile{file.(*fs.LoopbackFile), n}, answer, 0
}

func (n *volatileNode) Create(ctx context.Context, name string, flags, mode uint32, out *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	inode, file, answer, errno := n.LoopbackNode.Create(ctx, name, flags, mode, out)
	if errno != 0 {
		return nil, nil, 0, errno
	}
	return inode, volatileFile{file.(*fs.LoopbackFile), inode.Operations().(*volatileNode)}, answer, 0
}

type volatileFile struct {
	*fs.LoopbackFile
	node *volatileNode
}

func (volatileFile) PassthroughFd() (int, bool) { return 0, false }

func (f volatileFile) Write(ctx context.Context, data []byte, offset int64) (uint32, syscall.Errno) {
	v, inode := f.node.disk, f.node.StableAttr().Ino
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.files[inode] == nil {
		fd, _ := f.LoopbackFile.PassthroughFd()
		file, err := os.OpenFile("/proc/self/fd/"+strconv.Itoa(fd), os.O_RDWR, 0)
		if err != nil {
			return 0, fs.ToErrno(err)
		}
		v.files[inode] = &unsynced{file, map[int64][]byte{}}
	}
	first, u := offset/sector*sector, v.files[inode]
	old := make([]byte, (offset+int64(len(data))-first+sector-1)/sector*sector)
	_, _ = u.file.ReadAt(old, first) // Past the end it was zeros.
	for before := range slices.Chunk(old, sector) {
		if u.before[first] == nil {
			u.before[first] = before
		}
		first += sector
	}
	return f.LoopbackFile.Write(ctx, data, offset)
}

// Fsync takes a moment, so that a cut of power often finds one under way.
func (f volatileFile) Fsync(context.Context, uint32) syscall.Errno {
	time.Sleep(time.Millisecond)
	v := f.node.disk
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.dark {
		return syscall.EIO
	}
	v.forget(f.node.StableAttr().Ino)
	return 0
}
