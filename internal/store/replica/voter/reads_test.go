package voter

import (
	"context"
	"io"
	"log/slog"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"stayline/internal/base/level"
	"stayline/internal/base/nettest"
	"stayline/internal/store/quorum"
	"stayline/internal/store/replica"
	"stayline/internal/store/replica/disk"
	"stayline/internal/store/replica/wire"
)

// counter is a machine that counts its batches.
type counter struct{ batches byte }

func (c *counter) Apply(replica.Index, []byte) []byte { c.batches++; return []byte{} }
func (*counter) Fork(replica.Index, string)           {}
func (c *counter) Read([]byte) []byte                 { return []byte{c.batches} }
func (*counter) Snapshot() func(io.Writer) error      { return func(io.Writer) error { return nil } }
func (*counter) Restore(io.Reader) error              { return nil }

// loneLeader returns a member that has restarted with one batch in its log, and has just been elected.
func loneLeader(t *testing.T) (v *Voter, turn func()) {
	dir, self, state := t.TempDir(), quorum.Seat{ID: 1}, NewState(&counter{})
	log, err := disk.Create(dir, self)
	nettest.Must(t, err)
	nettest.Must(t, log.Begin(disk.Roll{Seats: []quorum.Seat{self}}, "founded", state.Empty))
	term, last := log.Found.Last()
	nettest.Must(t, log.Save(nil, []*raftpb.Entry{{Term: &term, Index: new(last + 1), Data: wire.Pack([]byte("confirmed"))}}))
	nettest.Must(t, log.Close())
	log, err = disk.Open(dir)
	nettest.Must(t, err)
	v, err = Start(Config{Disk: log, State: state, Log: slog.New(slog.DiscardHandler)})
	nettest.Must(t, err)
	t.Cleanup(v.Close)

	// From here on the test takes the turns of the writer and the applier.
	v.stop(nil)
	v.tasks.Wait()
	turn = func() {
		for _, job := range v.writer.jobs.Take(nil) {
			nettest.Must(t, v.writer.gather(job))
		}
		nettest.Must(t, v.writer.flush())
		for _, job := range v.applier.jobs.Take(nil) {
			nettest.Must(t, v.applier.do(t.Context(), job))
		}
	}
	for v.Campaign(); v.Status().Leader != self.ID; {
		turn()
	}
	return v, turn
}

func read(t *testing.T, v *Voter, answer *[]byte) {
	nettest.Must(t, v.whileLeading(v.Status().Term, func(*raft.RawNode) {
		v.reads.waiting = append(v.reads.waiting, request{ctx: t.Context(), reply: func(a []byte) { *answer = a }})
	}))
}

// The commit index is not synced, so after a crash a lone member's lies before batches that it has confirmed.
func TestALoneMemberThatHasRestartedAnswersNoReadFromBeforeItsLastBatch(t *testing.T) {
	v, turn := loneLeader(t)
	var answer []byte
	read(t, v, &answer)
	for range 3 {
		turn()
	}
	if len(answer) != 1 || answer[0] != 1 {
		t.Errorf("the read saw %v batches", answer)
	}
}

func TestReadsGoOnWhenTheOnlyOtherVoterIsRemovedBeforeItConfirmsOne(t *testing.T) {
	v, turn := loneLeader(t)
	other := quorum.Seat{ID: 2}
	other.Member.Endpoint.AddrPort = netip.MustParseAddrPort("127.0.0.2:7400") // A stopped voter dials nobody.
	step := func(do func(*raft.RawNode) error) {
		v.drive(func(node *raft.RawNode) { nettest.Must(t, do(node)) })
		for range 3 {
			turn()
		}
	}
	step(func(*raft.RawNode) error { return nil })
	for _, kind := range []raftpb.ConfChangeType{raftpb.ConfChangeAddLearnerNode, raftpb.ConfChangeAddNode, raftpb.ConfChangeRemoveNode} {
		step(func(node *raft.RawNode) error { return node.ProposeConfChange(disk.Change(kind, other)) })
	}
	var during, after []byte
	read(t, v, &during)
	if turn(); during != nil {
		t.Fatal("a read was answered without a majority")
	}
	step(func(node *raft.RawNode) error {
		status := node.Status()
		return node.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(uint64(other.ID)), Term: status.Term, Index: new(status.Progress[status.ID].Match)})
	})
	read(t, v, &after)
	if turn(); during == nil || after == nil {
		t.Errorf("with the seats %v, the read during the removal got %v, and the one after it %v", v.Status().Seats, during, after)
	}
}

func (*counter) Vet([]byte) (level.Level, []byte) { return level.Base, nil }

func TestARoundOfReadsWaitsForNoEarlierOneAndAnswersNoLaterRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member, r, rounds := undriven(t), reads{}, uint64(0)
		for range 3 {
			r.waiting = append(r.waiting, request{})
			r.confirm(member.node, &rounds)
			time.Sleep(overlapAfter)
		}
		if len(r.confirming) != 3 {
			t.Fatalf("%d rounds are under way", len(r.confirming))
		}
		r.note([]raft.ReadState{{Index: 7, RequestCtx: []byte("of another term")}, {Index: 9, RequestCtx: r.confirming[1].name}})
		if len(r.due(8)) != 0 || len(r.due(9)) != 2 || len(r.confirming) != 1 {
			t.Errorf("the second round left %+v", r)
		}
	})
}

func TestABusyLeaderHoldsOnlyOrdinaryReadsForItsNextGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		woken := false
		c := &core{groups: newGroups(func() { woken = true })}
		if c.reads.add(request{}, false); !c.readsDue() {
			t.Error("a quiet leader holds a read")
		}
		for range groupBurst {
			c.groups.start()
		}
		if c.readsDue() {
			t.Error("a busy leader holds no read")
		}
		time.Sleep(time.Second/groupsPerSecond + time.Microsecond)
		if synctest.Wait(); !woken || !c.readsDue() || !c.groups.start() {
			t.Errorf("the read does not go with the next group; woken: %v", woken)
		}
		if c.reads.add(request{}, true); !c.readsDue() {
			t.Error("an urgent read is held")
		}
	})
}

// A takeover's lists come just before its fences.
func TestANewLeadersFirstWriteConfirmsTheReadsBeforeItAndNoOthers(t *testing.T) {
	c, term := undriven(t), new(uint64)
	c.Campaign()
	*term = c.Status().Term + 1
	hear := func(kind raftpb.MessageType, index uint64) {
		for _, job := range c.writer.jobs.Take(nil) {
			nettest.Must(t, c.writer.gather(job))
		}
		nettest.Must(t, c.writer.flush())
		c.drive(func(node *raft.RawNode) {
			for _, from := range []uint64{1, 2} {
				nettest.Must(t, node.Step(&raftpb.Message{Type: &kind, From: &from, To: new(uint64(1)), Term: term, Index: &index}))
			}
		})
		for _, job := range c.applier.jobs.Take(nil) {
			nettest.Must(t, c.applier.do(t.Context(), job))
		}
	}
	hear(raftpb.MsgPreVoteResp, 0)
	hear(raftpb.MsgVoteResp, 0)
	var answers [2]int
	ask := func(i int) {
		nettest.Must(t, c.whileLeading(*term, func(*raft.RawNode) {
			c.reads.add(request{ctx: t.Context(), reply: func([]byte) { answers[i]++ }}, true)
		}))
	}
	ask(0)
	nettest.Must(t, c.whileLeading(*term, func(*raft.RawNode) {
		c.proposals.add(request{ctx: t.Context(), data: wire.Pack([]byte("fence")), reply: func([]byte) {}}, true)
	}))
	ask(1)
	fence := c.proposals.placed[0].index
	if hear(raftpb.MsgAppResp, fence-1); answers != [2]int{0, 0} {
		t.Fatalf("an entry from before the reads got them %v answers", answers)
	}
	if hear(raftpb.MsgAppResp, fence); answers != [2]int{1, 0} {
		t.Fatalf("the fence got them %v answers", answers)
	}
	for _, m := range c.links.to[2].messages.Take(nil) {
		if m.GetType() == raftpb.MsgHeartbeat {
			c.receive(quorum.Seat{ID: 2}, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: m.To, To: m.From, Term: term, Context: m.Context})
		}
	}
	if hear(raftpb.MsgAppResp, fence); answers != [2]int{1, 1} {
		t.Errorf("after the round they have %v answers", answers)
	}
}

func TestAnEntryAndAnUrgentReadPassOrdinaryReads(t *testing.T) {
	v, _ := loneLeader(t)
	ctx, stop := context.WithCancel(t.Context())
	var order []string
	named := func(name string, urgent bool) request {
		return request{ctx: t.Context(), urgent: urgent, index: 100, reply: func([]byte) {
			if order = append(order, name); len(order) == 4 {
				stop()
			}
		}}
	}
	v.applier.jobs.Take(nil)
	v.applier.add(applyJob{reads: []request{named("phones", false), named("list", true), named("notes", false)}})
	entry := &raftpb.Entry{Index: new(uint64(100)), Data: wire.Pack([]byte("claim"))}
	v.applier.add(applyJob{message: &raftpb.Message{Entries: []*raftpb.Entry{entry}}, proposals: []request{named("claim", false)}})
	if nettest.Must(t, v.applier.run(ctx)); !slices.Equal(order, []string{"list", "claim", "phones", "notes"}) {
		t.Errorf("they were answered in the order %v", order)
	}
}
