package member

import (
	"context"
	"log/slog"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/store/etcd"
)

// slowElector is a log without a leader, whose elections every campaign undoes.
type slowElector struct {
	server
	all        []seat
	campaigned atomic.Pointer[time.Time]
}

func (*slowElector) id() raftID                            { return 1 }
func (*slowElector) leaderID() raftID                      { return 0 }
func (*slowElector) followed() bool                        { return true }
func (*slowElector) elected() <-chan struct{}              { return nil }
func (*slowElector) ledAt() time.Time                      { return time.Time{} }
func (*slowElector) forgetLeader(context.Context)          {}
func (e *slowElector) seats() []seat                       { return e.all }
func (e *slowElector) campaign(context.Context, ...raftID) { e.campaigned.Store(new(time.Now())) }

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

// watched is a follower of member 2, whose greetings have stopped.
type watched struct {
	slowElector
	beat, forgot atomic.Pointer[time.Time]
}

func (*watched) leaderID() raftID               { return 2 }
func (w *watched) ledAt() time.Time             { return *w.beat.Load() }
func (w *watched) forgetLeader(context.Context) { w.forgot.CompareAndSwap(nil, new(time.Now())) }

func TestALeaderIsGivenUpWhenAllItsConnectionsAreSilentAndSoonerWithAServer(t *testing.T) {
	for lapses, want := range map[bool]time.Duration{false: leaderSilence, true: 80 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			client, err := etcd.Dial(t.Context(), etcd.Config{Endpoint: machine(1).Endpoint, Secret: keys.NewSecret(), Members: []cluster.Member{{}}, Log: slog.New(slog.DiscardHandler)})
			nettest.Must(t, err)
			client.Close()
			log := &watched{slowElector: slowElector{all: stopped(1, 1, 2, 3).Seats}}
			m := &supervisor{site: &site{client: client}, peers: newPeers(), lost: make(chan ident.NodeName, 1), log: slog.New(slog.DiscardHandler)}
			log.beat.Store(new(time.Now()))
			ledger := &watched{slowElector: slowElector{all: log.all}}
			ledger.beat.Store(new(time.Now()))
			m.logs = []*supervisor{{}}
			m.logs[0].server.Store(new(server(ledger)))
			go m.watchLeader(t.Context(), log)
			time.Sleep(5 * time.Millisecond) // Out of step with its looks.
			for beat := range 20 {
				time.Sleep(heartbeat)
				if ledger.beat.Store(new(time.Now())); beat != 10 { // One packet is lost.
					log.beat.Store(new(time.Now()))
				}
				if lapses {
					m.lost <- "a server"
				}
			}
			time.Sleep(want + greetLeaderEvery + 1)
			if forgot := log.forgot.Load(); forgot == nil || forgot.Sub(log.ledAt()) < want {
				t.Errorf("the last heartbeat came at %v, and the leader was forgotten at %v", log.ledAt(), forgot)
			}
		})
	}
}
