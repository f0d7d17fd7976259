package voter

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"stayline/internal/base/queue"
	"stayline/internal/store/replica"
	"stayline/internal/store/replica/disk"
	"stayline/internal/store/replica/wire"
)

// applyJob is one of the following.
type applyJob struct {
	message   *raftpb.Message // Raft's MsgStorageApply.
	roll      disk.Roll       // After its entries.
	proposals []request       // Those of its entries that someone waits for, in order.

	reads []request

	file     *os.File // The leader's snapshot.
	restored disk.Point

	snapshot bool // A follower needs one.
}

// applier runs the machine.
type applier struct {
	core    *core
	state   *State
	jobs    *queue.Queue[applyJob]
	backlog atomic.Int64  // Bytes of entries that wait.
	eased   chan struct{} // The backlog has shrunk.
	applied atomic.Uint64
	point   disk.Point // The last entry applied.
	spare   []byte     // The last batch.
}

func newApplier(c *core, state *State) *applier {
	return &applier{core: c, state: state, jobs: queue.New[applyJob](), eased: make(chan struct{}, 1)}
}

func (a *applier) add(job applyJob) {
	a.backlog.Add(int64(costOf(job.message.GetEntries())))
	a.jobs.Add(job, queue.NoLimit) // See window and maxUnapplied.
}

// awaitBacklog is for one goroutine. It reports false if ctx ends first.
func (a *applier) awaitBacklog(ctx context.Context, limit int64) bool {
	for a.backlog.Load() > limit {
		select {
		case <-ctx.Done():
			return false
		case <-a.eased:
		}
	}
	return true
}

// run lets entries and urgent reads pass ordinary reads, which may see a later state just as well.
func (a *applier) run(ctx context.Context) error {
	var passed []request
	for jobs := []applyJob(nil); ; clear(jobs) {
		select {
		case <-ctx.Done():
			return nil
		case <-a.jobs.Ready():
		}
		began := time.Now()
		jobs = a.jobs.Take(jobs)
		for _, job := range jobs {
			job.reads = slices.DeleteFunc(job.reads, func(read request) bool {
				if !read.urgent {
					passed = append(passed, read)
				}
				return !read.urgent
			})
			if err := a.do(ctx, job); err != nil {
				return err
			}
		}
		// They go on until there is other work, but get as much time as that has just had.
		for until := time.Now().Add(time.Since(began)); len(passed) > 0 && ctx.Err() == nil; {
			a.answer(passed[0])
			if passed[0], passed = (request{}), passed[1:]; len(a.jobs.Ready()) > 0 && time.Now().After(until) {
				break
			}
		}
	}
}

func (a *applier) answer(read request) {
	if read.ctx.Err() == nil {
		answer, _ := a.state.read(read.data)
		read.reply(answer)
	}
}

func (a *applier) do(ctx context.Context, job applyJob) error {
	switch {
	case job.message != nil:
		return a.applyAll(ctx, job)
	case job.file != nil:
		return a.restore(job.file, job.restored)
	case job.snapshot:
		a.core.snapshotter.take(a.state, a.point)
	}
	for _, read := range job.reads {
		a.answer(read)
	}
	return nil
}

func (a *applier) applyAll(ctx context.Context, job applyJob) error {
	entries, waiting := job.message.Entries, job.proposals
	for _, entry := range entries {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		result, err := a.apply(entry)
		if err != nil {
			return fmt.Errorf("entry %d: %w", entry.GetIndex(), err)
		}
		a.applied.Store(entry.GetIndex())
		if len(waiting) > 0 && waiting[0].index == entry.GetIndex() {
			waiting[0].reply(result)
			waiting = waiting[1:]
		}
	}
	last, size := entries[len(entries)-1], costOf(entries)
	a.point = disk.Point{Index: last.GetIndex(), Term: last.GetTerm(), Roll: job.roll}
	appliedEntries.Add(float64(len(entries)))
	a.backlog.Add(-int64(size))
	select {
	case a.eased <- struct{}{}:
	default:
	}
	a.core.drive(func(node *raft.RawNode) {
		for _, response := range job.message.Responses {
			_ = node.Step(response) // It takes any from the applier.
		}
		a.core.memory.noteApplied(entries)
		a.core.proposals.noteApplied(job.proposals)
	})
	if a.core.snapshotter.due(size) {
		a.core.snapshotter.take(a.state, a.point)
	}
	return nil
}

func (a *applier) apply(entry *raftpb.Entry) (result []byte, err error) {
	if entry.GetType() != raftpb.EntryNormal || len(entry.Data) == 0 {
		return nil, nil
	}
	index, content := entry.GetIndex(), entry.Data[1:]
	if entry.Data[0] == wire.BatchEntry || entry.Data[0] == wire.LevelEntry {
		if content, err = wire.Unpack(a.spare, entry.Data); err != nil {
			return nil, err
		}
		a.spare = content
	}
	err = a.state.advance(index, func(machine replica.Machine) error {
		switch entry.Data[0] {
		case wire.BatchEntry, wire.LevelEntry:
			if result = machine.Apply(replica.Index(index), content); result == nil {
				return errors.New("this build cannot read the batch")
			}
		case wire.ForkEntry:
			machine.Fork(replica.Index(index), string(content))
		default:
			return fmt.Errorf("this build knows no entry of kind %d", entry.Data[0])
		}
		return nil
	})
	return result, err
}

// Replay brings a new machine to the end of a disk's log, committed or not. No voter may have taken the disk.
func Replay(log *disk.Log, machine replica.Machine) error {
	a := newApplier(nil, NewState(machine))
	file, err := log.Snapshots.Open(log.Found.Start.Index)
	if err != nil {
		return err
	}
	if err := a.restore(file, log.Found.Start); err != nil {
		return err
	}
	for _, entry := range log.Found.Entries {
		if _, err := a.apply(entry); err != nil {
			return err
		}
	}
	return nil
}

// restore closes the file.
func (a *applier) restore(file *os.File, point disk.Point) error {
	defer func() { _ = file.Close() }()
	if err := a.state.advance(point.Index, func(machine replica.Machine) error {
		_, err := disk.Load(file, machine.Restore)
		return err
	}); err != nil {
		return fmt.Errorf("the snapshot at %d: %w", point.Index, err)
	}
	a.point = point
	a.applied.Store(point.Index)
	return nil
}
