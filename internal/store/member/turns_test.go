package member

import (
	"context"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
)

// slowElector is a log without a leader, whose elections every campaign undoes.
type slowElector struct {
	server
	all        []seat
	campaigned atomic.Pointer[time.Time]
}

func (*slowElector) id() raftID                   { return 1 }
func (*slowElector) leaderID() raftID             { return 0 }
func (*slowElector) followed() bool               { return true }
func (*slowElector) elected() <-chan struct{}     { return nil }
func (*slowElector) forgetLeader(context.Context) {}
func (*slowElector) campaignPace(p pace) pace     { return p }
func (e *slowElector) seats() []seat              { return e.all }
func (e *slowElector) campaign(context.Context)   { e.campaigned.Store(new(time.Now())) }

func TestTurnsThatElectNobodyLeaveTimeForASlowElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, m := &slowElector{}, &supervisor{site: &site{}, peers: newPeers(), log: slog.New(slog.DiscardHandler)}
		for id := range raftID(3) {
			endpoint := ident.Endpoint{AddrPort: netip.AddrPortFrom(netip.IPv4Unspecified(), uint16(id))}
			log.all = append(log.all, seat{ID: id + 1, Member: cluster.Member{Name: "m", Endpoint: endpoint}})
		}
		log.campaign(t.Context())
		go m.watchLeader(t.Context(), log)
		for began := time.Now(); time.Since(*log.campaigned.Load()) < 3*time.Second; clock.Pause(t.Context(), greetEvery) {
			if m.peers.note(report{Member: log.all[1].Member, ID: 2, Running: true}, report{}); time.Since(began) > 5*time.Second {
				t.Fatal("it never stops campaigning")
			}
		}
	})
}

// distant is a real Raft, whose messages take half a round trip and wait for a sync if its state has changed.
type distant struct {
	server
	self   raftID
	others map[raftID]*distant
	pace   pace
	inbox  chan func()
	node   *raft.RawNode
	store  *raft.MemoryStorage
	led    chan struct{}
}

func (d *distant) id() raftID                   { return d.self }
func (*distant) campaignPace(p pace) pace       { return p }
func (d *distant) elected() <-chan struct{}     { return d.led }
func (d *distant) forgetLeader(context.Context) {}
func (d *distant) campaign(context.Context)     { d.inbox <- func() { _ = d.node.Campaign() } }

func (d *distant) run(ctx context.Context) {
	for announce := sync.OnceFunc(func() { close(d.led) }); ; {
		select {
		case <-ctx.Done():
			return
		case step := <-d.inbox:
			step()
		}
		for d.node.HasReady() {
			ready := d.node.Ready()
			if ready.SoftState != nil && ready.Lead != 0 {
				announce()
			}
			if _ = d.store.Append(ready.Entries); ready.MustSync {
				clock.Pause(ctx, d.pace.sync)
			}
			for _, m := range ready.Messages {
				if to := d.others[raftID(m.GetTo())]; to != nil {
					time.AfterFunc(d.pace.trip/2, func() { to.inbox <- func() { _ = to.node.Step(m) } })
				}
			}
			d.node.Advance(ready)
		}
	}
}

// Two of five members are lost with their site. The others have equal logs, so each could win.
func TestTheFirstElectionSucceedsHoweverFarOrSlowTheMembersAre(t *testing.T) {
	for _, p := range []pace{{}, {trip: 70 * time.Millisecond}, {sync: 3 * time.Millisecond, trip: 250 * time.Millisecond}, {sync: 2 * time.Second, trip: 70 * time.Millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			all, candidates := map[raftID]*distant{}, []seat{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}
			for _, s := range candidates[:3] {
				d := &distant{self: s.ID, others: all, pace: p, inbox: make(chan func(), 1000), store: raft.NewMemoryStorage(), led: make(chan struct{})}
				first := &raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3, 4, 5}}}
				nettest.Must(t, d.store.ApplySnapshot(&raftpb.Snapshot{Metadata: first}))
				node, err := raft.NewRawNode(&raft.Config{
					ID: uint64(s.ID), Storage: d.store, ElectionTick: electionTicks, HeartbeatTick: 1, PreVote: true, CheckQuorum: true, MaxInflightMsgs: 8, MaxSizePerMsg: 1 << 20,
					Logger: &raft.DefaultLogger{Logger: slog.NewLogLogger(slog.DiscardHandler, 0)},
				})
				nettest.Must(t, err)
				d.node, all[s.ID] = node, d
			}
			for _, d := range all {
				go d.run(t.Context())
				returned := make(chan struct{}, 1)
				returned <- struct{}{} // As when the others started, long ago.
				go replaceLeader(t.Context(), d, candidates, p, returned)
			}
			over := time.After(p.election())
			for id, d := range all {
				select {
				case <-d.led:
				case <-over:
					t.Fatalf("with syncs of %v and round trips of %v, member %d has no leader after %v", p.sync, p.trip, id, p.election())
				}
			}
		})
	}
}

func TestThePaceIsThatOfTheQuickestMajorityThatAnswers(t *testing.T) {
	const quick, slow = time.Millisecond, 2 * time.Second
	for name, c := range map[string]struct {
		others  []report // Of members 2 and 3. Member 1 is quick.
		without raftID
		want    time.Duration
	}{
		"one is slow":               {[]report{{Sync: slow}, {Sync: quick}}, 0, quick},
		"two are":                   {[]report{{Sync: slow}, {Sync: slow}}, 0, slow},
		"two have just turned so":   {[]report{{Sync: quick, Stall: slow}, {Sync: quick, LastSync: slow}}, 0, slow},
		"two have had a hiccup":     {[]report{{Sync: quick, Stall: 50 * quick}, {Sync: quick, LastSync: 50 * quick}}, 0, quick},
		"a slow leader is spare":    {[]report{{Sync: slow}, {Sync: quick}}, 2, quick},
		"every write needs it":      {[]report{{Sync: slow}}, 2, slow},
		"a quick leader is the one": {[]report{{Sync: quick}, {Sync: slow}}, 2, slow},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := &supervisor{site: &site{self: machine(1)}, peers: newPeers()}
			m.health.sync.Store(int64(quick))
			for i, other := range c.others {
				other.Member = machine(i + 2)
				m.peers.note(other, report{})
			}
			if p := m.paceWithout(stopped(1, 1, 2, 3).Seats, c.without); p.sync != c.want || p.timeout() < p.election() {
				t.Errorf("%s: a sync counts as %v, and Raft waits %v", name, p.sync, p.timeout())
			}
		})
	}
}
