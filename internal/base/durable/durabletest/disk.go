// Package durabletest tells a test what a loss of power would take from a folder.
package durabletest

import (
	"context"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"stayline/internal/base/nettest"
)

// Disk is an empty folder, shown through FUSE, that notes which files and folders have changed since their last sync.
type Disk struct {
	Path     string
	unsynced sync.Map // Of *node.
}

// Mount runs the calling test again in a mount namespace of its own, as nettest.Rerun does, and returns a disk there.
// In the first process it returns nil, and the test should end.
func Mount(t *testing.T) *Disk {
	t.Helper()
	inside := nettest.Rerun(t, func(command *exec.Cmd) {
		command.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
		}
	})
	if !inside {
		return nil
	}
	d, root := &Disk{Path: t.TempDir()}, &fs.LoopbackRoot{Path: t.TempDir()}
	top := &node{&fs.LoopbackNode{RootData: root}, d}
	root.RootNode = top
	if _, err := fs.Mount(d.Path, top, &fs.Options{MountOptions: fuse.MountOptions{DirectMountStrict: true, DisableXAttrs: true}}); err != nil {
		nettest.Lacks(t, "this user may not mount FUSE: %v", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(d.Path, unix.MNT_DETACH) })
	return d
}

// ExpectSynced fails the test if a loss of power now could undo anything.
func (d *Disk) ExpectSynced(t *testing.T, after string) {
	t.Helper()
	var paths []string
	for changed := range d.unsynced.Range {
		n := changed.(*node)
		if _, parent := n.Parent(); parent != nil || n.IsRoot() {
			paths = append(paths, "/"+n.Path(n.Root()))
		}
	}
	if len(paths) > 0 {
		t.Errorf("after %s, these are not synced: %v", after, slices.Sorted(slices.Values(paths)))
	}
}

type node struct {
	*fs.LoopbackNode
	disk *Disk
}

func (n *node) change() { n.disk.unsynced.Store(n, true) }

func (n *node) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	return &node{child.(*fs.LoopbackNode), n.disk}
}

// Create counts the file as changed, since the kernel may write to it without telling.
func (n *node) Create(ctx context.Context, name string, flags, mode uint32, out *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	inode, file, answer, errno := n.LoopbackNode.Create(ctx, name, flags, mode, out)
	if errno == 0 {
		n.change()
		inode.Operations().(*node).change()
	}
	return inode, file, answer, errno
}

func (n *node) Setattr(ctx context.Context, file fs.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	n.change()
	return n.LoopbackNode.Setattr(ctx, file, in, out)
}

func (n *node) Mkdir(ctx context.Context, name string, mode uint32, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	n.change()
	return n.LoopbackNode.Mkdir(ctx, name, mode, out)
}

func (n *node) Unlink(ctx context.Context, name string) syscall.Errno {
	errno := n.LoopbackNode.Unlink(ctx, name)
	if errno == 0 {
		n.change()
	}
	return errno
}

func (n *node) Rename(ctx context.Context, name string, parent fs.InodeEmbedder, newName string, flags uint32) syscall.Errno {
	n.change()
	parent.(*node).change()
	return n.LoopbackNode.Rename(ctx, name, parent, newName, flags)
}

func (n *node) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	n.disk.unsynced.Delete(n)
	return 0
}

// OpendirHandle hides the folder's own way to sync, so that Fsync is asked.
func (n *node) OpendirHandle(ctx context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	handle, answer, errno := n.LoopbackNode.OpendirHandle(ctx, flags)
	listing, _ := handle.(listing)
	return folder{listing}, answer, errno
}

type listing interface {
	fs.FileReaddirenter
	fs.FileReleasedirer
}

type folder struct{ listing }
