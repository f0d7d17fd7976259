package archive

import (
	"errors"
	"math"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/lab/network"
	"stayline/internal/store"
)

func TestAnArchiveLeavesRoomOnItsDiskAndReusesItsOwn(t *testing.T) {
	if !nettest.Rerun(t, network.Isolate) {
		return
	}
	dir := t.TempDir()
	if err := unix.Mount("tmpfs", dir, "tmpfs", 0, "size=215m"); err != nil {
		nettest.Lacks(t, "this user may not mount a file system: %v", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) })
	db, err := openDatabase(filepath.Join(dir, fileName))
	nettest.Must(t, err)
	defer func() { nettest.Must(t, db.close()) }()
	_, err = db.prepare(t.Context())
	nettest.Must(t, err)
	db.held.Store(&holding{})
	rows := make([]row, 150_000)
	for i := range rows {
		rows[i] = row{place{Serial: ident.Serial(i + 1)}, codec.Encode(typical(time.Now()))}
	}

	var least atomic.Uint64
	least.Store(math.MaxUint64)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			least.Store(min(least.Load(), store.FreeSpace(dir)))
		}
	}()
	if err := db.append(t.Context(), rows, holding{Serial: 150_000}); !errors.Is(err, errFull) || least.Load() < reuseFree {
		t.Fatalf("it ended with %v, and had left %d MiB", err, least.Load()>>20)
	}
	taken := db.held.Load().Serial
	deleted, err := db.expire(t.Context(), time.Now(), math.MaxInt64, nil, len(rows))
	if err != nil || deleted == 0 || deleted != int64(taken) {
		t.Fatalf("it said that it held %d records, and had %d: %v", taken, deleted, err)
	}
	nettest.Must(t, db.append(t.Context(), rows[taken:taken+taken/2], holding{Serial: taken + taken/2}))
}
