// Package slowdisk shows a directory through FUSE, so that the lab can make its syncs slow.
package slowdisk

import (
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Disk is one mounted directory.
type Disk struct {
	dir   string
	delay atomic.Int64
}

// Mount shows backing at dir. The process must have a mount namespace of its own.
func Mount(backing, dir string) (*Disk, error) {
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return nil, err
	}
	root, err := fs.NewLoopbackRoot(backing)
	if err != nil {
		return nil, err
	}
	disk := &Disk{dir: dir}
	options := &fs.Options{MountOptions: fuse.MountOptions{DirectMountStrict: true, DisableXAttrs: true}}
	server, err := fuse.NewServer(slowSyncs{fs.NewNodeFS(root, options), disk}, dir, &options.MountOptions)
	if err != nil {
		return nil, err
	}
	go server.Serve() // Until Unmount.
	return disk, server.WaitMount()
}

// SetDelay adds to the time of every sync from now on.
func (d *Disk) SetDelay(delay time.Duration) { d.delay.Store(int64(delay)) }

// Unmount takes the directory away.
func (d *Disk) Unmount() error { return unix.Unmount(d.dir, unix.MNT_DETACH) }

type slowSyncs struct {
	fuse.RawFileSystem
	disk *Disk
}

func (s slowSyncs) Fsync(cancel <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	time.Sleep(time.Duration(s.disk.delay.Load()))
	return s.RawFileSystem.Fsync(cancel, input)
}
