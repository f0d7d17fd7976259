package voter

import (
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/queue"
	"stayline/internal/store/replica"
	"stayline/internal/store/replica/disk"
)

const (
	// A snapshot is due when the log since the last is this many times its size. That bounds both the share of
	// the work that goes into snapshots, and what a restart must apply.
	logPerSnapshot = 3
	// A small state under a busy log would be saved every few seconds. So a log that reaches its least size at more
	// than busyLog bytes a second may go on to busyFactor times that.
	busyLog, busyFactor = 1 << 20, 6
	snapshotRetry       = time.Second
)

type capture struct {
	point disk.Point
	write func(io.Writer) error
}

// snapshotter saves the machine's state while the applier goes on, and deletes what that makes needless.
type snapshotter struct {
	core     *core
	disk     *disk.Log
	log      *slog.Logger
	least    int
	captures chan capture
	marked   *queue.Queue[uint64]
	busy     atomic.Bool
	size     atomic.Int64 // Of the last snapshot.

	// Only the applier uses these.
	grown   int
	takenAt time.Time
	spread  float64 // Keeps the members from all saving at once.
}

func newSnapshotter(c *core, config Config) *snapshotter {
	return &snapshotter{
		core: c, disk: config.Disk, log: config.Log, least: config.Retain,
		captures: make(chan capture, 1), marked: queue.New[uint64](), spread: 1 + rand.Float64()/2,
	}
}

// due notes that the log has grown.
func (s *snapshotter) due(grown int) bool {
	s.grown += grown
	least := s.least
	if time.Since(s.takenAt).Seconds()*busyLog < float64(least) {
		least *= busyFactor
	}
	return float64(s.grown) > s.spread*float64(max(least, logPerSnapshot*int(s.size.Load())))
}

// take captures the state, unless the last capture is still being saved.
func (s *snapshotter) take(state *State, point disk.Point) {
	if point.Index > 0 && s.busy.CompareAndSwap(false, true) {
		s.grown, s.takenAt = 0, time.Now()
		state.Inspect(func(replica.Index) { s.captures <- capture{point, state.machine.Snapshot()} })
	}
}

// purge says that the log now begins at an index.
func (s *snapshotter) purge(index uint64) { s.marked.Add(index, queue.NoLimit) }

func (s *snapshotter) run(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.marked.Ready():
			for _, index := range s.marked.Take(nil) {
				s.disk.Purge(index)
			}
		case captured := <-s.captures:
			s.save(ctx, captured)
			s.busy.Store(false)
		}
	}
}

// save may fail without harm: the log holds everything until a snapshot is marked.
func (s *snapshotter) save(ctx context.Context, captured capture) {
	began := time.Now()
	size, err := s.disk.Snapshots.Save(captured.point, func(w io.Writer) error { return captured.write(cancelWriter{ctx, w}) })
	if err != nil {
		if ctx.Err() == nil {
			s.log.Warn("a snapshot of the ledger could not be saved", "err", err)
			snapshotFailures.Inc()
		}
		clock.Pause(ctx, snapshotRetry)
		return
	}
	s.size.Store(int64(size))
	snapshotBytes.Set(float64(size))
	s.log.Debug("saved a snapshot of the ledger", "index", captured.point.Index, "bytes", size, "took", time.Since(began))
	s.core.writer.add(writeJob{taken: &captured.point})
}

type cancelWriter struct {
	ctx context.Context
	to  io.Writer
}

func (w cancelWriter) Write(data []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	return w.to.Write(data)
}
