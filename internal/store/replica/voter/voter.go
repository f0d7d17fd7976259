// Package voter runs one member's part in the ledger's log, on go.etcd.io/raft.
//
// The core holds Raft under a lock, and never waits. What takes time is handed to a goroutine of its own: the writer
// syncs the log, the applier runs the machine, the snapshotter saves it, and a link for each other member sends.
// So a leader's entries travel while its own disk syncs, and each stage takes all that has gathered in one go.
package voter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/store/election"
	"stayline/internal/store/replica/disk"
	"stayline/internal/store/replica/wire"
)

// Raft's own timeouts are a calm last resort. Elections are started with Campaign.
const (
	Heartbeat     = 50 * time.Millisecond
	ElectionTicks = 20

	defaultRetain = 32 << 20
)

// ErrFailed marks the end of a voter whose disk cannot be trusted: a write failed, or it contradicts the leader.
var ErrFailed = errors.New("the ledger's log has failed")

// Config describes a voter.
type Config struct {
	Disk   *disk.Log // The voter closes it.
	State  *State
	Dialer *wire.Dialer
	// Retain is how many bytes of the log stay in memory for a follower that falls behind: 32 MiB if 0.
	// The sizes at which snapshots are taken follow from it.
	Retain int
	// Stretch, if set, says how many times longer than usual an election may take now.
	Stretch func() int
	// VotesApart, if set, says whether a vote may be kept beside the log now.
	VotesApart func() bool
	// SendsTail, if set, says whether every member knows the messages of election.Shortcuts.Tail.
	SendsTail func() bool
	Log       *slog.Logger
}

// Voter is one run of a member's Raft. A learner is one too.
type Voter struct {
	*core
	config  Config
	ctx     context.Context
	stop    context.CancelCauseFunc
	serving atomic.Bool

	mu    sync.Mutex // Keeps a task from starting while Close waits.
	tasks sync.WaitGroup
}

// Start restores the machine from the disk, and runs until Close or a failure.
func Start(config Config) (*Voter, error) {
	config.Retain = cmp.Or(config.Retain, defaultRetain)
	v := &Voter{config: config}
	v.ctx, v.stop = context.WithCancelCause(context.Background())
	if err := v.start(); err != nil {
		v.Close()
		return nil, fmt.Errorf("%w: %w", ErrFailed, err)
	}
	return v, nil
}

func (v *Voter) start() error {
	votes, err := v.config.Disk.OpenVoteFile()
	if err != nil {
		return err
	}
	found := v.config.Disk.Found
	v.config.Disk.Found = disk.Contents{}
	memory, err := newMemory(found, v.config.Retain)
	if err != nil {
		return err
	}
	c := &core{self: v.config.Disk.Self, memory: memory, roll: found.Start.Roll, handed: found.Start.Index, fail: v.fail, stretch: v.config.Stretch, sendsTail: v.config.SendsTail}
	if c.stretch == nil {
		c.stretch = func() int { return 1 }
	}
	c.shortcuts = election.New(uint64(c.self.ID), votes, func() bool { return v.config.VotesApart != nil && v.config.VotesApart() })
	c.applier = newApplier(c, v.config.State)
	c.writer = newWriter(c, v.config.Disk, found.Start.Index)
	c.snapshotter = newSnapshotter(c, v.config)
	c.links = newLinks(c, v.config, v.spawn)
	if found.Start.Index > 0 {
		file, err := v.config.Disk.Snapshots.Open(found.Start.Index)
		if err != nil {
			return err
		}
		if err := c.applier.restore(file, found.Start); err != nil {
			return err
		}
	}
	if err := c.begin(v.config.Log); err != nil {
		return err
	}
	v.core = c
	for _, task := range []func(context.Context) error{c.writer.run, c.applier.run, c.snapshotter.run, c.tick, c.saveVotes} {
		v.spawn(func(ctx context.Context) {
			if err := task(ctx); err != nil {
				v.fail(err)
			}
		})
	}
	return nil
}

// spawn runs a task that Close waits for, and reports false if the voter has stopped.
func (v *Voter) spawn(task func(context.Context)) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.ctx.Err() != nil {
		return false
	}
	v.tasks.Go(func() { task(v.ctx) })
	return true
}

func (v *Voter) fail(cause error) { v.stop(fmt.Errorf("%w: %w", ErrFailed, cause)) }

// Err returns ErrFailed, with its cause, once the voter has stopped by itself.
func (v *Voter) Err() error {
	if cause := context.Cause(v.ctx); errors.Is(cause, ErrFailed) {
		return cause
	}
	return nil
}

// Close stops the voter and frees its disk.
func (v *Voter) Close() {
	v.mu.Lock()
	v.stop(nil)
	v.mu.Unlock()
	v.tasks.Wait()
	_ = v.config.Disk.Close() // All that anyone was told of is synced.
	leading.Set(0)
}
