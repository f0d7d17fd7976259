package archive_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/base/trouble"
	"stayline/internal/lab/network"
	"stayline/internal/records"
	"stayline/internal/records/archive"
	"stayline/internal/store/storetest"
)

// ownDisk mounts a file system for a test that has a process to itself. It returns "" in the process that waits for that one.
func ownDisk(t *testing.T) string {
	t.Parallel()
	if !nettest.Rerun(t, network.Isolate) {
		return ""
	}
	nettest.Must(t, netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}))
	dir := t.TempDir()
	if err := unix.Mount("tmpfs", dir, "tmpfs", 0, "size=400m"); err != nil {
		nettest.Lacks(t, "this user may not mount a file system: %v", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) })
	return dir
}

func archivingOn(t *testing.T, disk string) *site {
	return startSite(t, func(config *archive.Config) { config.DataDir = filepath.Join(disk, filepath.Base(config.DataDir)) })
}

func TestFullArchivesListWhatTheyWouldWithRoom(t *testing.T) {
	disk := ownDisk(t)
	if disk == "" {
		return
	}
	s := archivingOn(t, disk)
	ownedSince := func(n int, since time.Duration, endsWith int) records.Record { // The earlier owner's record holds.
		r := record(n)
		r.Owners, r.EndedAt = []records.Owner{{Since: epoch.Add(since)}}, record(endsWith).EndedAt
		r.Reached = []records.Reached{{Tenant: "tenant1"}}
		return r
	}
	s.write(20)
	s.end(ownedSince(20, time.Hour, 20))
	s.written++
	s.awaitTrim()
	nettest.Must(t, unix.Mount("", disk, "", unix.MS_REMOUNT, "size=100m"))
	repeated, between := record(4), record(100)
	repeated.StartedAt = epoch.Add(-time.Hour)
	between.EndedAt, between.Reached = record(7).EndedAt, []records.Reached{{Tenant: "tenant1"}}
	s.write(10)
	s.expectAll()
	s.end(record(3), record(25), repeated, repeated, between)
	s.end(ownedSince(20, time.Second, 2), ownedSince(201, time.Hour, 9), ownedSince(201, time.Second, 5))

	queries := []records.Query{
		{Limit: 4}, {Limit: 4, NewestFirst: true}, {Limit: 3, Tenant: "tenant1"}, {ID: record(25).ID},
		{Limit: 2, Since: record(18).EndedAt, Until: record(27).EndedAt}, {Since: record(27).EndedAt, Until: record(24).EndedAt},
	}
	var full [][]ident.CallID
	for _, query := range queries {
		full = append(full, s.list(query))
	}
	if len(full[0]) != 34 || s.pending() == 0 {
		t.Fatalf("%d of 34 records are listed, and %d wait", len(full[0]), s.pending())
	}
	nettest.Must(t, unix.Mount("", disk, "", unix.MS_REMOUNT, "size=400m"))
	s.awaitTrim()
	for i, query := range queries {
		if roomy := s.list(query); !slices.Equal(full[i], roomy) {
			t.Errorf("%+v gave %v, and with room %v", query, full[i], roomy)
		}
	}
}

func TestAnArchiveIsSalvagedFromAReadOnlyDisk(t *testing.T) {
	disk := ownDisk(t)
	if disk == "" {
		return
	}
	s := archivingOn(t, disk)
	s.write(100)
	s.awaitAllAt(1)
	s.Stop(2, 3) // Without a majority, it writes no more.
	stopped, crashed := filepath.Join(disk, string(s.Member(1).Name)), filepath.Join(disk, "crashed")
	nettest.Must(t, os.CopyFS(crashed, os.DirFS(stopped)))
	s.Stop(1)
	view := t.TempDir()
	nettest.Must(t, unix.Mount(disk, view, "", unix.MS_BIND, ""))
	t.Cleanup(func() { _ = unix.Unmount(view, unix.MNT_DETACH) })
	nettest.Must(t, unix.Mount("", view, "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY, ""))
	for _, dir := range []string{stopped, crashed} {
		read := 0
		damaged, err := archive.Salvage(t.Context(), filepath.Join(view, filepath.Base(dir), "records.db"), func(records.Record) error { read++; return nil })
		if read != 100 || damaged || err != nil {
			t.Errorf("read %d of 100 records in %s; damaged: %v, %v", read, dir, damaged, err)
		}
	}
}

func TestAFullArchiveIsReadyForItsFirstQuery(t *testing.T) {
	disk := ownDisk(t)
	if disk == "" {
		return
	}
	s := archivingOn(t, disk)
	nettest.Must(t, unix.Mount("", disk, "", unix.MS_REMOUNT, "size=100m"))
	s.write(10)
	for _, a := range s.archives.Range {
		storetest.Eventually(t, "the waiting records are indexed", func() bool { return a.(*archive.Archive).Indexed() == 10 })
	}
}

func TestAnArchiveThatCannotBeWrittenIsATrouble(t *testing.T) {
	var troubles trouble.Board
	s := newSite(t, func(config *archive.Config) { config.Troubles = &troubles })
	s.write(1)
	s.awaitTrim()
	for _, a := range s.archives.Range {
		nettest.Must(t, a.(*archive.Archive).RefuseWrites(t.Context()))
	}
	s.write(1)
	storetest.Eventually(t, "a trouble is raised", func() bool { return len(troubles.Current()) == 1 })
}
