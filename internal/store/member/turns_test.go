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
