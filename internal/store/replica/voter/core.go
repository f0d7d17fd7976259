package voter

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"stayline/internal/store/election"
	"stayline/internal/store/quorum"
	"stayline/internal/store/replica/disk"
)

const (
	maxAppend = 256 << 10
	// What the leader may have under way to one follower.
	maxInflightAppends = 8192
	maxInflightBytes   = 2 * mostWindow
)

// Status is what a voter knows of the group. It never changes: Changed is closed when there is a newer one.
type Status struct {
	Term    uint64
	Leader  quorum.ID     // 0 if it knows of none.
	Seats   []quorum.Seat // In order of ID. A learner knows none until it has a snapshot.
	Removed []quorum.ID   // Every ID that has lost its seat.
	Changed <-chan struct{}
	Elected <-chan struct{} // Closed when a new leader is known.
}

// core drives Raft, and hands what that asks for to the other parts.
type core struct {
	self        quorum.Seat
	memory      *memory
	writer      *writer
	applier     *applier
	snapshotter *snapshotter
	links       *links
	shortcuts   *election.Shortcuts
	fail        func(error)
	stretch     func() int
	sendsTail   func() bool
	status      atomic.Pointer[Status]
	crowd       crowd

	mu               sync.Mutex
	node             *raft.RawNode // nil once Raft has failed.
	roll             disk.Roll     // As of handed.
	handed           uint64        // The last entry that was given to the applier.
	handedTerm       uint64        // Its term, unless it came in a snapshot.
	groups           *groups
	proposals        proposals
	reads            reads
	readRounds       uint64
	changed, elected chan struct{}
}

func (c *core) begin(log *slog.Logger) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer catch(&err)
	c.node, err = raft.NewRawNode(&raft.Config{
		ID: uint64(c.self.ID), Storage: c.memory, Applied: c.handed, Logger: raftLogger(log),
		ElectionTick: ElectionTicks, HeartbeatTick: 1, PreVote: true, CheckQuorum: true, StepDownOnRemoval: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true,
		MaxSizePerMsg: maxAppend, MaxInflightMsgs: maxInflightAppends, MaxInflightBytes: maxInflightBytes,
		MaxCommittedSizePerReady: math.MaxInt64, // The writer bounds what waits to be applied.
	})
	if err != nil {
		return err
	}
	c.changed, c.elected = make(chan struct{}), make(chan struct{})
	c.status.Store(&Status{Changed: c.changed, Elected: c.elected})
	c.groups = newGroups(func() { c.drive(func(*raft.RawNode) {}) })
	c.links.connect(c.roll.Seats)
	c.settle()
	return nil
}

// catch turns Raft's panic at a broken invariant, such as a log that is shorter than it was, into an error.
func catch(err *error) {
	if problem := recover(); problem != nil {
		*err = fmt.Errorf("%v", problem)
	}
}

// drive calls Raft, and carries out what follows.
func (c *core) drive(call func(*raft.RawNode)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.node == nil {
		return
	}
	err := func() (err error) {
		defer catch(&err)
		call(c.node)
		c.settle()
		return nil
	}()
	if err != nil {
		c.node = nil
		c.fail(err)
	}
}

func (c *core) settle() {
	for {
		for c.node.HasReady() {
			c.handle(c.node.Ready())
		}
		basic := c.node.BasicStatus()
		c.publish(basic)
		if basic.RaftState != raft.StateLeader {
			return
		}
		// A new leader's commit index may lag until an entry of its own term commits. Raft waits for that only if there
		// are other voters.
		if c.handedTerm == basic.GetTerm() && c.readsDue() {
			c.reads.confirm(c.node, &c.readRounds)
		}
		// Raft drops proposals while it hands leadership over.
		if basic.LeadTransferee == raft.None {
			c.proposals.admit(c.node, c.groupRoom, int(c.applier.backlog.Load()))
			c.crowd.behind.Store(int64(c.proposals.behind))
		}
		if !c.node.HasReady() {
			return
		}
	}
}

// readsDue has a busy leader confirm ordinary reads as a group starts, and so in the same writes to the followers.
// They wait for no disk. journal/turns.md has the gain.
func (c *core) readsDue() bool {
	return len(c.reads.waiting) > 0 && (c.reads.urgent || c.groups.mayStart())
}

// groupRoom returns how many bytes of ordinary batches may go now. Unless they join an urgent one, they wait for a
// group to be due, and for the disk too, as they would have to anyway.
func (c *core) groupRoom(joining bool) int {
	if !joining && (!c.writer.idle() || !c.groups.mayStart()) {
		return 0
	}
	room := c.links.flows(c.node, c.roll.Seats).room(time.Duration(c.writer.synced.Load()))
	if room <= 0 {
		c.groups.putOff()
	} else if !joining {
		c.groups.start()
	}
	return room
}

func (c *core) handle(ready raft.Ready) {
	c.publish(c.node.BasicStatus()) // First, so that no request of a term that is over is matched with an entry.
	prompt := c.shortcuts.Sort(ready.Messages)
	for _, m := range ready.Messages {
		switch m.GetTo() {
		case raft.LocalAppendThread:
			c.store(m)
		case raft.LocalApplyThread:
			c.commit(m)
		default:
			// While groups follow closely, each tells the followers of the last one's commit.
			if m.GetType() != raftpb.MsgApp || len(m.Entries) > 0 || !c.groups.busy() || c.links.probeDue(quorum.ID(m.GetTo())) {
				c.links.send(m)
			}
		}
	}
	for _, m := range prompt {
		c.deliver(m)
	}
	c.reads.note(ready.ReadStates)
	if due := c.reads.due(c.handed); len(due) > 0 {
		c.applier.add(applyJob{reads: due})
	}
}

func (c *core) store(m *raftpb.Message) {
	job := writeJob{message: m}
	if !raft.IsEmptySnap(m.Snapshot) {
		point, err := disk.PointOf(m.Snapshot)
		if err != nil {
			panic(err)
		}
		job.received, c.handed = &point, point.Index
		c.setRoll(point.Roll)
	}
	for _, entry := range m.Entries {
		c.links.appended.Add(int64(len(entry.Data)))
	}
	if c.proposals.place(m.Entries); len(m.Entries) > 0 && c.handedTerm != c.Status().Term {
		c.reads.rideOn(m.Entries[0].GetIndex())
	}
	c.writer.add(job)
}

func (c *core) deliver(response *raftpb.Message) {
	if quorum.ID(response.GetTo()) == c.self.ID {
		_ = c.node.Step(response) // It refuses only the answers of a member that was removed.
	} else {
		c.links.send(response)
	}
}

func (c *core) saveVotes(ctx context.Context) error {
	return c.shortcuts.Run(ctx, func(answer *raftpb.Message) { c.drive(func(*raft.RawNode) { c.deliver(answer) }) })
}

// commit changes the members here and not in the applier, so that no change can reach Raft after a later snapshot.
func (c *core) commit(m *raftpb.Message) {
	for _, entry := range m.Entries {
		if roll, change := c.roll.After(entry); change != nil {
			c.setRoll(roll)
			c.node.ApplyConfChange(change)
			c.reads.startOver()
			c.writer.add(writeJob{sync: true}) // A restart must not bring a removed member back.
		}
	}
	last := m.Entries[len(m.Entries)-1]
	c.handed, c.handedTerm = last.GetIndex(), last.GetTerm()
	c.applier.add(applyJob{message: m, roll: c.roll, proposals: c.proposals.upTo(c.handed)})
}

func (c *core) setRoll(roll disk.Roll) {
	c.roll = roll
	c.memory.seats = roll.Seats
	c.links.drop(roll.Removed)
	c.links.connect(roll.Seats)
}

func (c *core) publish(basic raft.BasicStatus) {
	before, now := c.status.Load(), Status{Term: basic.GetTerm(), Leader: quorum.ID(basic.Lead), Seats: c.roll.Seats, Removed: c.roll.Removed}
	elected := now.Term != before.Term || now.Leader != before.Leader
	if !elected && slices.Equal(now.Seats, before.Seats) {
		return
	}
	if elected {
		c.proposals, c.reads = proposals{}, reads{} // Their connections close, and the clients ask the next leader.
		if leading.Set(0); now.Leader == c.self.ID {
			leading.Set(1)
		}
	}
	changed := c.changed
	c.changed = make(chan struct{})
	if elected && now.Leader != 0 {
		defer close(c.elected)
		c.elected = make(chan struct{})
	}
	now.Changed, now.Elected = c.changed, c.elected
	c.status.Store(new(now))
	close(changed)
}

func (c *core) tick(ctx context.Context) error {
	ticker := time.NewTicker(Heartbeat)
	defer ticker.Stop()
	for beat := 0; ; beat++ {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		c.drive(func(node *raft.RawNode) {
			// Heartbeats and their answers wait for no disk, but votes do.
			if c.Status().Leader != 0 || beat%c.stretch() == 0 {
				node.Tick()
			}
			if c.memory.wantsSnapshot {
				c.memory.wantsSnapshot = false
				c.applier.add(applyJob{snapshot: true})
			}
			c.memory.trim(c.neededAfter(node), int(c.snapshotter.size.Load()))
			if c.Status().Leader == c.self.ID {
				c.proposals.window.trip = c.links.flows(node, c.roll.Seats).trip()
			}
			windowBytes.Set(float64(c.proposals.window.size()))
			backlogBytes.Set(float64(c.proposals.backlog + c.proposals.queued + int(c.applier.backlog.Load())))
		})
	}
}

// neededAfter returns the end of the shortest log among the followers that answer.
func (c *core) neededAfter(node *raft.RawNode) uint64 {
	least, patience := c.handed, ElectionTicks*Heartbeat
	if c.memory.sent != 0 {
		patience = snapshotPatience // One stall of a slow member must not waste its snapshot.
	}
	if c.Status().Leader == c.self.ID {
		node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if c.links.heardWithin(quorum.ID(id), patience) {
				least = min(least, progress.Match)
			}
		})
	}
	return least
}

// ID returns the member's ID.
func (c *core) ID() quorum.ID { return c.self.ID }

// Status never blocks.
func (c *core) Status() Status { return *c.status.Load() }

// Applied returns the index of the last entry applied, which is on the disk.
func (c *core) Applied() uint64 { return c.applier.applied.Load() }

// LedAt returns when a leader was last heard.
func (c *core) LedAt() time.Time { return c.shortcuts.LedAt() }

// ForgetLeader frees the member to vote at once.
func (c *core) ForgetLeader() {
	c.drive(func(node *raft.RawNode) {
		_ = node.ForgetLeader()
		for _, request := range c.shortcuts.Requests() {
			_ = node.Step(request) // It refuses no request.
		}
	})
}

// Campaign starts a pre-vote, unless that would undo an election which only waits for the voters' disks. It gives way to
// the campaigns of members that come earlier in the order, if there is one.
func (c *core) Campaign(order ...quorum.ID) {
	c.drive(func(node *raft.RawNode) {
		if c.shortcuts.MayCampaign(time.Duration(c.stretch())*ElectionTicks*Heartbeat, order) {
			_ = node.Campaign()
			c.settle()
			c.sendTail(node)
		}
	})
}

// Transfer begins to hand leadership over. Batches wait meanwhile, for up to an election timeout.
func (c *core) Transfer(heir quorum.ID) {
	c.drive(func(node *raft.RawNode) { node.TransferLeader(uint64(heir)) })
}

// CaughtUp reports whether the member leads, and another is sent each entry as it comes.
func (c *core) CaughtUp(other quorum.ID) (caughtUp bool) {
	c.drive(func(node *raft.RawNode) {
		progress := node.Status().Progress[uint64(other)]
		caughtUp = progress.State == tracker.StateReplicate && progress.Next > c.handed && c.links.heardWithin(other, 4*Heartbeat)
	})
	return caughtUp
}
