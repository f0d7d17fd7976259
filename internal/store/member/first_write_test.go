package member

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"stayline/internal/base/nettest"
	"stayline/internal/store/election"
)

// distant is the root's Raft on a virtual clock, with a disk and links that only take time.
type distant struct {
	server
	storage.Storage
	rafthttp.Transporter
	raft    *asyncRaft
	others  map[raftID]*distant
	pace    pace
	links   map[raftID]chan func()
	led     chan struct{}
	applied chan struct{} // The write has been.

	mu     sync.Mutex
	logged *raftpb.HardState
	last   uint64 // The last index on its disk.
	voted  uint64 // The last term in its vote file.
	broken func(string, ...any)
}

type slowVotes struct{ *distant }

func (v slowVotes) Save(term, _ uint64) error {
	time.Sleep(v.pace.sync)
	v.mu.Lock()
	defer v.mu.Unlock()
	v.voted = term
	return nil
}

func (d *distant) id() raftID               { return raftID(d.raft.self) }
func (d *distant) elected() <-chan struct{} { return d.led }

func (d *distant) forgetLeader(ctx context.Context) {
	_ = d.raft.ForgetLeader(ctx)
	for _, request := range d.raft.shortcuts.Requests() {
		_ = d.raft.Step(ctx, request)
	}
}

func (d *distant) campaign(ctx context.Context, order ...raftID) {
	if d.raft.shortcuts.MayCampaign(d.pace.timeout(), order) {
		_ = d.raft.Campaign(ctx)
	}
}

func (d *distant) Save(state *raftpb.HardState, entries []*raftpb.Entry) error {
	if len(entries) > 0 || state != nil && raft.MustSync(state, d.logged, 0) {
		time.Sleep(d.pace.sync)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if state != nil {
		d.logged = state
	}
	if len(entries) > 0 {
		d.last = entries[len(entries)-1].GetIndex()
	}
	return nil
}

func (d *distant) Send(messages []*raftpb.Message) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, m := range messages {
		if kind := m.GetType(); !m.GetReject() && (kind == raftpb.MsgAppResp && m.GetIndex() > d.last || kind == raftpb.MsgVoteResp && m.GetTerm() > d.voted) {
			d.broken("member %d promised what its disk lacks: %v", d.id(), m)
		}
		if to, due := d.others[raftID(m.GetTo())], time.Now().Add(d.pace.trip/2); to != nil {
			d.links[to.id()] <- func() {
				time.Sleep(time.Until(due))
				_ = to.raft.Step(to.raft.ctx, m)
			}
		}
	}
}

// run stands for etcd's loop.
func (d *distant) run(ctx context.Context) {
	defer d.raft.Stop()
	announce, applied := sync.OnceFunc(func() { close(d.led) }), sync.OnceFunc(func() { close(d.applied) })
	for {
		select {
		case <-ctx.Done():
			return
		case ready := <-d.raft.Ready():
			if ready.SoftState != nil && ready.Lead != 0 && ready.Lead != lostLeader {
				announce()
			}
			if slices.ContainsFunc(ready.CommittedEntries, func(e *raftpb.Entry) bool { return string(e.Data) == "fence" }) {
				applied()
			}
			d.Send(ready.Messages)
			d.raft.Advance()
		}
	}
}

const lostLeader = 5

// survivors returns three of five members. The other two, the leader among them, were lost with their site.
func survivors(ctx context.Context, t *testing.T, p pace, tasks *sync.WaitGroup) map[raftID]*distant {
	all := map[raftID]*distant{}
	for id := raftID(1); id <= 3; id++ {
		d := &distant{others: all, pace: p, links: map[raftID]chan func(){}, led: make(chan struct{}), applied: make(chan struct{}), last: 1, broken: t.Errorf}
		d.raft = &asyncRaft{self: uint64(id), memory: raft.NewMemoryStorage(), log: d, transport: d, shortcuts: election.New(uint64(id), slowVotes{d}, func() bool { return true })}
		first := &raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3, 4, lostLeader}}}
		nettest.Must(t, d.raft.memory.ApplySnapshot(&raftpb.Snapshot{Metadata: first}))
		d.raft.start(&raft.Config{
			ID: uint64(id), Storage: d.raft.memory, ElectionTick: electionTicks, HeartbeatTick: 1, PreVote: true, CheckQuorum: true, MaxInflightMsgs: 8, MaxSizePerMsg: 1 << 20,
			Logger: &raft.DefaultLogger{Logger: slog.NewLogLogger(slog.DiscardHandler, 0)},
		})
		for to := raftID(1); to <= 3; to++ {
			link := make(chan func(), 1000)
			d.links[to] = link
			tasks.Go(func() {
				for {
					select {
					case <-ctx.Done():
						return
					case arrive := <-link:
						arrive()
					}
				}
			})
		}
		all[id] = d
	}
	for _, d := range all {
		tasks.Go(func() { d.run(ctx) })
	}
	return all
}

// hearLeader gives a member the lost leader's entries up to an index, one at a time.
func (d *distant) hearLeader(ctx context.Context, upTo uint64) {
	for index := uint64(2); index <= upTo; index++ {
		_ = d.raft.Step(ctx, &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: new(uint64(lostLeader)), To: &d.raft.self, Term: new(uint64(2)), Index: new(index - 1), LogTerm: new(min(index-1, 2)),
			Entries: []*raftpb.Entry{{Term: new(uint64(2)), Index: &index}},
		})
		synctest.Wait()
	}
}

// Each member is still syncing an entry of the lost leader's, with another behind it, and the first turn is a dead member's.
func TestTheFirstWriteAfterALostLeaderTakesTwoSyncsAndThreeRoundTrips(t *testing.T) {
	const ms = time.Millisecond
	for _, p := range []pace{{}, {trip: 70 * ms}, {sync: 3 * ms, trip: 250 * ms}, {sync: 300 * ms}, {sync: 2000 * ms}, {sync: 2000 * ms, trip: 70 * ms}} {
		for name, c := range map[string]struct {
			logs   [3]uint64
			late   time.Duration // The second member forgets the leader so much later.
			winner raftID
			trips  time.Duration
		}{
			"equal logs":          {[3]uint64{3, 3, 3}, 0, 1, 3},
			"a voter is late":     {[3]uint64{3, 3, 3}, p.trip/2 + 8*ms, 1, 3},
			"the first is behind": {[3]uint64{2, 3, 3}, 0, 2, 4}, // It has to be caught up.
		} {
			t.Run(fmt.Sprint(name, p), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					var tasks sync.WaitGroup
					defer tasks.Wait()
					ctx, cancel := context.WithCancel(t.Context())
					defer cancel()
					all := survivors(ctx, t, p, &tasks)
					for id, d := range all {
						d.hearLeader(ctx, c.logs[id-1])
					}
					began := time.Now()
					for id, d := range all {
						returned := make(chan struct{}, 1)
						returned <- struct{}{} // As when the others started, long ago.
						tasks.Go(func() {
							if id == 2 {
								time.Sleep(c.late)
							}
							replaceLeader(ctx, d, []raftID{4, 1, 2, 3}, p, returned)
						})
					}
					tasks.Go(func() {
						time.Sleep(firstTurn)
						_ = all[c.winner].raft.Propose(ctx, []byte("fence"))
					})
					limit := 2*p.sync + p.sync/10 + c.trips*p.trip + 5*leastTurn
					select {
					case <-all[c.winner].applied:
					case <-time.After(time.Minute):
					}
					if status := all[c.winner].raft.Status(); time.Since(began) > limit || status.Lead != uint64(c.winner) || status.GetTerm() != 3 {
						t.Errorf("it took %v and not %v, and member %d leads in term %d", time.Since(began), limit, status.Lead, status.GetTerm())
					}
				})
			})
		}
	}
}
