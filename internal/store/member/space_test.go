package member_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"stayline/internal/base/nettest"
	"stayline/internal/lab/network"
	"stayline/internal/store"
	"stayline/internal/store/etcd"
	"stayline/internal/store/storetest"
)

// isolated reports whether the test should go on in this process, which then has its own mounts and loopback.
func isolated(t *testing.T) bool {
	t.Parallel()
	inside := nettest.Rerun(t, network.Isolate)
	if inside {
		nettest.Must(t, netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}))
	}
	return inside
}

// smallDisk starts a cluster whose node 1 has a small file system of its own.
func smallDisk(t *testing.T) *site { return limitedDisk(t, "400m", 1, 2, 3) }

func limitedDisk(t *testing.T, size string, nodes ...int) *site {
	s := &site{Cluster: storetest.New(t, len(nodes)), t: t}
	nettest.Must(t, os.MkdirAll(s.DataDir(1), 0o700))
	if err := unix.Mount("tmpfs", s.DataDir(1), "tmpfs", 0, "size="+size); err != nil {
		nettest.Lacks(t, "this user may not mount a file system: %v", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(s.DataDir(1), unix.MNT_DETACH) })
	s.Up(nodes...)
	s.client = s.Client(t)
	return s
}

// fill leaves node 1 so many bytes, and returns what frees the rest again.
func (s *site) fill(leaving uint64) (free func()) {
	file, err := os.Create(filepath.Join(s.DataDir(1), "filler"))
	nettest.Must(s.t, err)
	defer file.Close()
	nettest.Must(s.t, unix.Fallocate(int(file.Fd()), 0, 0, int64(store.FreeSpace(s.DataDir(1))-leaving)))
	return func() { nettest.Must(s.t, os.Remove(file.Name())) }
}

func TestAFillingDiskStopsOnlyItsMember(t *testing.T) {
	if !isolated(t) {
		return
	}
	s := smallDisk(t)
	before, free := s.raftDir(1), s.fill(32<<20)
	s.expectWaiting("the disk is full", 1)
	s.write()
	free()
	s.AwaitVoting(1)
	if s.raftDir(1) != before {
		t.Error("a disk that was stopped in time was given up")
	}
	s.Stop(2)
	s.expectAll()
}

// etcd ends the process when a write fails. Here that would end the test.
func TestAFailedWriteStopsOnlyItsMember(t *testing.T) {
	s := newSite(t, 3)
	before := s.raftDir(1)
	// With its folder gone the member sees free space, but cannot start its next segment of the log.
	nettest.Must(t, os.RemoveAll(before))
	for range 60 {
		storetest.Do(t, s.client, storetest.Put("large", string(make([]byte, 1<<20))))
	}
	s.write()
	storetest.Eventually(t, "the member has a new disk", func() bool {
		dirs, _ := filepath.Glob(filepath.Join(s.DataDir(1), "store", "raft-*"))
		return len(dirs) == 1 && dirs[0] != before
	})
	s.AwaitVoting(1)
	s.Stop(2)
	s.write()
	s.expectAll()
}

func TestALeaderWithASlowDiskResigns(t *testing.T) {
	if !isolated(t) {
		return
	}
	site, disks := slowDisks(t)
	client := site.Client(t)
	awaitHealthy(t, client)
	slow := site.Leader(t, client)
	disks[slow].SetDelay(100 * time.Millisecond) // It still answers its followers, so none calls an election.
	storetest.Eventually(t, "another leads", func() bool { return site.Leader(t, client) != slow })
	storetest.Do(t, client, storetest.Put("key", ""))
}

func TestHistoryIsDroppedThoughNoMemberRunsForLong(t *testing.T) {
	t.Parallel()
	s := &site{Cluster: storetest.New(t, 1), t: t}
	s.History = 5 * time.Second
	s.Up(1)
	s.client = s.Client(t)
	s.write()
	storetest.Eventually(t, "the first revisions are gone", func() bool {
		s.Stop(1)
		s.Up(1)
		s.write()
		time.Sleep(s.History / 5)
		err := s.client.History(t.Context(), "", 2, func(store.Entry) error { return io.EOF })
		return errors.Is(err, etcd.ErrCompacted)
	})
}

func TestTheStoreShrinksAgain(t *testing.T) {
	t.Parallel()
	s := &site{Cluster: storetest.New(t, 3), t: t}
	s.History = time.Second
	s.Up(1, 2, 3)
	s.client = s.Client(t)
	s.write()
	awaitSizes := func(what string, holds func(size int64) bool) {
		for i := range s.Nodes {
			storetest.Eventually(t, what, func() bool {
				info, err := os.Stat(filepath.Join(s.raftDir(i), "member", "snap", "db"))
				return err == nil && holds(info.Size())
			})
		}
	}
	var cleanup store.Txn
	for i := range 80 {
		storetest.Do(t, s.client, storetest.Put(fmt.Sprint("large/", i), string(make([]byte, 1<<20))))
		cleanup.Then = append(cleanup.Then, store.Op{Key: fmt.Sprint("large/", i), Delete: true})
	}
	awaitSizes("the file has grown", func(size int64) bool { return size > 80<<20 })
	storetest.Do(t, s.client, cleanup)
	awaitSizes("the file has shrunk", func(size int64) bool { return size < 32<<20 })
	s.expectAll()
}

func TestAMemberWhoseDiskWasFullResumesThoughAnotherIsDead(t *testing.T) {
	if !isolated(t) {
		return
	}
	s := smallDisk(t)
	time.Sleep(time.Second) // Until no greeting from before they voted is under way.
	storetest.Eventually(t, "it has heard that the others vote", s.Nodes[1].AmongUnbroken)
	s.Stop(3)
	s.write()
	pause := func(meanwhile func()) {
		free := s.fill(32 << 20)
		s.expectWaiting("the disk is full", 1)
		meanwhile()
		free()
	}
	pause(func() {})
	s.AwaitVoting(1, 2)
	s.write()
	s.expectAll()

	// A member that has restarted may have an old disk.
	pause(func() {
		s.Stop(2)
		s.Launch(2)
		storetest.Eventually(t, "it has heard of the restart", func() bool { return !s.Nodes[1].AmongUnbrokenInRoot() })
	})
	s.expectWaiting("waiting for m3", 1, 2)
}
