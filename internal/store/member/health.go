package member

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

const (
	// etcd cannot go on after a failed write, so the member stops while there is still room, and starts
	// again only when there is clearly more.
	minFree    = 64 << 20
	resumeFree = 2 * minFree

	healthEvery = 100 * time.Millisecond
	syncSamples = 3
)

var errDiskFull = errors.New("the disk is full")

// health measures the member's disk.
type health struct {
	free atomic.Uint64
	// sync is the quickest of the last few synced writes, so that one hiccup does not count as a slow disk.
	sync atomic.Int64
	last atomic.Int64
	// syncing is when the write under way began, and nil between writes.
	syncing atomic.Pointer[time.Time]
	refusal atomic.Pointer[error] // Of the last write, and nil if that succeeded.
}

// stall returns how long the disk has been busy with one write.
func (h *health) stall() time.Duration {
	if start := h.syncing.Load(); start != nil {
		return time.Since(*start)
	}
	return 0
}

func (h *health) report(self cluster.Member) report {
	return report{Member: self, Stall: h.stall(), Sync: time.Duration(h.sync.Load()), LastSync: time.Duration(h.last.Load())}
}

func (h *health) watch(ctx context.Context, dir string) {
	var samples [syncSamples]time.Duration
	for i := 0; ; i++ {
		h.free.Store(store.FreeSpace(dir))
		freeBytes.Set(float64(h.free.Load()))
		start := time.Now()
		samples[i%syncSamples] = 0
		h.syncing.Store(&start)
		if err := writeSynced(filepath.Join(dir, "pulse"), make([]byte, 512)); err == nil {
			samples[i%syncSamples] = time.Since(start)
			h.refusal.Store(nil)
		} else {
			h.refusal.Store(&err)
		}
		h.last.Store(int64(samples[i%syncSamples]))
		h.syncing.Store(nil)
		quickest := slices.Min(samples[:])
		h.sync.Store(int64(quickest))
		syncSeconds.Set(quickest.Seconds())
		// A slow write is repeated at once, so that a disk which has turned slow is soon known to be.
		pause := healthEvery
		if samples[i%syncSamples] > max(slowSync, slowRatio*quickest) {
			pause = 0
		}
		if !clock.Pause(ctx, pause) {
			return
		}
	}
}

// writeSynced overwrites the start of a file, which costs the file system no more than an append to the log.
func writeSynced(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, unix.Fdatasync(int(file.Fd())), file.Close())
}
