package voter

import (
	"context"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"stayline/internal/base/queue"
	"stayline/internal/store/replica/disk"
)

// maxUnapplied is how far a follower's applying may lag before it stores no more. The leader then sends no more
// than maxInflightBytes, and holds proposals back if it needs this follower for a majority.
const maxUnapplied = 8 << 20

// writeJob is one of the following.
type writeJob struct {
	message  *raftpb.Message // Raft's MsgStorageAppend.
	received *disk.Point     // The leader's snapshot in that message.
	taken    *disk.Point     // A snapshot of the member's own.
	sync     bool
}

// writer stores what Raft appends, with one sync for all that has gathered, and only then lets the answers go.
type writer struct {
	core    *core
	disk    *disk.Log
	jobs    *queue.Queue[writeJob]
	unsaved atomic.Int64 // Entries that wait or are being synced.
	synced  atomic.Int64 // How long the last sync took.
	start   uint64       // The last snapshot marked.

	// The group being gathered.
	state     *raftpb.HardState
	entries   []*raftpb.Entry
	messages  []*raftpb.Message
	syncAsked bool
}

func newWriter(c *core, log *disk.Log, start uint64) *writer {
	return &writer{core: c, disk: log, jobs: queue.New[writeJob](), start: start}
}

func (w *writer) add(job writeJob) {
	w.unsaved.Add(int64(len(job.message.GetEntries())))
	w.jobs.Add(job, queue.NoLimit) // The leader bounds what it sends.
}

func (w *writer) idle() bool { return w.unsaved.Load() == 0 }

func (w *writer) run(ctx context.Context) (err error) {
	defer catch(&err)
	for jobs := []writeJob(nil); ; clear(jobs) {
		select {
		case <-ctx.Done():
			return nil
		case <-w.jobs.Ready():
		}
		if !w.core.applier.awaitBacklog(ctx, maxUnapplied) || !w.core.shortcuts.Gather(ctx) {
			return nil
		}
		jobs = w.jobs.Take(jobs)
		for _, job := range jobs {
			if err := w.gather(job); err != nil {
				return err
			}
		}
		if err := w.flush(); err != nil {
			return err
		}
	}
}

func (w *writer) gather(job writeJob) error {
	var state *raftpb.HardState
	if m := job.message; m.GetTerm() != 0 {
		state = &raftpb.HardState{Term: m.Term, Vote: m.Vote, Commit: m.Commit}
	}
	switch {
	case job.received != nil:
		if err := w.install(*job.received, state); err != nil {
			return err
		}
	case job.taken != nil && job.taken.Index > w.start:
		return w.mark(*job.taken, nil)
	}
	if state != nil {
		w.state = state
	}
	if job.message != nil {
		w.entries, w.messages = append(w.entries, job.message.Entries...), append(w.messages, job.message)
	}
	w.syncAsked = w.syncAsked || job.sync
	return nil
}

func (w *writer) mark(point disk.Point, state *raftpb.HardState) error {
	if err := w.flush(); err != nil {
		return err
	}
	if err := w.disk.Mark(point, state); err != nil {
		return err
	}
	w.start = point.Index
	w.core.drive(func(*raft.RawNode) { w.core.memory.latest = point })
	w.core.snapshotter.purge(point.Index)
	return nil
}

// install replaces the log and the machine's state with the leader's snapshot.
func (w *writer) install(point disk.Point, state *raftpb.HardState) error {
	file, err := w.disk.Snapshots.Open(point.Index)
	if err != nil {
		return err
	}
	if err = w.mark(point, state); err == nil {
		err = w.core.memory.ApplySnapshot(point.ForRaft())
	}
	if err != nil {
		_ = file.Close()
		return err
	}
	w.core.applier.add(applyJob{file: file, restored: point})
	return nil
}

func (w *writer) flush() error {
	began := time.Now()
	if err := w.disk.Save(w.state, w.entries); err != nil {
		return err
	}
	if len(w.entries) > 0 {
		took := time.Since(began)
		w.synced.Store(int64(took))
		syncSeconds.Observe(took.Seconds())
		w.core.shortcuts.NoteSync(took)
	} else if w.syncAsked {
		if err := w.disk.Sync(); err != nil {
			return err
		}
	}
	for _, m := range w.messages {
		if err := w.core.memory.Append(m.Entries); err != nil {
			return err
		}
	}
	w.unsaved.Add(-int64(len(w.entries)))
	w.core.drive(func(*raft.RawNode) {
		for _, m := range w.messages {
			for _, response := range m.Responses {
				w.core.deliver(response)
			}
		}
	})
	clear(w.entries)
	clear(w.messages)
	w.state, w.entries, w.messages, w.syncAsked = nil, w.entries[:0], w.messages[:0], false
	return nil
}
