package member

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"stayline/internal/base/queue"
	"stayline/internal/store/election"
)

// asyncRaft is the Raft that etcd is given in place of its own. etcd syncs its log in the loop that drives Raft, so
// heartbeats, reads and votes would all wait for the disk. Here a writer does that, as in the ledger, and etcd's loop is
// handed only what it is to send and to apply.
type asyncRaft struct {
	raft.Node
	self      uint64
	memory    *raft.MemoryStorage
	log       storage.Storage
	transport rafthttp.Transporter
	shortcuts *election.Shortcuts
	fail      func(error) // It never returns.

	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	ready  chan raft.Ready
	// handled has what Raft is told once etcd is through with a Ready.
	handled chan []*raftpb.Message
	writes  *queue.Queue[logWrite]
}

// logWrite is Raft's MsgStorageAppend, or a channel to close once all before it are in the log.
type logWrite struct {
	message *raftpb.Message
	reached chan struct{}
}

func (n *asyncRaft) start(config *raft.Config) {
	config.AsyncStorageWrites = true
	n.Node, n.ready, n.handled, n.writes = raft.RestartNode(config), make(chan raft.Ready), make(chan []*raftpb.Message), queue.New[logWrite]()
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.tasks.Go(n.pass)
	n.tasks.Go(n.write)
	n.tasks.Go(func() {
		if err := n.shortcuts.Run(n.ctx, n.deliver); err != nil {
			n.fail(err)
		}
	})
}

// Stop leaves in the log all that Raft has handed over.
func (n *asyncRaft) Stop() {
	n.cancel()
	n.Node.Stop()
	n.tasks.Wait()
	n.flush(n.writes.Take(nil))
}

func (n *asyncRaft) Ready() <-chan raft.Ready { return n.ready }

func (n *asyncRaft) Advance() {
	for _, m := range <-n.handled {
		n.deliver(m)
	}
}

func (n *asyncRaft) Step(ctx context.Context, m *raftpb.Message) error {
	if !n.shortcuts.Hear(m) {
		return nil
	}
	return n.Node.Step(ctx, m)
}

func (n *asyncRaft) deliver(m *raftpb.Message) {
	if m.GetTo() == n.self {
		_ = n.Node.Step(n.ctx, m) // It fails only when the server stops.
	} else if n.ctx.Err() == nil {
		n.transport.Send([]*raftpb.Message{m})
	}
}

// pass shares out what Raft asks for between the writer and etcd.
func (n *asyncRaft) pass() {
	for {
		var asked raft.Ready
		select {
		case <-n.ctx.Done():
			return
		case asked = <-n.Node.Ready():
		}
		prompt := n.shortcuts.Sort(asked.Messages)
		ready, then := raft.Ready{SoftState: asked.SoftState, ReadStates: asked.ReadStates}, []*raftpb.Message(nil)
		for _, m := range asked.Messages {
			switch {
			case m.GetTo() == raft.LocalApplyThread:
				ready.CommittedEntries, then = m.Entries, append(then, m.Responses...)
			case m.GetTo() != raft.LocalAppendThread:
				ready.Messages = append(ready.Messages, m)
			case raft.IsEmptySnap(m.Snapshot):
				n.writes.Add(logWrite{message: m}, queue.NoLimit) // The leader bounds what it sends, and each client what it proposes.
			default: // etcd stores a snapshot in step with its database.
				n.awaitWriter()
				ready.Snapshot, ready.HardState, ready.Entries, then = m.Snapshot, asked.HardState, m.Entries, append(then, m.Responses...)
			}
		}
		then = append(then, prompt...)
		if ready.SoftState == nil && len(ready.ReadStates)+len(ready.Messages)+len(then) == 0 {
			continue
		}
		select {
		case <-n.ctx.Done():
			return
		case n.ready <- ready:
		}
		select {
		case <-n.ctx.Done():
			return
		case n.handled <- then:
		}
	}
}

func (n *asyncRaft) awaitWriter() {
	reached := make(chan struct{})
	n.writes.Add(logWrite{reached: reached}, queue.NoLimit)
	select {
	case <-n.ctx.Done():
	case <-reached:
	}
}

func (n *asyncRaft) write() {
	for writes := []logWrite(nil); ; clear(writes) {
		select {
		case <-n.ctx.Done():
			return
		case <-n.writes.Ready():
		}
		if !n.shortcuts.Gather(n.ctx) {
			return
		}
		writes = n.writes.Take(writes)
		n.flush(writes)
	}
}

// flush stores a group with one sync, and only then lets its answers go.
func (n *asyncRaft) flush(writes []logWrite) {
	var (
		state   *raftpb.HardState
		entries []*raftpb.Entry
	)
	for _, w := range writes {
		if m := w.message; m.GetTerm() != 0 {
			state = &raftpb.HardState{Term: m.Term, Vote: m.Vote, Commit: m.Commit}
		}
		entries = append(entries, w.message.GetEntries()...)
	}
	began := time.Now()
	if err := n.log.Save(state, entries); err != nil {
		n.fail(err)
	}
	if len(entries) > 0 {
		n.shortcuts.NoteSync(time.Since(began))
	}
	for _, w := range writes {
		if err := n.memory.Append(w.message.GetEntries()); err != nil {
			n.fail(err)
		}
	}
	for _, w := range writes {
		for _, answer := range w.message.GetResponses() {
			n.deliver(answer)
		}
		if w.reached != nil {
			close(w.reached)
		}
	}
}

// etcdsLog is the log as etcd sees it.
type etcdsLog struct {
	storage.Storage
	raft *asyncRaft
}

// Save spares etcd's loop the log's lock, which a sync holds. It has something to save only with a snapshot.
func (l etcdsLog) Save(state *raftpb.HardState, entries []*raftpb.Entry) error {
	if raft.IsEmptyHardState(state) && len(entries) == 0 {
		return nil
	}
	return l.Storage.Save(state, entries)
}

// SaveSnap waits for the commit index, since a snapshot beyond the one in the log does not count at a restart.
func (l etcdsLog) SaveSnap(snapshot *raftpb.Snapshot) error {
	l.raft.awaitWriter()
	return l.Storage.SaveSnap(snapshot)
}
